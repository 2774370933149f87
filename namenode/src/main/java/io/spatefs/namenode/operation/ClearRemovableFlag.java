package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;

/** Clears {@code owner_removable} of the directory at a path, once its parent lacks it (D1). */
final class ClearRemovableFlag extends PeerTask {
  ClearRemovableFlag(Call call) {
    super(call);
  }

  @Override
  PartitionReply.Builder execute() {
    SpatePath path = SpatePath.decode(request.getClearRemovableFlag());
    Attributes parent = driver.reader.resolveParent(this, Principal.SERVER, path);
    if (parent.getChildPartition() != partitionIndex || parent.getOwnerRemovable()) {
      throw new OperationException(Status.UNAVAILABLE);
    }
    Name name = ClientTask.getEntryName(path);
    Attributes entry = driver.reader.getExisting(this, parent, name);
    if (entry.getOwnerRemovable()) {
      driver.writer.prepare(this, parent, name);
      driver.writer.put(this, parent, name, entry.toBuilder().clearOwnerRemovable().build());
    }
    return PartitionReply.newBuilder();
  }
}
