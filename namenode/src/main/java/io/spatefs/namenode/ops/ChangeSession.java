package io.spatefs.namenode.ops;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.content.ContentRequests;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Pin;
import io.spatefs.protocol.wire.SessionReply;
import io.spatefs.protocol.wire.SessionRequest;
import io.spatefs.protocol.wire.SessionRow;
import io.spatefs.protocol.wire.SessionState;
import io.spatefs.protocol.wire.SessionUpdate;
import io.spatefs.protocol.wire.Status;

/** Opens, renews, closes or removes a client session, and changes its pins. */
final class ChangeSession extends ClientOperation {

  private final SessionRequest change;

  ChangeSession(ClientRequest request, Principal principal) {
    super(request, principal);
    change = request.getChangeSession();
    SessionUpdate update = change.getUpdate();
    Permissions.require(
        principal.superuser() || change.getAction() != SessionRequest.Action.REMOVE);
    Arguments.require(
        update.getPinsCount() + update.getUnpinnedFileIdsCount() <= SessionKeys.MAX_PINS_PER_UPDATE,
        "update has more than " + SessionKeys.MAX_PINS_PER_UPDATE + " pins");
  }

  @Override
  public boolean isIdempotent() {
    return change.getAction() == SessionRequest.Action.RENEW
        && change.getUpdate().getSequence() == 0;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    SessionRows.requirePartition(transaction, request);
    SessionReply.Builder reply = SessionReply.newBuilder();
    long id = change.getSession().getId();
    switch (change.getAction()) {
      case OPEN -> reply.setSessionId(openSession(transaction));
      case RENEW -> {
        SessionState stored = Sessions.readSession(transaction, id);
        SessionState.Builder session = Sessions.renewSession(transaction, change.getSession());
        applyUpdate(transaction, id, session);
        if (!session.build().equals(stored)) {
          Sessions.putSession(transaction, id, session);
        }
        reply.setSessionId(id).addAllLockSessionIds(session.getLockSessionIdsList());
      }
      case CLOSE -> {
        boolean locksUsed = Sessions.renewSession(transaction, change.getSession()).getLocksUsed();
        Sessions.endSession(transaction, id);
        if (!locksUsed) {
          Sessions.removePage(transaction, id);
        }
      }
      case REMOVE -> {
        Arguments.require(
            Sessions.readSession(transaction, id).getEnded(), "the session has not ended");
        reply.setHasMore(Sessions.removePage(transaction, id));
      }
      case ACTION_UNSPECIFIED, UNRECOGNIZED ->
          throw new OperationException(Status.INVALID_ARGUMENT, "action is unset or unknown");
    }
    return ClientReply.newBuilder().setStatus(Status.OK).setSession(reply);
  }

  private long openSession(Transaction transaction) {
    ByteString secret = change.getSession().getSecret();
    Arguments.require(
        ContentRequests.isKey(secret),
        "session.secret must have " + ExtentMap.KEY_BYTES + " bytes");
    long id = transaction.allocateId();
    SessionState.Builder session = SessionState.newBuilder().setSecret(secret);
    applyUpdate(transaction, id, session);
    Sessions.putSession(transaction, id, session);
    transaction.recordRenewal(id);
    return id;
  }

  private void applyUpdate(Transaction transaction, long id, SessionState.Builder session) {
    SessionUpdate update = change.getUpdate();
    if (update.getSequence() <= session.getSequence()) {
      return;
    }
    session.setSequence(update.getSequence()).clearHoldSinceMicros();
    if (update.hasHoldSinceMicros()) {
      session.setHoldSinceMicros(update.getHoldSinceMicros());
    }
    for (Pin pin : update.getPinsList()) {
      SessionRows.putRow(
          transaction,
          SessionRows.encodeName(SessionKeys.SESSION_TAG, id, pin.getFileId()),
          SessionRow.newBuilder().setPin(pin));
    }
    for (long fileId : update.getUnpinnedFileIdsList()) {
      SessionRows.removeRow(
          transaction, SessionRows.encodeName(SessionKeys.SESSION_TAG, id, fileId));
    }
  }
}
