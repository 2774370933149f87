package io.spatefs.namenode.ops;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ListSessionsRequest;
import io.spatefs.protocol.wire.SessionReply;
import io.spatefs.protocol.wire.SessionRow;
import io.spatefs.protocol.wire.SessionState;
import io.spatefs.protocol.wire.Status;

/** Lists a page of the pins, holds and ended sessions of one slot. Ends the overdue sessions. */
final class ListSessions extends ClientOperation {
  private final ListSessionsRequest listing;

  ListSessions(ClientRequest request, Principal principal) {
    super(request, principal);
    Permissions.require(principal.superuser());
    listing = request.getListSessions();
  }

  @Override
  public boolean isIdempotent() {
    return true;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    SessionRows.requirePartition(transaction, request);
    SessionReply.Builder reply =
        SessionReply.newBuilder().setPartitionCount(transaction.getPartitionCount());
    // A session precedes its pins, so a scan that misses a hold finds the pins that replaced it.
    for (CachedEntry entry :
        SessionRows.scanRows(
            transaction,
            SessionKeys.SESSION_TAG,
            SessionKeys.SESSION_TAG,
            listing.getStartName(),
            reply)) {
      long id = SessionKeys.decodeId(entry.getName().bytes());
      SessionRow row = entry.getAttributes().getSessionRow();
      if (row.hasSession()) {
        visitSession(transaction, id, row.getSession(), reply);
      } else if (!Sessions.readSession(transaction, id).getEnded()) {
        reply.addPins(row.getPin());
      }
    }
    return ClientReply.newBuilder().setStatus(Status.OK).setSession(reply);
  }

  private void visitSession(
      Transaction transaction, long id, SessionState session, SessionReply.Builder reply) {
    if (session.getEnded()) {
      reply.addEndedSessionIds(id);
    } else if (Sessions.checkOverdue(transaction, id, listing.getRule())) {
      Sessions.endSession(transaction, id);
      reply.addEndedSessionIds(id);
    } else if (session.hasHoldSinceMicros()) {
      // No client can delay the reclamation of all files by more than the timeout.
      long minMicros = transaction.getTimeMicros() - listing.getRule().getTimeoutMicros();
      reply.addHoldSinceMicros(Math.max(minMicros, session.getHoldSinceMicros()));
    }
  }
}
