package io.spatefs.namenode.procedure;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.Operations;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.twophase.StoredIntent;
import io.spatefs.namenode.twophase.TransactionParticipant;
import io.spatefs.namenode.txn.OwnerTransaction;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/** Runs a step for another partition's transaction, and stores its writes as a durable intent. */
final class PrepareStep implements PeerProcedure.Body {
  private final TransactionParticipant participant;
  private final PartitionRequest request;
  private @Nullable StoredIntent stored;
  private PartitionReply.Builder reply = PartitionReply.newBuilder().setStatus(Status.OK);

  PrepareStep(TransactionParticipant participant, PartitionRequest request) {
    this.participant = participant;
    this.request = request;
  }

  @Override
  public PartitionReply.Builder run(OwnerTransaction transaction) {
    OwnedPartition partition = transaction.getPartition();
    // A wounded request fails, and its coordinator asks again if it still has to. Otherwise an
    // abandoned request and its successor, which have one priority, would wound each other forever.
    // A different intent means that the request is a duplicate, was aborted or has changed owner.
    if (transaction.wasWounded()
        || participant.findIntent(partition, request.getTransactionId()) != stored) {
      throw new OperationException(Status.UNAVAILABLE);
    }
    StoredIntent intent = stored != null ? stored : storeIntent(transaction);
    transaction.awaitDurable(partition.getLog(), intent.getSequence());
    transaction.awaitGrants(intent.getWrites());
    transaction.awaitIfPresent(intent.findListingQueue());
    intent.markInDoubt();
    return reply.setIntentId(intent.getId());
  }

  private StoredIntent storeIntent(OwnerTransaction transaction) {
    reply = Operations.createOperation(request).run(transaction);
    transaction.prepareIntent();
    StoredIntent intent =
        participant.storeIntent(
            transaction.getPartition(),
            request.getTransactionId(),
            transaction.getWrites(),
            request.getPriority());
    transaction.rollBack();
    stored = intent;
    return intent;
  }
}
