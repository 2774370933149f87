package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.protocol.wire.PartitionReply;

/** Gives another instance a copy of one entry, or of its absence, and records it as a sharer. */
final class ShareEntry extends PeerTask {
  ShareEntry(Call call) {
    super(call);
  }

  @Override
  PartitionReply.Builder execute() {
    EntryKey key = getKey();
    Lock lock = getPartition().getLocks().find(key.directoryId(), key.name());
    if (lock != null) {
      throw suspendOn(lock);
    }
    CachedEntry entry = driver.reader.lookUp(this, request.getDirectory(), key.name());
    driver.reader.awaitDurable(this, getPartition(), key, entry);
    registerSharer(key, request.getShareEntryWith());
    return PartitionReply.newBuilder().setAttributes(entry.getEncoded());
  }
}
