package io.spatefs.fuse;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.client.session.LeasedSession;
import io.spatefs.fuse.libfuse.CallingThread;
import io.spatefs.fuse.libfuse.Errno;
import io.spatefs.fuse.libfuse.ErrnoException;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens and closes a mount's lock sessions, and selects those that fence a change (K3). */
final class LockSessions {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  /** Five minutes, so that the changes that name a session have ended before it is closed. */
  private static final int MAX_IDLE_RENEWAL_COUNT = 300;

  private final SpateClient client;
  private final LeasedSession clientSession;
  private final List<LockSession> sessions = new CopyOnWriteArrayList<>();

  /** They get no further lock, and are open until a request succeeds. */
  private final Set<LockSession> closingSessions = ConcurrentHashMap.newKeySet();

  LockSessions(SpateClient client, LeasedSession clientSession) {
    this.client = client;
    this.clientSession = clientSession;
  }

  void startRenewals() {
    var _ =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
            .scheduleWithFixedDelay(
                // A renewal that backs off during an outage must not delay the first one after it.
                () -> Thread.startVirtualThread(this::renewClientSession),
                FileLocks.RENEWAL_INTERVAL.toMillis(),
                FileLocks.RENEWAL_INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
  }

  /** Returns the session of {@code caller}, with {@code inodeId} added to its locked inodes. */
  LockSession retainSession(Caller caller, long inodeId) throws SpateException {
    LockSession session = retainExistingSession(caller, inodeId);
    if (session == null) {
      // Of sessions that are opened concurrently, all but the first become idle.
      session = openSession(caller);
      session.lockedInodeIds.add(inodeId);
      sessions.add(session);
    }
    return session;
  }

  /**
   * Returns the sessions that must still exist when a change by {@code thread} takes effect. Throws
   * {@code EIO} if one is known to be lost. {@code inodeId} is the changed file, or 0.
   */
  List<Long> listFences(CallingThread thread, long inodeId) throws ErrnoException {
    List<LockSession> covering =
        sessions.stream().filter(session -> session.covers(thread, inodeId)).toList();
    if (covering.stream().anyMatch(LockSession::isLost)) {
      throw new ErrnoException(Errno.EIO);
    }
    return covering.stream().map(session -> session.id).toList();
  }

  /** Throws {@code EIO} if {@code thread} would read {@code inodeId} under a lost lock of it. */
  void requireNoLostLock(CallingThread thread, long inodeId) throws ErrnoException {
    for (LockSession session : sessions) {
      if (session.isLost()
          && session.lockedInodeIds.contains(inodeId)
          && session.covers(thread, inodeId)) {
        throw new ErrnoException(Errno.EIO);
      }
    }
  }

  /** Releases all locks. Those that an outage keeps will expire. */
  void closeSessions() {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    closingSessions.addAll(sessions);
    closingSessions.forEach(session -> threads.execute(() -> closeSession(session)));
    threads.shutdown();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(threads, CLOSE_TIMEOUT);
  }

  private synchronized @Nullable LockSession retainExistingSession(Caller caller, long inodeId) {
    for (LockSession session : sessions) {
      if (!session.isLost() && session.caller.thread().uid() == caller.thread().uid()) {
        session.lockedInodeIds.add(inodeId);
        session.idleRenewalCount.set(0);
        return session;
      }
    }
    return null;
  }

  private LockSession openSession(Caller caller) throws SpateException {
    clientSession.addReference();
    try {
      try {
        return new LockSession(client, caller, clientSession.awaitCredential());
      } catch (OperationFailedException e) {
        if (e.getStatus() != Status.SESSION_ENDED) {
          throw e;
        }
        // The renewal finds that too, and opens another client session.
        clientSession.sendRenewal();
        return new LockSession(client, caller, clientSession.awaitCredential());
      }
    } catch (SpateException e) {
      clientSession.removeReference();
      throw e;
    }
  }

  private void renewClientSession() {
    // The reply cannot list a lock session that is opened later.
    List<LockSession> openSessions = List.copyOf(sessions);
    if (openSessions.isEmpty() && closingSessions.isEmpty()) {
      return;
    }
    List<Long> liveIds;
    try {
      liveIds = clientSession.sendRenewal();
    } catch (SpateException _) {
      return;
    }
    for (LockSession session : openSessions) {
      if (!liveIds.contains(session.id)) {
        session.recordLoss();
      } else if (session.lockedInodeIds.isEmpty()) {
        session.idleRenewalCount.incrementAndGet();
      }
      if (removeIfUnused(session)) {
        closingSessions.add(session);
      }
    }
    closingSessions.forEach(this::closeSession);
  }

  private void closeSession(LockSession session) {
    if ((session.isLost() || session.tryClose()) && closingSessions.remove(session)) {
      clientSession.removeReference();
    }
  }

  private synchronized boolean removeIfUnused(LockSession session) {
    return session.lockedInodeIds.isEmpty()
        && (session.isLost() || session.idleRenewalCount.get() >= MAX_IDLE_RENEWAL_COUNT)
        && sessions.remove(session);
  }
}
