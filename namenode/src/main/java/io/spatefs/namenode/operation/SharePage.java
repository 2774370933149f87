package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.protocol.wire.PartitionReply;

/** Gives a read replica a page of a directory. Any later write in the directory invalidates it. */
final class SharePage extends PeerTask {
  SharePage(Call call) {
    super(call);
  }

  @Override
  PartitionReply.Builder execute() {
    Page page =
        driver.reader.readPage(this, request.getDirectory(), getKey().name(), request.getLimit());
    awaitUnlocked(page);
    registerSharer(new EntryKey(page.directoryId(), Name.LISTING), request.getSharePageWith());
    return PartitionReply.newBuilder().setPage(page.encode()).setEndName(page.end().encode());
  }
}
