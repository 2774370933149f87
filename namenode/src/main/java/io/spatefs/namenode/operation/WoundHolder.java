package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.protocol.wire.PartitionReply;

/** Contests the lock of an entry for a remote task that holds locks and waits to fetch it. */
final class WoundHolder extends PeerTask {
  WoundHolder(Call call) {
    super(call);
  }

  @Override
  PartitionReply.Builder execute() {
    EntryKey key = getKey();
    Lock lock = getPartition().getLocks().find(key.directoryId(), key.name());
    if (lock != null) {
      lock.contest(getPriority());
    }
    return PartitionReply.newBuilder();
  }
}
