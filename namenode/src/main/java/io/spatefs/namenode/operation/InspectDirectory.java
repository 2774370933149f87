package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Page;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;

/** Summarizes one page of a directory for a {@link DirectoryCheck}. */
final class InspectDirectory extends PeerTask {
  InspectDirectory(Call call) {
    super(call);
  }

  @Override
  PartitionReply.Builder execute() {
    Page page =
        driver.reader.readPage(this, request.getDirectory(), getKey().name(), request.getLimit());
    ListingPage.Builder subdirectories = ListingPage.newBuilder().setHasMore(page.hasMore());
    for (CachedEntry entry : page.entries()) {
      Attributes attributes = entry.getAttributes();
      Permissions.requireOwner(request.getRequiredOwner(), attributes);
      if (attributes.getType() == EntryType.DIRECTORY) {
        subdirectories.addAttributes(entry.getEncoded());
      }
    }
    return PartitionReply.newBuilder()
        .setPage(subdirectories)
        .setEndName(page.end().encode())
        .setEntryCount(page.entries().size());
  }
}
