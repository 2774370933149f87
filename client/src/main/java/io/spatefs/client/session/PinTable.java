package io.spatefs.client.session;

import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.wire.Pin;
import io.spatefs.protocol.wire.SessionUpdate;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The pins that a client needs, and what its session is known to store. Not thread-safe.
 *
 * <p>The session covers a file by a pin or, during a burst of opens, by a hold of all recent
 * garbage, which spares each open a commit. See journal/contents-reclamation.md.
 */
final class PinTable {
  /**
   * A hold delays the reclamation of all files if its client dies, so it is used only from this
   * open of a burst on. If the last burst was that long, the next starts with it. Either form is
   * safe.
   */
  static final int BURST_OPEN_COUNT = 4;

  /** A pin of this version would hold nothing. */
  private static final long UNPINNED = Long.MAX_VALUE;

  private final Map<Object, Pin> pinsByHolder = new HashMap<>();
  private final Map<Long, PinnedFile> filesById = new HashMap<>();

  /** The files whose rows may differ from what their holders need. */
  private final Set<Long> changedFileIds = new LinkedHashSet<>();

  private OptionalLong holdSinceMicros = OptionalLong.empty();
  private boolean holdStored;
  private boolean holdChanged;
  private long burstOpenCount;
  private boolean lastBurstLong;
  private long lastReplyMicros;
  private long sequence;

  private static final class PinnedFile {
    final TreeMap<Long, Integer> holderCountsByVersion = new TreeMap<>();

    /** The stored version is at most this, whatever the outcome of the last update was. */
    long storedVersion = UNPINNED;

    boolean outcomeUnknown;

    long getNeededVersion() {
      return holderCountsByVersion.isEmpty() ? UNPINNED : holderCountsByVersion.firstKey();
    }
  }

  /** Sets the pin of {@code holder}, or removes it if {@code pin} is null. */
  void setPin(Object holder, @Nullable Pin pin) {
    Pin previous = pin == null ? pinsByHolder.remove(holder) : pinsByHolder.put(holder, pin);
    if (pin != null) {
      changeHolderCount(pin, 1);
    }
    if (previous != null) {
      changeHolderCount(previous, -1);
    }
  }

  void recordOpen() {
    burstOpenCount++;
  }

  void endBurst() {
    if (burstOpenCount > 0) {
      lastBurstLong = burstOpenCount >= BURST_OPEN_COUNT;
    }
    burstOpenCount = 0;
    holdChanged |= holdSinceMicros.isPresent();
  }

  /** Returns whether the collector respects the pin of {@code holder}, or that has none. */
  boolean isCovered(Object holder) {
    Pin pin = pinsByHolder.get(holder);
    return pin == null || holdStored || getFile(pin.getFileId()).storedVersion <= pin.getVersion();
  }

  boolean isEmpty() {
    return pinsByHolder.isEmpty();
  }

  boolean hasChanges() {
    return holdChanged || !changedFileIds.isEmpty();
  }

  boolean fitsOneUpdate() {
    return changedFileIds.size() <= SessionKeys.MAX_PINS_PER_UPDATE;
  }

  /**
   * Returns the next update, which has no effect if none is needed. It may be applied from now on.
   */
  SessionUpdate beginUpdate() {
    boolean bursting =
        burstOpenCount >= (lastBurstLong ? 1 : BURST_OPEN_COUNT) && lastReplyMicros != 0;
    if (!hasChanges() && !bursting) {
      return SessionUpdate.getDefaultInstance();
    }
    // The hold covers files that have no row yet, so it moves only with the last of their pins.
    if (fitsOneUpdate()) {
      holdSinceMicros = bursting ? OptionalLong.of(lastReplyMicros) : OptionalLong.empty();
      holdStored &= bursting;
      holdChanged = false;
    }
    SessionUpdate.Builder update = SessionUpdate.newBuilder().setSequence(++sequence);
    holdSinceMicros.ifPresent(update::setHoldSinceMicros);
    changedFileIds.stream()
        .limit(SessionKeys.MAX_PINS_PER_UPDATE)
        .forEach(fileId -> addChange(fileId, update));
    return update.build();
  }

  /** Records that {@code update}, the last one begun, was applied before {@code replyMicros}. */
  void confirmUpdate(SessionUpdate update, long replyMicros) {
    lastReplyMicros = replyMicros;
    holdStored = holdSinceMicros.isPresent();
    update.getPinsList().forEach(pin -> setStoredVersion(pin.getFileId(), pin.getVersion()));
    update.getUnpinnedFileIdsList().forEach(fileId -> setStoredVersion(fileId, UNPINNED));
  }

  /** Records that the last update begun may not have been applied. */
  void failUpdate() {
    holdChanged = true;
  }

  /** Records that the session has ended, so that the next one gets all pins. */
  void clearStoredState() {
    holdSinceMicros = OptionalLong.empty();
    holdStored = false;
    holdChanged = false;
    lastReplyMicros = 0;
    List.copyOf(filesById.keySet()).forEach(fileId -> setStoredVersion(fileId, UNPINNED));
  }

  private void addChange(long fileId, SessionUpdate.Builder update) {
    PinnedFile file = getFile(fileId);
    long version = file.getNeededVersion();
    file.storedVersion = Math.max(file.storedVersion, version);
    file.outcomeUnknown = true;
    if (version == UNPINNED) {
      update.addUnpinnedFileIds(fileId);
    } else {
      update.addPinsBuilder().setFileId(fileId).setVersion(version);
    }
  }

  private void changeHolderCount(Pin pin, int delta) {
    PinnedFile file = getFile(pin.getFileId());
    if (file.holderCountsByVersion.merge(pin.getVersion(), delta, Integer::sum) == 0) {
      file.holderCountsByVersion.remove(pin.getVersion());
    }
    trackChange(pin.getFileId(), file);
  }

  private void setStoredVersion(long fileId, long version) {
    PinnedFile file = getFile(fileId);
    file.storedVersion = version;
    file.outcomeUnknown = false;
    trackChange(fileId, file);
  }

  private void trackChange(long fileId, PinnedFile file) {
    if (file.outcomeUnknown || file.storedVersion != file.getNeededVersion()) {
      changedFileIds.add(fileId);
      return;
    }
    changedFileIds.remove(fileId);
    if (file.storedVersion == UNPINNED) {
      filesById.remove(fileId);
    }
  }

  private PinnedFile getFile(long fileId) {
    return filesById.computeIfAbsent(fileId, unused -> new PinnedFile());
  }
}
