package io.spatefs.client.session;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CommitContentRequest;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.ExpiryRule;
import io.spatefs.protocol.wire.ListSessionsRequest;
import io.spatefs.protocol.wire.SessionCredential;
import io.spatefs.protocol.wire.SessionRequest;
import io.spatefs.protocol.wire.SweepSessionsRequest;

/** Builds the requests of client sessions, which are routed by id and not by path. */
public final class SessionRequests {
  private SessionRequests() {}

  public static ClientRequest.Builder changeSession(
      SessionCredential session, SessionRequest.Action action) {
    return createBuilder()
        .setChangeSession(SessionRequest.newBuilder().setAction(action).setSession(session));
  }

  public static ClientRequest.Builder listSessions(
      int slot, ExpiryRule rule, ByteString startName) {
    return createBuilder()
        .setListSessions(
            ListSessionsRequest.newBuilder().setSlot(slot).setRule(rule).setStartName(startName));
  }

  public static ClientRequest.Builder sweepSessions(int partition, ByteString startName) {
    return createBuilder(partition)
        .setSweepSessions(SweepSessionsRequest.newBuilder().setStartName(startName));
  }

  /**
   * Ends a writer of {@code partition} and deletes its temporary file, unless it has another
   * session.
   */
  public static ClientRequest.Builder expireWriter(
      int partition, ByteString token, long sessionId) {
    return createBuilder(partition)
        .setCommitContent(
            CommitContentRequest.newBuilder()
                .setWriter(ContentWriter.newBuilder().setToken(token).setSessionId(sessionId))
                .setClose(true)
                .setExpire(true));
  }

  private static ClientRequest.Builder createBuilder(int partition) {
    return createBuilder().setLocator(EntryLocator.newBuilder().setPartition(partition));
  }

  private static ClientRequest.Builder createBuilder() {
    return ClientRequest.newBuilder().setPath(SpatePath.ROOT.encode());
  }
}
