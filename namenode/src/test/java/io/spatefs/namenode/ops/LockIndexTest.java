package io.spatefs.namenode.ops;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.LockReply;
import io.spatefs.protocol.wire.LockSessionRequest;
import io.spatefs.protocol.wire.SessionCredential;
import io.spatefs.protocol.wire.SessionRequest;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LockIndexTest {
  private static final long FILE_ID = 99;
  private static final int OWNER_COUNT = 2000;

  private final InMemoryNamespace namespace = new InMemoryNamespace();
  private final Random random = new Random(1);
  private final long lockSessionId = openLockSession();

  @Test
  void findsSameConflictsAsScanOfAllLocks() {
    List<FileLock> locks = List.of();
    int conflictCount = 0;
    for (int step = 0; step < 4000; step++) {
      FileLock requested = drawLock();
      ClientRequest.Builder request = ClientRequest.newBuilder().setExpectedId(FILE_ID);
      request.addHandlesBuilder().setId(FILE_ID).setRights(EntryHandle.Rights.LOCK);
      request.getSetLockBuilder().setLock(requested);

      LockReply reply = executeRequest(request).getLock();

      List<FileLock> expected =
          locks.stream().filter(held -> FileLocks.isConflict(held, requested)).toList();
      if (reply.hasConflict()) {
        assertThat(expected).contains(reply.getConflict());
        conflictCount++;
      } else {
        assertThat(expected).isEmpty();
        locks = FileLocks.applyChange(locks, requested);
      }
    }
    assertThat(locks).hasSizeGreaterThan(1000);
    assertThat(conflictCount).isGreaterThan(500);
  }

  private FileLock drawLock() {
    long start = random.nextInt(20_000);
    return FileLock.newBuilder()
        .setSessionId(lockSessionId)
        .setOwnerId(random.nextInt(OWNER_COUNT))
        .setModeValue(random.nextInt(1, 4))
        .setStart(start)
        .setEnd(start > 19_990 ? Long.MAX_VALUE : start + random.nextInt(1 << random.nextInt(7)))
        .build();
  }

  private long openLockSession() {
    ClientRequest.Builder request = ClientRequest.newBuilder();
    SessionCredential.Builder session =
        SessionCredential.newBuilder()
            .setSecret(ByteString.copyFrom(new byte[ExtentMap.KEY_BYTES]));
    request.getChangeSessionBuilder().setAction(SessionRequest.Action.OPEN).setSession(session);
    session.setId(executeRequest(request).getSession().getSessionId());
    request
        .getChangeLockSessionBuilder()
        .setAction(LockSessionRequest.Action.OPEN)
        .setClientSession(session);
    return executeRequest(request).getLock().getSessionId();
  }

  private ClientReply executeRequest(ClientRequest.Builder request) {
    ClientReply reply =
        namespace.execute(Principal.SERVER, request.setPath(SpatePath.ROOT.encode()));
    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    return reply;
  }
}
