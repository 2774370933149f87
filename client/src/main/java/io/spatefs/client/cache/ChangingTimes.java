package io.spatefs.client.cache;

import io.spatefs.client.core.LruMap;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.DirectoryGrant;
import java.util.Map;

/** The directories that change so often that their child change time is the present (F4). */
final class ChangingTimes {
  private static final int MAX_DIRECTORY_COUNT = 4_096;

  /** How far an estimate may be in the future. With a less exact clock, a server answers. */
  private static final long MAX_ERROR_MICROS = 20_000;

  private final Map<Long, Window> windows = new LruMap<>(MAX_DIRECTORY_COUNT);

  /** The windows after this client's own changes, which apply only during its next one. */
  private final Map<Long, Window> ownWindows = new LruMap<>(MAX_DIRECTORY_COUNT);

  private final ReleasedKeys releasedKeys;
  private final Map<Long, Floor> floors = new LruMap<>(MAX_DIRECTORY_COUNT);
  private ClockSample sample = new ClockSample(0, Long.MAX_VALUE, Long.MIN_VALUE);
  private long observedMicros;
  private int timeEpoch;

  /** {@code changeMicros} is a lower bound of the directory's last change, in server time. */
  private record Window(long changeMicros, long endMicros) {
    static Window create(long changeMicros, ClientReply reply, long sendMicros) {
      return new Window(
          changeMicros,
          sendMicros + changeMicros + Fragments.TIME_LEAD_MICROS - reply.getTimestampMicros());
    }
  }

  /** {@code offsetMicros} exceeds server time minus the cache's clock by at most the round trip. */
  private record ClockSample(long offsetMicros, long roundTripMicros, long expiryMicros) {}

  /** The greatest time reported so far. An explicit mtime ends it. */
  private record Floor(long micros, long mtimeSetMicros) {}

  ChangingTimes(ReleasedKeys releasedKeys) {
    this.releasedKeys = releasedKeys;
  }

  void observeReply(ClientReply reply, long sendMicros, long nowMicros) {
    if (reply.getTimestampMicros() != 0) {
      if (nowMicros - sendMicros <= sample.roundTripMicros
          || nowMicros >= sample.expiryMicros
          || reply.getTimeEpoch() != timeEpoch) {
        sample =
            new ClockSample(
                reply.getTimestampMicros() - sendMicros,
                nowMicros - sendMicros,
                nowMicros + Fragments.TIME_LEAD_MICROS);
      }
      if (reply.getTimeEpoch() != timeEpoch) {
        timeEpoch = reply.getTimeEpoch();
        observedMicros = 0;
        windows.clear();
        ownWindows.clear();
        floors.clear();
      }
      observedMicros = Math.max(observedMicros, reply.getTimestampMicros());
    }
  }

  /** Returns whether server time is known to have reached {@code micros}. */
  boolean hasPassed(long micros) {
    return micros <= observedMicros;
  }

  void addWindow(DirectoryGrant grant, ClientReply reply, long sendMicros) {
    long changeMicros =
        reply.getTimestampMicros() + grant.getChangingMicros() - Fragments.TIME_LEAD_MICROS;
    windows.put(grant.getDirectoryId(), Window.create(changeMicros, reply, sendMicros));
  }

  /** Without it, each path walk through the directory would wait for the next mutation's commit. */
  void addOwnWindow(DirectoryGrant grant, ClientReply reply, long sendMicros) {
    ownWindows.put(
        grant.getDirectoryId(), Window.create(grant.getChildChangeMicros(), reply, sendMicros));
  }

  boolean isChanging(long directoryId, long nowMicros) {
    Window window = windows.get(directoryId);
    return window != null && nowMicros < window.endMicros;
  }

  /** Estimates server time if that is the child change time of {@code directory}, or returns 0. */
  long findPresentMicros(Attributes directory, long nowMicros) {
    long id = directory.getId();
    Window window =
        (!isChanging(id, nowMicros) && releasedKeys.isBeingWritten(Key.ofTime(id))
                ? ownWindows
                : windows)
            .get(id);
    long mtimeSetMicros = directory.getMtimeSetMicros();
    if (window == null
        || nowMicros >= window.endMicros
        || sample.roundTripMicros > MAX_ERROR_MICROS
        || (mtimeSetMicros != 0 && mtimeSetMicros >= window.changeMicros)) {
      return 0;
    }
    long presentMicros = Math.max(observedMicros, nowMicros + sample.offsetMicros);
    if (presentMicros > window.changeMicros + Fragments.TIME_LEAD_MICROS) {
      return 0;
    }
    long micros = applyFloor(directory, presentMicros);
    floors.put(directory.getId(), new Floor(micros, mtimeSetMicros));
    return micros;
  }

  /**
   * Raises {@code micros} above every estimate so far, after which the directory may have changed.
   */
  long applyFloor(Attributes directory, long micros) {
    Floor floor = floors.get(directory.getId());
    return floor != null && floor.mtimeSetMicros == directory.getMtimeSetMicros()
        ? Math.max(micros, floor.micros + 1)
        : micros;
  }
}
