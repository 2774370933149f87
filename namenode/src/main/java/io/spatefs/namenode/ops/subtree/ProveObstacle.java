package io.spatefs.namenode.ops.subtree;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ObstacleProof;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;

/**
 * Reads, at one instant, the path of a recursive delete, the path from there to a directory, and a
 * page of that directory (D3).
 */
public record ProveObstacle(PartitionRequest request) implements Operation<PartitionReply.Builder> {
  @Override
  public PartitionReply.Builder run(Transaction transaction) {
    ObstacleProof proof = request.getProveObstacle();
    EntryRow directory = resolveTop(transaction, proof);
    for (ByteString name : proof.getNamesList()) {
      directory = transaction.getEntry(directory, Name.decode(name));
      if (directory.getType() != EntryType.DIRECTORY) {
        throw new OperationException(Status.NOT_FOUND);
      }
    }
    if (directory.getId() != request.getDirectory().getId()) {
      throw new OperationException(Status.NOT_FOUND);
    }
    Page page =
        transaction
            .getDirectoryReads()
            .readPage(
                Fragments.getFragment(directory, transaction.getPartitionIndex()),
                Name.decode(request.getName()),
                Page.MAX_ENTRY_COUNT);
    return InspectDirectory.summarizePage(transaction, page, request.getRequiredOwner())
        .clearPage()
        .setAttributes(directory.toByteString());
  }

  /** If the top has moved, the proof says nothing about the obstacle. */
  private static EntryRow resolveTop(Transaction transaction, ObstacleProof proof) {
    SpatePath path = SpatePath.decode(proof.getTopPath());
    try {
      EntryRow parent = transaction.resolveParent(Principal.SERVER, path);
      EntryRow top = transaction.getEntry(parent, Name.ofEntry(path));
      if (parent.getId() == proof.getTopParentId() && top.getId() == proof.getTopId()) {
        return top;
      }
    } catch (OperationException _) {
      // Refused below.
    }
    throw new OperationException(Status.UNAVAILABLE);
  }
}
