package io.spatefs.namenode.ops.lock;

import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;

/** Runs {@code operation} only while all lock sessions that {@code request} names exist (K2). */
public record LockGuard(ClientRequest request, Operation<ClientReply.Builder> operation)
    implements Operation<ClientReply.Builder> {
  private static final int MAX_SESSION_COUNT = 1024;

  public LockGuard {
    Arguments.require(
        request.getLockSessionIdsCount() <= MAX_SESSION_COUNT,
        "lock_session_ids has more than " + MAX_SESSION_COUNT + " elements");
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    transaction.forEachInParallel(
        request.getLockSessionIdsList(), id -> LockRows.getSession(transaction, id));
    return operation.run(transaction);
  }
}
