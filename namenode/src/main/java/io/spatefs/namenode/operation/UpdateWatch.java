package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.removal.WatchedSubtree;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.PartitionReply;

/**
 * Writes the watch id that a directory's checks have asked for, or removes one that has no check.
 * Then it records a writer's announcement, if the request has one (D2).
 */
final class UpdateWatch extends PeerTask {
  UpdateWatch(Call call) {
    super(call);
  }

  @Override
  PartitionReply.Builder execute() {
    EntryKey key = getKey();
    CachedEntry cached = driver.reader.lookUp(this, request.getDirectory(), key.name());
    Attributes entry =
        cached.exists() && cached.getAttributes().getType() == EntryType.DIRECTORY
            ? cached.getAttributes()
            : null;
    WatchedSubtree subtree = driver.watches.find(getPartition(), key, entry);
    PartitionReply.Builder reply = PartitionReply.newBuilder();
    if (entry == null) {
      return reply;
    }
    if (subtree == null) {
      if (entry.getWatchId() != 0) {
        driver.writer.prepare(this, request.getDirectory(), key.name());
        driver.writer.put(
            this, request.getDirectory(), key.name(), entry.toBuilder().clearWatchId().build());
      }
    } else if (request.hasAnnounceChange()) {
      awaitIfPresent(subtree.announce(request.getAnnounceChange()));
      reply.setWatchId(entry.getWatchId());
    } else if (subtree.isRoundRequested()) {
      driver.writer.prepare(this, request.getDirectory(), key.name());
      Attributes watched =
          entry.toBuilder().setWatchId(getPartition().getLog().allocateId()).build();
      driver.writer.put(this, request.getDirectory(), key.name(), watched);
      subtree.beginRound(watched);
    }
    return reply;
  }
}
