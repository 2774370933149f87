package io.spatefs.namenode.ops.collection;

import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ClusterIdentity;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.Status;

/** Returns the cluster's identity, after applying the request's proposal if it has one. */
public final class IdentifyCluster extends ClientOperation {
  public IdentifyCluster(ClientRequest request, Principal principal) {
    super(request, principal);
    Arguments.require(
        request.getPartition() == Partitioning.ROOT_PARTITION, "partition is not the root's");
    if (request.hasProposeClusterIdentity()) {
      Permissions.require(principal.superuser());
      Arguments.require(request.getProposeClusterIdentity().getId() != 0, "the proposed id is 0");
    }
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    ClusterIdentity identity = transaction.getHeader().getClusterIdentity();
    ClusterIdentity proposal = request.getProposeClusterIdentity();
    if (request.hasProposeClusterIdentity()
        && !identity.getDirectoryBound()
        && (identity.getId() == 0 || identity.getId() == proposal.getId())) {
      identity = proposal;
      transaction.getWrites().setClusterIdentity(identity);
    }
    return ClientReply.newBuilder()
        .setStatus(Status.OK)
        .setContent(ContentReply.newBuilder().setClusterIdentity(identity));
  }

  /** Adds the partition's copy of the identity to the reply of a writer's {@code registration}. */
  public static Operation<ClientReply.Builder> addIdentity(
      Operation<ClientReply.Builder> registration) {
    return transaction -> {
      ClientReply.Builder reply = registration.run(transaction);
      if (transaction.getHeader().hasClusterIdentity()) {
        reply.getContentBuilder().setClusterIdentity(transaction.getHeader().getClusterIdentity());
      }
      return reply;
    };
  }
}
