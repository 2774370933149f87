package io.spatefs.fuse;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The lock sessions that a file's unpublished writes name. Changed under the inode's monitor. */
final class WriteFences {
  private final Set<Long> sessionIds = ConcurrentHashMap.newKeySet();
  private boolean writtenUnderLock;

  /** The file's version at the first of these writes. */
  private long baseVersion;

  private AppendGate.@Nullable Action refresher;

  boolean containsSession(long sessionId) {
    return sessionIds.contains(sessionId);
  }

  /** Records a write to {@code inode}, whose snapshot {@code snapshotRefresher} fetches. */
  void recordWrite(Inode inode, LockSessions.Fences fences, AppendGate.Action snapshotRefresher) {
    if (sessionIds.isEmpty()) {
      baseVersion = inode.getFile().getSnapshot().getVersion();
    }
    inode.getFile().requireLockSessions(fences.sessionIds());
    sessionIds.addAll(fences.sessionIds());
    writtenUnderLock |= fences.underLock();
    refresher = snapshotRefresher;
  }

  /**
   * Returns whether the writes can be published although a session was lost: they are from jobs
   * that held no lock, and follow nothing that the next holder may have written.
   */
  boolean canSurviveLoss(Inode inode) throws IOException {
    if (writtenUnderLock || refresher == null) {
      return false;
    }
    refresher.run();
    return inode.getSnapshot().getVersion() == baseVersion;
  }

  void clear() {
    sessionIds.clear();
    writtenUnderLock = false;
    refresher = null;
  }
}
