package io.spatefs.namenode.ops;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.SessionReply;
import io.spatefs.protocol.wire.SessionRow;
import io.spatefs.protocol.wire.Status;

/** Removes the void locks in a page of a partition, and lists its writers of ended sessions. */
final class SweepSessions extends ClientOperation {
  SweepSessions(ClientRequest request, Principal principal) {
    super(request, principal);
    Permissions.require(principal.superuser());
  }

  @Override
  public boolean isIdempotent() {
    return true;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    SessionReply.Builder reply = SessionReply.newBuilder();
    transaction.forEachInParallel(
        SessionRows.scanRows(
            transaction,
            SessionKeys.LOCK_OWNER_TAG,
            SessionKeys.WRITER_TAG,
            request.getSweepSessions().getStartName(),
            reply),
        entry -> visitRow(transaction, entry, reply));
    return ClientReply.newBuilder().setStatus(Status.OK).setSession(reply);
  }

  private static void visitRow(
      Transaction transaction, CachedEntry entry, SessionReply.Builder reply) {
    SessionRow row = entry.getAttributes().getSessionRow();
    if (row.hasWriter()) {
      long sessionId = row.getWriter().getSessionId();
      if (Sessions.readSession(transaction, sessionId).getEnded()) {
        reply
            .addDeadWritersBuilder()
            .setToken(entry.getName().encode().substring(1))
            .setSessionId(sessionId)
            .setPartition(transaction.getPartitionIndex());
      }
    } else if (!ChangeLockSession.isOpen(transaction, row.getLocks().getLocks(0).getSessionId())) {
      SessionRows.removeRow(transaction, entry.getName());
    }
  }
}
