package io.spatefs.chaos.history;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Pin;
import io.spatefs.protocol.wire.SessionReply;
import io.spatefs.protocol.wire.SessionRequest;
import io.spatefs.protocol.wire.SessionUpdate;
import io.spatefs.protocol.wire.Status;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The specification of client sessions, their pins, and the end of writers. It has no clock, so it
 * takes from the reply of a listing which sessions were due to expire.
 *
 * @param pinsBySessionId the pinned version by file id, for each live session
 */
record ModelSessions(
    Map<Long, Map<Long, Long>> pinsBySessionId,
    Map<Long, Long> sequencesBySessionId,
    Set<ByteString> endedWriterTokens) {
  static final ModelSessions EMPTY = new ModelSessions(Map.of(), Map.of(), Set.of());

  static boolean isSessionOperation(ClientRequest request) {
    return request.hasChangeSession()
        || request.hasListSessions()
        || request.hasSweepSessions()
        || request.getCommitContent().getExpire();
  }

  boolean isLive(long sessionId) {
    return pinsBySessionId.containsKey(sessionId);
  }

  /** Like {@link ModelState#applyOperation}. */
  @Nullable ModelSessions applyOperation(Operation operation) {
    ClientRequest request = operation.request();
    ClientReply reply = operation.reply();
    Status status = computeStatus(request, operation.caller().superuser());
    if (reply != null && reply.getStatus() != status) {
      return null;
    }
    if (status != Status.OK) {
      return this;
    }
    if (request.hasCommitContent()) {
      return endWriter(request);
    }
    SessionRequest change = request.getChangeSession();
    return switch (change.getAction()) {
      case OPEN ->
          reply == null ? this : applyUpdate(reply.getSession().getSessionId(), change.getUpdate());
      case RENEW ->
          change.hasUpdate() ? applyUpdate(change.getSession().getId(), change.getUpdate()) : this;
      case CLOSE -> endSessions(List.of(change.getSession().getId()));
      default -> reply == null ? this : applyScan(request, reply.getSession());
    };
  }

  ModelSessions endWriter(ClientRequest commit) {
    Set<ByteString> tokens = new HashSet<>(endedWriterTokens);
    tokens.add(commit.getCommitContent().getWriter().getToken());
    return new ModelSessions(pinsBySessionId, sequencesBySessionId, tokens);
  }

  long computeFingerprint() {
    long fingerprint = 0;
    for (var session : pinsBySessionId.entrySet()) {
      fingerprint +=
          ModelNode.hashBytes(
              sequencesBySessionId.getOrDefault(session.getKey(), 0L),
              ByteString.copyFromUtf8(session.toString()));
    }
    return fingerprint + endedWriterTokens.hashCode();
  }

  private Status computeStatus(ClientRequest request, boolean superuser) {
    return switch (request.getChangeSession().getAction()) {
      case OPEN -> Status.OK;
      case RENEW, CLOSE ->
          isLive(request.getChangeSession().getSession().getId())
              ? Status.OK
              : Status.SESSION_ENDED;
      default -> superuser || request.hasCommitContent() ? Status.OK : Status.PERMISSION_DENIED;
    };
  }

  private ModelSessions applyUpdate(long sessionId, SessionUpdate update) {
    Map<Long, Long> pins = new TreeMap<>(pinsBySessionId.getOrDefault(sessionId, Map.of()));
    Map<Long, Long> sequences = new HashMap<>(sequencesBySessionId);
    if (update.getSequence() > sequences.getOrDefault(sessionId, 0L)) {
      sequences.put(sessionId, update.getSequence());
      update.getPinsList().forEach(pin -> pins.put(pin.getFileId(), pin.getVersion()));
      update.getUnpinnedFileIdsList().forEach(pins::remove);
    }
    Map<Long, Map<Long, Long>> sessions = new HashMap<>(pinsBySessionId);
    sessions.put(sessionId, pins);
    return new ModelSessions(sessions, sequences, endedWriterTokens);
  }

  private ModelSessions endSessions(List<Long> sessionIds) {
    Map<Long, Map<Long, Long>> sessions = new HashMap<>(pinsBySessionId);
    return sessions.keySet().removeAll(sessionIds)
        ? new ModelSessions(sessions, sequencesBySessionId, endedWriterTokens)
        : this;
  }

  /** A listing must have one page. */
  private @Nullable ModelSessions applyScan(ClientRequest request, SessionReply page) {
    if (!request.hasListSessions()) {
      return page.getDeadWritersList().stream().anyMatch(writer -> isLive(writer.getSessionId()))
          ? null
          : this;
    }
    ModelSessions remaining = endSessions(page.getEndedSessionIdsList());
    int partition = SessionKeys.selectPartition(request, page.getPartitionCount());
    Set<Pin> expectedPins =
        remaining.pinsBySessionId.entrySet().stream()
            .filter(
                session ->
                    SessionKeys.getIdPartition(session.getKey(), page.getPartitionCount())
                        == partition)
            .flatMap(session -> session.getValue().entrySet().stream())
            .map(pin -> Pin.newBuilder().setFileId(pin.getKey()).setVersion(pin.getValue()).build())
            .collect(Collectors.toSet());
    return expectedPins.equals(Set.copyOf(page.getPinsList())) ? remaining : null;
  }
}
