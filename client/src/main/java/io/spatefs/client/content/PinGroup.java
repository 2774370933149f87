package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Pin;
import io.spatefs.protocol.wire.PinSet;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;

/**
 * The open files of one stored pin set. A file stays in its group, and a group in its partition, so
 * the collector's scan cannot miss a pin. See journal/contents-reclamation.md. Thread-safe.
 *
 * <p>The stored set covers a file before its open returns: by listing it, or, during a burst of
 * opens, by its {@code incomplete_since_micros}, which spares each of them a commit.
 */
final class PinGroup {
  static final int MAX_PIN_COUNT = 2000;

  /**
   * An incomplete set delays the reclamation of all files if its client dies, so it is used only
   * from this open of a burst on. Either form is safe.
   */
  static final int BURST_OPEN_COUNT = 4;

  private final RequestExecutor executor;
  private final boolean predictingBursts;
  private final ByteString tokenPrefix = ContentCalls.generateKey().substring(Integer.BYTES);

  // Guarded by this.
  private final Map<Object, Pin> pinsByFile = new HashMap<>();
  private Map<Object, Pin> storedPins = Map.of();
  private boolean storedIncomplete;
  private boolean openedSinceCheck;
  private boolean changed;
  private long burstOpenCount;
  private boolean previousBurstLong;

  /** Serializes the requests, and guards the fields below. */
  private final Object storeLock = new Object();

  private int tokenIndex;
  private int oldestTokenIndex;
  private long lastReplyMicros;
  private boolean mayBeStored;

  /**
   * With {@code predictingBursts}, a burst that follows a long one is covered at its first open.
   */
  PinGroup(RequestExecutor executor, boolean predictingBursts) {
    this.predictingBursts = predictingBursts;
    this.executor = executor;
  }

  /** Adds or replaces the pin of {@code file}. Returns false if the group is full. */
  synchronized boolean putPin(Object file, Pin pin) {
    if (pinsByFile.size() == MAX_PIN_COUNT && !pinsByFile.containsKey(file)) {
      return false;
    }
    // A reply to a user who cannot read the file has no key.
    pinsByFile.merge(
        file,
        pin,
        (previous, next) ->
            next.getPinKey() == 0
                ? next.toBuilder().setPinKey(previous.getPinKey()).build()
                : next);
    return true;
  }

  synchronized void removePin(Object file) {
    pinsByFile.remove(file);
    changed = true;
  }

  /** Returns when the stored set covers {@code file}. Concurrent calls share a request. */
  void awaitStored(Object file) throws SpateException {
    synchronized (this) {
      burstOpenCount++;
      openedSinceCheck = true;
    }
    if (!isCovered(file)) {
      synchronized (storeLock) {
        if (!isCovered(file)) {
          storePins();
        }
      }
    }
  }

  /** Calls {@link #endBurst} and returns true if no file was opened since the previous call. */
  boolean endBurstIfIdle() throws SpateException {
    synchronized (storeLock) {
      synchronized (this) {
        if (openedSinceCheck) {
          openedSinceCheck = false;
          return false;
        }
      }
      endBurst();
      return true;
    }
  }

  /** Makes the stored set cover the open files and no others. */
  void endBurst() throws SpateException {
    synchronized (storeLock) {
      synchronized (this) {
        if (predictingBursts && burstOpenCount > 0) {
          previousBurstLong = burstOpenCount >= BURST_OPEN_COUNT;
        }
        burstOpenCount = 0;
        if (!changed) {
          return;
        }
      }
      storePins();
    }
  }

  /** Stores or renews the set, or deletes an empty one. Returns whether it needs more renewals. */
  boolean storePins() throws SpateException {
    synchronized (storeLock) {
      PinSet.Builder set = PinSet.newBuilder();
      Map<Object, Pin> pins;
      synchronized (this) {
        pins = Map.copyOf(pinsByFile);
        pinsByFile.values().stream().distinct().forEach(set::addPins);
        if (burstOpenCount >= (previousBurstLong ? 1 : BURST_OPEN_COUNT) && lastReplyMicros != 0) {
          set.setIncompleteSinceMicros(lastReplyMicros);
        }
        storedIncomplete &= set.hasIncompleteSinceMicros();
        changed = set.hasIncompleteSinceMicros();
      }
      boolean needed = !pins.isEmpty() || set.hasIncompleteSinceMicros();
      if (needed || mayBeStored) {
        mayBeStored = true;
        replaceStoredSet(set);
        mayBeStored = needed;
      }
      synchronized (this) {
        storedPins = pins;
        storedIncomplete = set.hasIncompleteSinceMicros();
      }
      return needed;
    }
  }

  private synchronized boolean isCovered(Object file) {
    Pin stored = storedPins.get(file);
    return storedIncomplete
        || (stored != null
            && stored.getPinKey() == pinsByFile.getOrDefault(file, stored).getPinKey());
  }

  private void replaceStoredSet(PinSet.Builder set) throws SpateException {
    try {
      sendSet(tokenIndex, set);
    } catch (SpateException e) {
      // The request may still execute, and must not overwrite a later set. The next token sorts
      // after this one, so a scan finds the new set if it does not find the old one.
      tokenIndex++;
      synchronized (this) {
        storedIncomplete = false;
        changed = true;
      }
      throw e;
    }
    for (; oldestTokenIndex < tokenIndex; oldestTokenIndex++) {
      sendSet(oldestTokenIndex, PinSet.newBuilder());
    }
  }

  private void sendSet(int index, PinSet.Builder set) throws SpateException {
    // The path is never resolved. It only selects the partition.
    String path = "/" + HexFormat.of().formatHex(tokenPrefix.toByteArray()) + "/pins";
    set.setToken(
        tokenPrefix.concat(
            ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(index).array())));
    lastReplyMicros =
        executor
            .execute(
                ClientRequest.newBuilder().setPath(SpatePath.parse(path).encode()).setPinFiles(set))
            .getTimestampMicros();
  }
}
