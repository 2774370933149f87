package io.spatefs.namenode.procedure;

import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.OwnerTransaction;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.Status;
import java.util.function.Consumer;

/**
 * Ends a writer's registration without a commit of its own. The reply is sent at the decision and
 * shows nothing of the entry, so nothing that a lost commit would contradict (C2). See
 * journal/two-commits-per-file.md.
 */
final class DeferredCloseProcedure extends MutationProcedure {
  private boolean acknowledged;

  DeferredCloseProcedure(
      Operation<ClientReply.Builder> operation,
      ClientRequest request,
      Principal principal,
      Consumer<ClientReply.Builder> responder,
      DeduplicationTable outcomes,
      MutationAudit audit) {
    super(operation, request, principal, responder, outcomes, audit);
  }

  @Override
  public ClientReply.Builder run(OwnerTransaction transaction) {
    ClientReply.Builder reply = super.run(transaction);
    if (reply.getStatus() == Status.OK
        && reply.getContent().getResult() == ContentReply.Result.APPLIED) {
      transaction.runAfterCommit(this::sendAcknowledgement);
    }
    return reply;
  }

  private void sendAcknowledgement() {
    sendReply(
        ClientReply.newBuilder()
            .setStatus(Status.OK)
            .setContent(ContentReply.newBuilder().setResult(ContentReply.Result.APPLIED)));
    acknowledged = true;
  }

  @Override
  public boolean isDeferrable(ClientReply.Builder reply) {
    return acknowledged;
  }

  @Override
  void sendReply(ClientReply.Builder reply) {
    if (!acknowledged) {
      super.sendReply(reply);
    }
  }
}
