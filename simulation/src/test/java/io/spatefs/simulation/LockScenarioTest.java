package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.LockRequests;
import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.client.session.SessionRequests;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.ExpiryRule;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.LockReply;
import io.spatefs.protocol.wire.LockRequest;
import io.spatefs.protocol.wire.LockSessionRequest.Action;
import io.spatefs.protocol.wire.SessionCredential;
import io.spatefs.protocol.wire.SessionRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Table;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedClient;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LockScenarioTest {
  private static final int PARTITION_COUNT = 4;
  private static final SpatePath FILE = SpatePath.parse("/f");

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(3, PARTITION_COUNT));
  private final long fileId =
      runSuccessfully(scenario.second, Requests.create(FILE, 0600, false)).getId();
  private final EntryHandle handle = fetchHandle(scenario.second);
  private final SessionCredential holderSession = openClientSession(scenario.second, 4);
  private final long holderId = openSession(scenario.second, holderSession);
  private final long contenderId =
      openSession(scenario.second, openClientSession(scenario.second, 8));

  @Test
  void keepsLockThroughLossOfAllNamenodes() {
    assertThat(takeLock(holderId).hasConflict()).isFalse();

    scenario.cluster.getNamenodes().forEach(SimulatedProcess::crash);

    assertThat(takeLock(contenderId).getConflict().getSessionId()).isEqualTo(holderId);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @Test
  void expiresOnlySilentSession() {
    takeLock(holderId);
    runForSessionTimeout();
    assertThat(takeLock(contenderId).getHolderSessionIdsList()).containsExactly(holderId);
    assertThat(changeSession(holderId, Action.PROBE).getOverdue()).isTrue();

    assertThat(renewHolder()).containsExactly(holderId);
    assertThat(changeSession(holderId, Action.EXPIRE).getOverdue()).isFalse();
    assertThat(takeLock(contenderId).hasConflict()).isTrue();

    runForSessionTimeout();
    assertThat(changeSession(holderId, Action.EXPIRE).getOverdue()).isTrue();
    assertThat(takeLock(contenderId).hasConflict()).isFalse();
    assertThat(renewHolder()).isEmpty();
    assertThat(getStatus(scenario.second, LockRequests.setLock(handle, createLock(holderId))))
        .isEqualTo(Status.LOCK_LOST);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @Test
  void keepsProbedSilenceThroughTakeover() {
    scenario.scheduler.runFor(FileLocks.SESSION_TIMEOUT.dividedBy(2).toNanos());
    assertThat(changeSession(holderId, Action.PROBE).getOverdue()).isFalse();

    scenario.cluster.getNamenodes().forEach(SimulatedProcess::crash);
    scenario.scheduler.runFor(FileLocks.SESSION_TIMEOUT.dividedBy(2).plusSeconds(1).toNanos());

    assertThat(changeSession(holderId, Action.PROBE).getOverdue()).isTrue();
    assertThat(changeSession(contenderId, Action.PROBE).getOverdue()).isFalse();
  }

  @Test
  void renewsWithoutCommit() {
    takeLock(holderId);
    int partition = SessionKeys.getIdPartition(holderSession.getId(), PARTITION_COUNT);
    var initialState = scenario.cluster.getStore().getContents().getState(partition);

    for (int index = 0; index < 20; index++) {
      scenario.scheduler.runFor(FileLocks.RENEWAL_INTERVAL.toNanos());
      renewHolder();
    }

    assertThat(changeSession(holderId, Action.PROBE).getOverdue()).isFalse();
    assertThat(scenario.cluster.getStore().getContents().getState(partition))
        .isEqualTo(initialState);
  }

  @Test
  void refusesWriteThatWasSentBeforeItsSessionEnded() {
    // The owner of the root becomes a sharer of the session.
    runSuccessfully(scenario.first, createFile(SpatePath.parse("/g")).addLockSessionIds(holderId));
    var outcome = scenario.startOperation(Requests.delete(FILE, false).addLockSessionIds(holderId));
    var delayed = scenario.interceptNext(envelope -> envelope.getClientRequest().hasDelete());

    changeSession(holderId, Action.CLOSE);
    delayed.deliverMessage();

    assertThat(outcome.get().getStatus()).isEqualTo(Status.LOCK_LOST);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @Test
  void refusesUserWhoCannotOpenFileOrDoesNotOwnSession() {
    SimulatedClient bob =
        scenario.cluster.addClient(
            new Principal("bob", List.of(), false, false), ClientMode.DIRECT);
    LockRequest.Builder unproven = createLock(openSession(bob, openClientSession(bob, 0)));
    EntryHandle bobHandle = fetchHandle(bob);

    assertThat(bobHandle.getId()).isEqualTo(fileId);
    assertThat(bobHandle.getRights()).isEqualTo(EntryHandle.Rights.NONE);
    assertThat(
            List.of(
                LockRequests.setLock(bobHandle, unproven),
                LockRequests.testLock(bobHandle, unproven),
                LockRequests.setLock(handle, createLock(holderId)),
                LockRequests.changeSession(holderId, Action.CLOSE)))
        .extracting(request -> getStatus(bob, request))
        .containsOnly(Status.PERMISSION_DENIED);
    assertThat(
            getStatus(
                bob, LockRequests.openSession(holderSession.toBuilder().clearSecret().build())))
        .isEqualTo(Status.SESSION_ENDED);
  }

  @Test
  void collectorRemovesAllRowsOfDeadSessionsOnly() {
    takeLock(holderId);
    removeDeadSessions();
    assertThat(takeLock(contenderId).hasConflict()).isTrue();
    runSuccessfully(scenario.second, Requests.delete(FILE, false));
    scenario.scheduler.runFor(FileLocks.SESSION_TIMEOUT.toNanos());

    removeDeadSessions();

    assertThat(
            IntStream.range(0, PARTITION_COUNT)
                .mapToObj(
                    partition ->
                        scenario
                            .cluster
                            .getStore()
                            .getContents()
                            .copyRows(partition, Table.NAMESPACE))
                .flatMap(rows -> rows.keySet().stream())
                .map(key -> (char) key.byteAt(0)))
        .doesNotContain('e', 'w');
  }

  private void removeDeadSessions() {
    List<Long> endedIds = new ArrayList<>();
    for (int slot = 0; slot < SessionKeys.SLOT_COUNT; slot++) {
      var listing =
          SessionRequests.listSessions(slot, ExpiryRule.getDefaultInstance(), ByteString.EMPTY);
      endedIds.addAll(scenario.second.runOperation(listing).getSession().getEndedSessionIdsList());
    }
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      runSuccessfully(scenario.second, SessionRequests.sweepSessions(partition, ByteString.EMPTY));
    }
    for (long id : endedIds) {
      runSuccessfully(
          scenario.second,
          SessionRequests.changeSession(
              SessionCredential.newBuilder().setId(id).build(), SessionRequest.Action.REMOVE));
    }
  }

  private void runForSessionTimeout() {
    scenario.scheduler.runFor(FileLocks.SESSION_TIMEOUT.plusSeconds(1).toNanos());
  }

  private List<Long> renewHolder() {
    var reply =
        scenario.second.runOperation(
            SessionRequests.changeSession(holderSession, SessionRequest.Action.RENEW));
    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    return reply.getSession().getLockSessionIdsList();
  }

  private static SessionCredential openClientSession(SimulatedClient client, int slot) {
    SessionCredential.Builder session =
        SessionCredential.newBuilder()
            .setId(slot)
            .setSecret(ByteString.copyFrom(new byte[ExtentMap.KEY_BYTES]));
    var reply =
        client.runOperation(
            SessionRequests.changeSession(session.build(), SessionRequest.Action.OPEN));
    return session.setId(reply.getSession().getSessionId()).build();
  }

  private LockReply takeLock(long sessionId) {
    return runLockRequest(scenario.second, LockRequests.setLock(handle, createLock(sessionId)));
  }

  private LockReply changeSession(long sessionId, Action action) {
    return runLockRequest(scenario.second, LockRequests.changeSession(sessionId, action));
  }

  private LockRequest.Builder createLock(long sessionId) {
    return LockRequest.newBuilder()
        .setLock(FileLock.newBuilder().setSessionId(sessionId).setMode(FileLock.Mode.EXCLUSIVE));
  }

  private static EntryHandle fetchHandle(SimulatedClient client) {
    return client.runOperation(Requests.openForRead(FILE).setWithHandle(true)).getHandle();
  }

  private static long openSession(SimulatedClient client, SessionCredential clientSession) {
    return runLockRequest(client, LockRequests.openSession(clientSession)).getSessionId();
  }

  private static LockReply runLockRequest(SimulatedClient client, ClientRequest.Builder request) {
    var reply = client.runOperation(request);
    assertThat(reply.getStatus()).as("%s", request).isEqualTo(Status.OK);
    return reply.getLock();
  }

  private static Status getStatus(SimulatedClient client, ClientRequest.Builder request) {
    return client.runOperation(request).getStatus();
  }
}
