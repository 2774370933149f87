package io.spatefs.namenode.ops.collection;

import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.Contents;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.ExtentPages;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.ops.entry.Writers;
import io.spatefs.namenode.ops.lock.LockRows;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.MaintainContentRequest;
import io.spatefs.protocol.wire.Status;
import java.util.List;

/**
 * The collector's step on a marked entry: ends the registrations of dead writers, deletes the file
 * if it was the temporary file of one, and releases some detached pages. The reply has the work
 * that is left.
 */
public final class MaintainContent extends ClientOperation {
  private final EntryLocation location;

  public MaintainContent(ClientRequest request, Principal principal) {
    super(request, principal);
    Permissions.require(principal.superuser());
    location = EntryLocation.decode(request.getLocator(), request.getPartition());
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    MaintainContentRequest limits = request.getMaintainContent();
    long nowMicros = transaction.getTimeMicros();
    long expiredMicros =
        Math.min(
            nowMicros - limits.getMinAgeMicros(),
            limits.hasMaxRenewalMicros() ? limits.getMaxRenewalMicros() : Long.MAX_VALUE);
    if (location.directory().getId() == FileLocks.LOCK_DIRECTORY_ID) {
      LockRows.maintainRow(transaction, location, nowMicros - expiredMicros);
      return ClientReply.newBuilder().setStatus(Status.OK);
    }
    WriteSet writes = transaction.getWrites();
    EntryRow file = location.findEntry(transaction);
    if (file == null || !Contents.needsMaintenance(file.getContent())) {
      Contents.removeMarker(writes, location);
      return ClientReply.newBuilder().setStatus(Status.OK);
    }
    ContentChange change = ExtentPages.startChange(transaction, location, file);
    List<ContentWriter> expired =
        Writers.removeWriters(change, writer -> writer.getRenewalMicros() <= expiredMicros);
    Writers.putForwardingRecords(
        writes,
        expired,
        location.toLocator(),
        ContentReply.newBuilder().setResult(ContentReply.Result.EXPIRED));
    if (Contents.deleteIfTemporary(transaction, location, file, expired)) {
      return createReply(file.toByteString());
    }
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
