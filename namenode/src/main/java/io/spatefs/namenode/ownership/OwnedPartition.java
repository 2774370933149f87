package io.spatefs.namenode.ownership;

import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.cache.PartitionCache;
import io.spatefs.namenode.coherence.LockHolder;
import io.spatefs.namenode.coherence.LockTable;
import io.spatefs.namenode.coherence.SharerTable;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Decision;
import io.spatefs.protocol.wire.RenameId;
import java.util.HashMap;
import java.util.Map;

/** The state of one partition while this instance owns one epoch of it. */
public final class OwnedPartition {
  private final int index;
  private final CommitLog log;
  private final PartitionCache cache;
  private final SharerTable sharers;
  private final LockTable locks;
  private final Map<RenameId, PendingIntent> intents = new HashMap<>();
  private final Map<RenameId, Decision> decisions = new HashMap<>();
  private boolean serving = true;

  /** A stored intent, which holds the lock of its entry until it is resolved. */
  public interface PendingIntent extends LockHolder {
    /** Commits the intent if {@code decidedIntentId} is its id, and otherwise removes it. */
    void resolve(long decidedIntentId);
  }

  OwnedPartition(int index, CommitLog log, PartitionCache cache, SharerTable sharers) {
    this.index = index;
    this.log = log;
    this.cache = cache;
    this.sharers = sharers;
    this.locks = new LockTable(cache);
  }

  public int getIndex() {
    return index;
  }

  public CommitLog getLog() {
    return log;
  }

  public SharerTable getSharers() {
    return sharers;
  }

  public LockTable getLocks() {
    return locks;
  }

  public Map<RenameId, PendingIntent> getIntents() {
    return intents;
  }

  public Map<RenameId, Decision> getDecisions() {
    return decisions;
  }

  /** Returns false from the start of a handoff, or after a loss. Nothing may be appended then. */
  public boolean isServing() {
    return serving;
  }

  /** Returns the cache of {@code directory}. A new directory needs no store read. */
  public CachedDirectory openDirectory(Attributes directory) {
    long birthMicros = directory.getBirthMicros();
    long watermarkMicros =
        Math.min(cache.getUncachedBirthMicros(), log.getHeader().getBirthWatermarkMicros());
    return cache.openDirectory(directory.getId(), birthMicros, birthMicros > watermarkMicros);
  }

  public PartitionCache getCache() {
    return cache;
  }

  void stopServing() {
    serving = false;
  }
}
