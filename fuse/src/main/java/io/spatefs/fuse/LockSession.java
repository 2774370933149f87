package io.spatefs.fuse;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.client.LockRequests;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.OutcomeUnknownException;
import io.spatefs.client.RetryableException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.fuse.Processes.ProcessStatus;
import io.spatefs.fuse.libfuse.CallingThread;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.LockReply;
import io.spatefs.protocol.wire.LockSessionRequest;
import io.spatefs.protocol.wire.SessionCredential;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One user's locks on this mount, which are lost together. */
final class LockSession {
  static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** Stands for a process that /proc does not show. */
  static final long UNKNOWN_LOCKER_ID = 0;

  private static final Logger LOGGER = LoggerFactory.getLogger(LockSession.class);

  final Caller caller;
  final long id;

  /** Has an element for each owner that holds or is requesting a lock of the inode. */
  final Multiset<Long> lockedInodeIds = ConcurrentHashMultiset.create();

  /** Has an element for each of those owners: the process that locked first. */
  private final Multiset<Long> lockerIds = ConcurrentHashMultiset.create();

  /**
   * Saves a writer from reading /proc at each write. Short-lived, because thread ids are reused.
   */
  private volatile LoadingCache<Integer, Boolean> holderThreads = createHolderCache();

  /** The successful renewals since the session last had a lock. */
  final AtomicInteger idleRenewalCount = new AtomicInteger();

  private final SpateClient client;

  /** Set once the session is known to be lost: the processes that had a locked file open then. */
  private volatile @Nullable Set<ProcessHandle> fencedProcesses;

  LockSession(SpateClient client, Caller caller, SessionCredential clientSession)
      throws SpateException {
    this.client = client;
    this.caller = caller;
    id =
        client
            .execute(caller.addIdentity(LockRequests.openSession(clientSession)))
            .getLock()
            .getSessionId();
  }

  boolean isLost() {
    return fencedProcesses != null;
  }

  /** Returns whether a change by {@code thread} of {@code inodeId} may rely on these locks. */
  boolean covers(CallingThread thread, long inodeId) {
    Set<ProcessHandle> fenced = fencedProcesses;
    return (lockedInodeIds.contains(inodeId)
            || (thread.uid() == caller.thread().uid()
                && !lockedInodeIds.isEmpty()
                && holderThreads.getUnchecked(thread.id())))
        && (fenced == null || Processes.mayDescendFrom(thread.id(), fenced));
  }

  /** Must be called after the inode is added to {@link #lockedInodeIds}. */
  void addLocker(long processId) {
    lockerIds.add(processId);
    holderThreads = createHolderCache();
  }

  void removeLocker(long processId, long inodeId) {
    lockerIds.remove(processId);
    lockedInodeIds.remove(inodeId);
    holderThreads = createHolderCache();
  }

  private LoadingCache<Integer, Boolean> createHolderCache() {
    return CacheBuilder.newBuilder()
        .expireAfterWrite(Duration.ofSeconds(1))
        .build(CacheLoader.from(this::mayRunUnderLock));
  }

  /**
   * Returns whether the thread's process or an ancestor has locked or has a locked file open, as a
   * shell does after {@code flock 9}. A thread that /proc does not show may.
   */
  private boolean mayRunUnderLock(int threadId) {
    List<ProcessStatus> lineage = Processes.listLineage(threadId);
    return lineage.isEmpty()
        || lockerIds.contains(UNKNOWN_LOCKER_ID)
        || lineage.stream().anyMatch(process -> lockerIds.contains(process.id()))
        || lineage.stream()
            .flatMap(process -> Processes.listOpenInodes(process.id()).stream())
            .anyMatch(lockedInodeIds::contains);
  }

  /** Releases all locks. Returns false if the lock session may still be open. */
  boolean tryClose() {
    try {
      client.execute(
          caller.addIdentity(LockRequests.changeSession(id, LockSessionRequest.Action.CLOSE)));
      return true;
    } catch (SpateException e) {
      return e.getStatus() == Status.LOCK_LOST;
    }
  }

  /**
   * Runs an idempotent {@code request}, however long an outage lasts. The caller could not continue
   * from an unknown outcome: a lock would leak, or a delayed unlock would remove a later lock.
   */
  LockReply executeUntilKnown(ClientRequest.Builder request) throws SpateException {
    ClientRequest unresolved = null;
    while (true) {
      try {
        return (unresolved == null
                ? client.execute(caller.addIdentity(request.clone()))
                : client.resume(unresolved))
            .getLock();
      } catch (OutcomeUnknownException e) {
        // If the service answers, the request is older than the retry history and never runs again.
        unresolved =
            unresolved != null && isServiceAvailable() ? null : e.getRequest().orElseThrow();
      } catch (RetryableException e) {
        LOGGER.warn("a lock request is repeated: {}", e.getMessage());
      } catch (OperationFailedException e) {
        if (e.getStatus() == Status.LOCK_LOST) {
          recordLoss();
        }
        throw e;
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }

  private boolean isServiceAvailable() {
    try {
      client.stat(SpatePath.ROOT.toString());
      return true;
    } catch (SpateException e) {
      return false;
    }
  }

  synchronized void recordLoss() {
    if (!isLost()) {
      Set<Long> inodeIds = Set.copyOf(lockedInodeIds.elementSet());
      fencedProcesses = inodeIds.isEmpty() ? Set.of() : Processes.findProcessesWithInodes(inodeIds);
      LOGGER.warn("uid {} has lost its locks of the inodes {}", caller.thread().uid(), inodeIds);
    }
  }
}
