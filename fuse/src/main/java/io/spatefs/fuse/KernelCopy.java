package io.spatefs.fuse;

import io.spatefs.fuse.libfuse.CallProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What the kernel may have cached of one name, or of one inode's attributes. */
final class KernelCopy {
  /** A record outlives its timeouts, which the kernel may have started late. */
  static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A reply that had a timeout.
   *
   * @param mayBlock see {@link CallProgress#awaitApplied}
   */
  record Grant(CallProgress progress, boolean mayBlock, long deadlineNanos) {}

  private final List<Grant> grants = new ArrayList<>(1);

  /** The threads whose lookups have got no timeout since {@link #startRevocation}. */
  private final List<Integer> revalidatingThreadIds = new ArrayList<>(0);

  /** The lookups since the last change, and the time of the first. */
  private long lookupCount;

  private long firstLookupNanos;

  private long lastUseNanos;
  private long revocationEndNanos;
  private long lastChangeNanos;
  private int changeCount;

  KernelCopy(long nowNanos) {
    lastChangeNanos = nowNanos - RETENTION_NANOS;
    revocationEndNanos = nowNanos;
  }

  synchronized void recordUse(long nowNanos) {
    lastUseNanos = nowNanos;
  }

  /** Returns for how long the value has been in use without a change. */
  synchronized long getAgeNanos(long nowNanos) {
    return lookupCount == 0 ? 0 : nowNanos - firstLookupNanos;
  }

  synchronized long getLookupCount() {
    return lookupCount;
  }

  synchronized boolean isObsolete(long nowNanos) {
    return changeCount == 0 && nowNanos - lastUseNanos > RETENTION_NANOS;
  }

  /** Returns false, and adds nothing, during a change or a revocation. */
  synchronized boolean tryAddGrant(Grant grant, long nowNanos) {
    if (changeCount > 0 || isRevoking(nowNanos)) {
      return false;
    }
    grants.removeIf(
        earlier ->
            nowNanos - earlier.deadlineNanos() > RETENTION_NANOS
                || (earlier.progress().isApplied()
                    && earlier.deadlineNanos() - grant.deadlineNanos() <= 0));
    return grants.add(grant);
  }

  synchronized List<Grant> listGrants() {
    return List.copyOf(grants);
  }

  synchronized void removeGrants(List<Grant> invalidated) {
    grants.removeAll(invalidated);
    lookupCount = 0;
  }

  /** Returns the time until all grants have expired, or 0. */
  synchronized long getRemainingNanos(long nowNanos) {
    long remainingNanos = 0;
    for (Grant grant : grants) {
      remainingNanos = Math.max(remainingNanos, grant.deadlineNanos() - nowNanos);
    }
    return remainingNanos;
  }

  /** Refuses grants until {@link #endChange}, and completes a revocation by {@code threadId}. */
  synchronized void beginChange(int threadId, long nowNanos) {
    changeCount++;
    lastChangeNanos = nowNanos;
    if (isRevoking(nowNanos) && revalidatingThreadIds.contains(threadId)) {
      grants.clear();
      revocationEndNanos = nowNanos;
    }
  }

  synchronized void endChange() {
    changeCount--;
    lookupCount = 0;
  }

  synchronized boolean hasRecentChange(long nowNanos) {
    return nowNanos - lastChangeNanos < RETENTION_NANOS;
  }

  synchronized boolean isChanging() {
    return changeCount > 0;
  }

  /** Refuses grants until the existing ones, which the kernel must have applied, are replaced. */
  synchronized void startRevocation(long nowNanos) {
    if (!isRevoking(nowNanos)) {
      revalidatingThreadIds.clear();
      revocationEndNanos = nowNanos + getRemainingNanos(nowNanos);
    }
  }

  synchronized boolean isRevoking(long nowNanos) {
    return revocationEndNanos - nowNanos > 0;
  }

  synchronized void recordLookup(int threadId, long nowNanos) {
    if (lookupCount++ == 0) {
      firstLookupNanos = nowNanos;
    }
    if (isRevoking(nowNanos) && !revalidatingThreadIds.contains(threadId)) {
      revalidatingThreadIds.add(threadId);
    }
  }
}
