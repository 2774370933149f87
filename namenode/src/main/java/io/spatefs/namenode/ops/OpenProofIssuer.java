package io.spatefs.namenode.ops;

import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.EntryType;

/** Adds {@link OpenProofs} to a reply of {@code operation} that lets its caller read or write. */
record OpenProofIssuer(OpenProofs proofs, Operation<ClientReply.Builder> operation)
    implements Operation<ClientReply.Builder> {
  @Override
  public ClientReply.Builder run(Transaction transaction) {
    ClientReply.Builder reply = operation.run(transaction);
    if (reply.getContent().getReadable() || reply.getContent().getContent().getWritersCount() > 0) {
      Attributes file = Messages.parse(Attributes.parser(), reply.getAttributes());
      if (file.getType() == EntryType.FILE) {
        reply.getContentBuilder().addAllOpenProofs(proofs.signFileId(file.getId()));
      }
    }
    return reply;
  }

  @Override
  public boolean isReplicaRead() {
    return operation.isReplicaRead();
  }
}
