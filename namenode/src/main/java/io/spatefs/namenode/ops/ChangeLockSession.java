package io.spatefs.namenode.ops;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.LockReply;
import io.spatefs.protocol.wire.LockSessionRequest;
import io.spatefs.protocol.wire.SessionRow;
import io.spatefs.protocol.wire.SessionState;
import io.spatefs.protocol.wire.Status;

/** Opens, probes or ends a lock session. Its id is never reused, so an end is final. */
final class ChangeLockSession extends ClientOperation {
  /** Bounds the row of a client session. */
  private static final int MAX_LOCK_SESSION_COUNT = 4096;

  private final LockSessionRequest change;

  ChangeLockSession(ClientRequest request, Principal principal) {
    super(request, principal);
    change = request.getChangeLockSession();
  }

  static boolean isOpen(Transaction transaction, long id) {
    return readRow(transaction, id).hasLockSession();
  }

  /** Returns the lock session {@code id} of any partition, or fails with {@code LOCK_LOST}. */
  static SessionRow.LockSession getLockSession(Transaction transaction, long id) {
    SessionRow row = readRow(transaction, id);
    if (!row.hasLockSession()) {
      throw new OperationException(
          Status.LOCK_LOST, "lock session " + id + " has ended, and its locks with it");
    }
    return row.getLockSession();
  }

  static void requireOwnSession(Transaction transaction, long id, Principal principal) {
    Permissions.require(getLockSession(transaction, id).getUser().equals(principal.user()));
  }

  @Override
  public boolean isIdempotent() {
    return change.getAction() == LockSessionRequest.Action.PROBE;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    SessionRows.requirePartition(transaction, request);
    LockReply.Builder reply = LockReply.newBuilder();
    long id = change.getSessionId();
    switch (change.getAction()) {
      case OPEN -> reply.setSessionId(openLockSession(transaction));
      case CLOSE -> {
        requireOwnSession(transaction, id, principal);
        endLockSession(transaction, id);
      }
      case PROBE, EXPIRE -> {
        boolean open = isOpen(transaction, id);
        reply.setOverdue(
            !open
                || Sessions.checkOverdue(
                    transaction,
                    getLockSession(transaction, id).getClientSessionId(),
                    FileLocks.EXPIRY_RULE));
        if (open && reply.getOverdue() && change.getAction() == LockSessionRequest.Action.EXPIRE) {
          endLockSession(transaction, id);
        }
      }
      case ACTION_UNSPECIFIED, UNRECOGNIZED ->
          throw new OperationException(Status.INVALID_ARGUMENT, "action is unset or unknown");
    }
    return ClientReply.newBuilder().setStatus(Status.OK).setLock(reply);
  }

  private long openLockSession(Transaction transaction) {
    long clientSessionId = change.getClientSession().getId();
    SessionState.Builder session = Sessions.renewSession(transaction, change.getClientSession());
    if (session.getLockSessionIdsCount() == MAX_LOCK_SESSION_COUNT) {
      throw new OperationException(
          Status.LOCK_LIMIT_EXCEEDED,
          "client_session has " + MAX_LOCK_SESSION_COUNT + " lock sessions, which is the limit");
    }
    long id = transaction.allocateId();
    Sessions.putSession(
        transaction, clientSessionId, session.addLockSessionIds(id).setLocksUsed(true));
    SessionRow.Builder row = SessionRow.newBuilder();
    row.getLockSessionBuilder().setUser(principal.user()).setClientSessionId(clientSessionId);
    SessionRows.putRow(transaction, SessionRows.encodeName(SessionKeys.LOCK_SESSION_TAG, id), row);
    return id;
  }

  private static void endLockSession(Transaction transaction, long id) {
    long clientSessionId = getLockSession(transaction, id).getClientSessionId();
    SessionState session = Sessions.readSession(transaction, clientSessionId);
    Sessions.putSession(
        transaction,
        clientSessionId,
        session.toBuilder()
            .clearLockSessionIds()
            .addAllLockSessionIds(
                session.getLockSessionIdsList().stream().filter(other -> other != id).toList()));
    SessionRows.removeRow(transaction, SessionRows.encodeName(SessionKeys.LOCK_SESSION_TAG, id));
  }

  private static SessionRow readRow(Transaction transaction, long id) {
    return SessionRows.readRowById(transaction, SessionKeys.LOCK_SESSION_TAG, id);
  }
}
