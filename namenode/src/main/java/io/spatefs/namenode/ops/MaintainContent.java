package io.spatefs.namenode.ops;

import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Status;

/**
 * The collector's step on a marked entry: releases some detached pages, and removes the writers and
 * locks that formats 1 and 2 have stored. The reply has the work that is left.
 */
final class MaintainContent extends ClientOperation {
  private final EntryLocation location;

  MaintainContent(ClientRequest request, Principal principal) {
    super(request, principal);
    Permissions.require(principal.superuser());
    location = EntryLocation.decode(request.getLocator(), request.getPartition());
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    WriteSet writes = transaction.getWrites();
    if (location.directory().getId() == FileLocks.FORMAT_2_DIRECTORY_ID) {
      writes.removeEntry(location.directory(), location.name());
    }
    EntryRow file = location.findEntry(transaction);
    if (file == null || !Contents.needsMaintenance(file.getContent())) {
      Contents.removeMarker(writes, location);
      return ClientReply.newBuilder().setStatus(Status.OK);
    }
    if (file.getContent().getWritersList().stream()
        .anyMatch(writer -> writer.getTemporaryName().equals(location.name().encode()))) {
      Contents.removeFile(transaction, location, file);
      Contents.removeMarker(writes, location);
      return createReply(file.toByteString());
    }
    ContentChange change = ExtentPages.startChange(transaction, location, file);
    Writers.removeInlineWriters(change);
    if (change.getFile().getContent().hasStagedPublication()) {
      // The remaining work would abort the publication, so it is left for a later pass.
      return createReply(Contents.putChange(transaction, location, file, change));
    }
    change.releaseDetachedPages();
    FileContent content = change.getFile().getContent();
    ClientReply.Builder reply =
        createReply(Contents.putChange(transaction, location, file, change));
    reply
        .getContentBuilder()
        .getContentBuilder()
        .addAllDetachedPages(content.getDetachedPagesList())
        .setCompactionRequested(content.getCompactionRequested());
    return reply;
  }
}
