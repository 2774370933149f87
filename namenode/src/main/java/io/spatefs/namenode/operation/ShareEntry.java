package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;

/** Gives another instance a copy of one entry, or of its absence, and records it as a sharer. */
final class ShareEntry extends PeerTask {
  ShareEntry(Call call) {
    super(call);
  }

  @Override
  PartitionReply.Builder execute() {
    Attributes directory = request.hasDirectory() ? request.getDirectory() : findByPathHash();
    EntryKey key = new EntryKey(directory.getId(), Name.decode(request.getName()));
    Lock lock = getPartition().getLocks().find(key.directoryId(), key.name());
    if (lock != null) {
      throw suspendOn(lock);
    }
    CachedEntry entry = driver.reader.lookUp(this, directory, key.name());
    if (request.hasDirectory() && request.getDirectoryPathHash() != 0) {
      getPartition().openDirectory(directory).setPathHash(request.getDirectoryPathHash());
    }
    driver.reader.awaitDurable(this, getPartition(), key, entry);
    registerSharer(key, request.getShareEntryWith());
    return PartitionReply.newBuilder()
        .setDirectoryId(directory.getId())
        .setAttributes(entry.getEncoded());
  }

  private Attributes findByPathHash() {
    CachedDirectory cached =
        getPartition().getCache().findByPathHash(request.getDirectoryPathHash());
    if (cached == null) {
      throw new OperationException(Status.NOT_FOUND);
    }
    return Attributes.newBuilder().setId(cached.getId()).setChildPartition(partitionIndex).build();
  }
}
