package io.spatefs.simulation;

import com.google.protobuf.ByteString;
import io.spatefs.client.session.SessionRequests;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ExpiryRule;
import io.spatefs.protocol.wire.Pin;
import io.spatefs.protocol.wire.SessionCredential;
import io.spatefs.protocol.wire.SessionReply;
import io.spatefs.protocol.wire.SessionRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.SimulatedCluster;
import io.spatefs.simulation.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/**
 * Mixes into a workload the requests of client sessions and of the collector, and makes writers
 * name a session. Clients close sessions that others are still using.
 */
final class SessionRequestGenerator {
  private static final List<Integer> SLOTS = List.of(0, SessionKeys.SLOT_COUNT - 1);
  private static final ByteString SECRET = ByteString.copyFrom(new byte[ExtentMap.KEY_BYTES]);
  private static final int PINNED_FILE_COUNT = 3;

  /** The model could not tell which sessions a listing of unknown outcome has expired. */
  private static final ExpiryRule MARK_ONLY =
      ExpiryRule.newBuilder().setTimeoutMicros(Long.MAX_VALUE).build();

  private final Scheduler scheduler;

  private final List<Long> liveIds = new ArrayList<>();
  private final List<Integer> writerPartitions = new ArrayList<>(List.of(0));
  private final Deque<ClientRequest.Builder> cleanupRequests = new ArrayDeque<>();
  private long sequence;

  SessionRequestGenerator(SimulatedCluster cluster) {
    scheduler = cluster.getScheduler();
  }

  /** Returns one of these requests, or one of {@code others}. */
  ClientRequest.Builder drawRequest(Supplier<ClientRequest.Builder> others) {
    if (liveIds.size() < SLOTS.size()) {
      return SessionRequests.changeSession(
          createCredential(scheduler.drawElement(SLOTS)), SessionRequest.Action.OPEN);
    }
    if (!cleanupRequests.isEmpty()) {
      return cleanupRequests.removeFirst();
    }
    return switch (scheduler.getRandom().nextInt(50)) {
      case 0 -> SessionRequests.changeSession(drawSession(), SessionRequest.Action.CLOSE);
      case 1, 2, 3 -> drawUpdate();
      case 4, 5 ->
          SessionRequests.listSessions(scheduler.drawElement(SLOTS), MARK_ONLY, ByteString.EMPTY);
      case 6, 7 ->
          SessionRequests.sweepSessions(scheduler.drawElement(writerPartitions), ByteString.EMPTY);
      default -> addSession(others.get());
    };
  }

  /** Must be called only by the supplier of {@link #drawRequest}. */
  SessionCredential drawSession() {
    return createCredential(scheduler.drawElement(liveIds));
  }

  void recordReply(ClientRequest request, ClientReply reply) {
    SessionRequest change = request.getChangeSession();
    if (change.getAction() == SessionRequest.Action.OPEN && reply.getStatus() == Status.OK) {
      liveIds.add(reply.getSession().getSessionId());
    } else if (reply.getStatus() == Status.SESSION_ENDED) {
      liveIds.removeAll(
          List.of(
              change.getSession().getId(),
              request.getChangeLockSession().getClientSession().getId()));
    }
    for (SessionReply.DeadWriter writer : reply.getSession().getDeadWritersList()) {
      cleanupRequests.add(
          SessionRequests.expireWriter(
              writer.getPartition(), writer.getToken(), writer.getSessionId()));
    }
    for (long id : reply.getSession().getEndedSessionIdsList()) {
      cleanupRequests.add(
          SessionRequests.changeSession(createCredential(id), SessionRequest.Action.REMOVE));
    }
    if (reply.getContent().hasLocator()) {
      writerPartitions.add(reply.getContent().getLocator().getPartition());
    }
  }

  private ClientRequest.Builder drawUpdate() {
    ClientRequest.Builder request =
        SessionRequests.changeSession(drawSession(), SessionRequest.Action.RENEW);
    request
        .getChangeSessionBuilder()
        .getUpdateBuilder()
        .setSequence(++sequence)
        .addPins(
            Pin.newBuilder()
                .setFileId(scheduler.getRandom().nextInt(PINNED_FILE_COUNT))
                .setVersion(sequence))
        .addUnpinnedFileIds(scheduler.getRandom().nextInt(PINNED_FILE_COUNT));
    return request;
  }

  private ClientRequest.Builder addSession(ClientRequest.Builder request) {
    if (request.getCreate().hasWriter() || request.hasOpenForWrite()) {
      ClientRequests.getWriterBuilder(request).setSessionId(drawSession().getId());
    } else if (request.getCommitContent().getClose() && scheduler.drawBoolean(0.5)) {
      request.getCommitContentBuilder().clearEdit();
    }
    return request;
  }

  private static SessionCredential createCredential(long id) {
    return SessionCredential.newBuilder().setId(id).setSecret(SECRET).build();
  }
}
