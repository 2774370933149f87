package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ObstacleProof;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;

/**
 * Reads, at one instant, the path of a recursive delete, the path from there to a directory, and a
 * page of that directory (D3).
 */
final class ProveObstacle extends PeerTask {
  ProveObstacle(Call call) {
    super(call);
  }

  @Override
  PartitionReply.Builder execute() {
    ObstacleProof proof = request.getProveObstacle();
    Attributes directory = resolveTop(proof);
    for (ByteString name : proof.getNamesList()) {
      directory = driver.reader.getExisting(this, directory, Name.decode(name));
      if (directory.getType() != EntryType.DIRECTORY) {
        throw new OperationException(Status.NOT_FOUND);
      }
    }
    if (directory.getId() != request.getDirectory().getId()) {
      throw new OperationException(Status.NOT_FOUND);
    }
    Page page = driver.reader.readPage(this, directory, getKey().name(), Page.MAX_ENTRY_COUNT);
    return InspectDirectory.summarizePage(page, request.getRequiredOwner())
        .clearPage()
        .setAttributes(directory.toByteString());
  }

  /** If the top has moved, the proof says nothing about the obstacle. */
  private Attributes resolveTop(ObstacleProof proof) {
    SpatePath path = SpatePath.decode(proof.getTopPath());
    try {
      Attributes parent = driver.reader.resolveParent(this, Principal.SERVER, path);
      Attributes top = driver.reader.getExisting(this, parent, ClientTask.getEntryName(path));
      if (parent.getId() == proof.getTopParentId() && top.getId() == proof.getTopId()) {
        return top;
      }
    } catch (OperationException _) {
      // Refused below.
    }
    throw new OperationException(Status.UNAVAILABLE);
  }
}
