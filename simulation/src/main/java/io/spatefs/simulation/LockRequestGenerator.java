package io.spatefs.simulation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.spatefs.client.LockRequests;
import io.spatefs.namenode.frontend.HandleAuthority;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.FileLock.Mode;
import io.spatefs.protocol.wire.LockRequest;
import io.spatefs.protocol.wire.LockSessionRequest.Action;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.SimulatedCluster;
import io.spatefs.simulation.runtime.Scheduler;
import java.util.List;
import java.util.function.Supplier;

/** Mixes lock requests into a workload. Clients end sessions that others are still using. */
final class LockRequestGenerator {
  private static final int SESSIONS_PER_USER = 2;

  /** No run allocates that many ids. A lock needs no entry, as its file may have been deleted. */
  private static final long FIRST_FILE_ID = RecordKeys.composeId(0, 1 << 30);

  private final Scheduler scheduler;
  private final ListMultimap<String, Long> sessionIdsByUser = ArrayListMultimap.create();

  LockRequestGenerator(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns a lock request, or one of {@code others}, which it may fence. */
  ClientRequest.Builder drawRequest(String user, Supplier<ClientRequest.Builder> others) {
    List<Long> sessionIds = sessionIdsByUser.get(user);
    if (sessionIds.size() < SESSIONS_PER_USER) {
      return LockRequests.changeSession(scheduler.getRandom().nextLong(), Action.OPEN);
    }
    long sessionId = scheduler.drawElement(sessionIds);
    long fileId = FIRST_FILE_ID + scheduler.getRandom().nextInt(2);
    return switch (scheduler.getRandom().nextInt(12)) {
      case 0 ->
          LockRequests.changeSession(
              sessionId, scheduler.drawElement(List.of(Action.RENEW, Action.CLOSE, Action.EXPIRE)));
      case 1 -> LockRequests.testLock(createHandle(fileId, user), drawLock(sessionId));
      case 2, 3, 4 -> LockRequests.setLock(createHandle(fileId, user), drawLock(sessionId));
      default -> {
        ClientRequest.Builder request = others.get();
        yield ClientRequests.isMutation(request) ? request.addLockSessionIds(sessionId) : request;
      }
    };
  }

  void recordReply(String user, ClientRequest request, ClientReply reply) {
    if (reply.getLock().getSessionId() != 0) {
      sessionIdsByUser.put(user, reply.getLock().getSessionId());
    } else if (reply.getStatus() == Status.LOCK_LOST) {
      sessionIdsByUser.get(user).removeAll(request.getLockSessionIdsList());
    }
  }

  private static EntryHandle createHandle(long fileId, String user) {
    EntryHandle.Builder handle =
        EntryHandle.newBuilder().setId(fileId).setRights(EntryHandle.Rights.LOCK);
    // The handle must not expire, whatever the faults do to the clocks.
    new HandleAuthority(() -> SimulatedCluster.SECRET, () -> Long.MAX_VALUE)
        .addSignatures(handle, user);
    return handle.build();
  }

  private LockRequest.Builder drawLock(long sessionId) {
    FileLock.Builder lock =
        FileLock.newBuilder()
            .setSessionId(sessionId)
            .setOwnerId(scheduler.getRandom().nextInt(2))
            .setMode(scheduler.drawElement(List.of(Mode.UNLOCKED, Mode.SHARED, Mode.EXCLUSIVE)))
            .setFlock(scheduler.drawBoolean(0.3))
            .setEnd(Long.MAX_VALUE);
    if (!lock.getFlock()) {
      lock.setStart(scheduler.getRandom().nextInt(4));
      lock.setEnd(
          scheduler.drawElement(List.of(lock.getStart(), lock.getStart() + 1, Long.MAX_VALUE)));
    }
    return LockRequest.newBuilder().setLock(lock);
  }
}
