package io.spatefs.namenode.ops.lock;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.LockSessionRequest;
import io.spatefs.protocol.wire.Status;

/** Opens, renews or ends a lock session. Its id is never reused, so an end is final. */
public final class ChangeLockSession extends ClientOperation {
  public ChangeLockSession(ClientRequest request, Principal principal) {
    super(request, principal);
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    LockSessionRequest.Action action = request.getChangeLockSession().getAction();
    long id =
        action == LockSessionRequest.Action.OPEN
            ? transaction.allocateId()
            : request.getChangeLockSession().getSessionId();
    EntryLocation location = LockRows.locateOwnedRow(transaction, id);
    ClientReply.Builder reply = ClientReply.newBuilder().setStatus(Status.OK);
    switch (action) {
      case OPEN -> {
        LockRows.putSession(transaction, location, principal.user());
        reply.getLockBuilder().setSessionId(id);
      }
      case RENEW -> {
        requireOwnSession(transaction, id, principal);
        LockRows.putSession(transaction, location, principal.user());
      }
      case CLOSE -> {
        requireOwnSession(transaction, id, principal);
        LockRows.removeRow(transaction, location);
      }
      case EXPIRE -> {
        EntryRow session = LockRows.findSession(transaction, id);
        if (session != null && LockRows.isOverdue(transaction, session)) {
          reply.getLockBuilder().setExpired(true);
          LockRows.removeRow(transaction, location);
        }
      }
      case ACTION_UNSPECIFIED, UNRECOGNIZED ->
          throw new OperationException(Status.INVALID_ARGUMENT, "action is unset or unknown");
    }
    return reply;
  }

  static void requireOwnSession(Transaction transaction, long id, Principal principal) {
    Permissions.require(LockRows.getSession(transaction, id).getOwner().equals(principal.user()));
  }
}
