package io.spatefs.namenode.ops.file;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.content.ContentRequests;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.Contents;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.ExtentPages;
import io.spatefs.namenode.ops.entry.LocatedFile;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.ops.entry.Writers;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.OpenForWriteRequest;
import io.spatefs.protocol.wire.Status;

/**
 * Checks write permission and registers a writer of an existing file, which it may truncate. With a
 * locator in place of a path, it gives the collector a file whose compaction was requested.
 */
public final class OpenForWrite extends ClientOperation {
  private final OpenForWriteRequest content;
  private final ContentEdit edit;

  public OpenForWrite(ClientRequest request, Principal principal) {
    super(request, principal);
    content = request.getOpenForWrite();
    Arguments.validate(() -> ContentRequests.validateWriter(content.getWriter()));
    edit = Arguments.parse(() -> ContentRequests.completeEdit(content.getEdit()));
    Arguments.require(edit.getExtentsCount() == 0, "the edit of an open cannot have extents");
    Permissions.require(principal.superuser() || !request.hasLocator());
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    boolean located = request.hasLocator();
    LocatedFile found = located ? readLocatedFile(transaction) : resolveFile(transaction);
    EntryLocation location = found.location();
    EntryRow file = found.attributes();
    stopAtFollowedSymlink(found.parent(), file);
    requireExpectedId(file);
    if (file.getType() == EntryType.DIRECTORY) {
      throw new OperationException(Status.IS_DIRECTORY);
    }
    Arguments.require(file.getType() == EntryType.FILE, "only a regular file can be opened");
    if (!isReopening()) {
      Permissions.requireAccess(principal, file, Permissions.WRITE);
    }
    long nowMicros = transaction.getTimeMicros();
    ContentChange change = ExtentPages.startChange(transaction, location, file);
    Arguments.require(
        !content.hasEdit() || Contents.applyEdit(change, edit, principal, nowMicros),
        "content.edit cannot be applied");
    Arguments.require(
        file.hasContent() || change.getFile().getSize() == 0,
        "the file has a size but no contents, so it can only be truncated to 0");
    // Frees the slots of dead writers even where no collector runs.
    Writers.removeWriters(change, writer -> writer.getExpiryMicros() < nowMicros);
    FileContent.Builder opened = change.getFile().getContentBuilder();
    if (located) {
      opened.clearCompactionRequested();
    }
    // A file with a second writer is no longer the first one's to delete.
    opened.getWritersBuilderList().forEach(ContentWriter.Builder::clearTemporaryName);
    ContentWriter writer = Writers.createWriter(content.getWriter(), isReadable(file), nowMicros);
    Writers.addWriter(opened, writer);
    ByteString encoded = Contents.putChange(transaction, location, file, change);
    return createReply(encoded)
        .setContent(
            ContentReplies.createWriterReply(
                change.getFile(), writer, writer.getReservedKeysList(), location.toLocator()));
  }

  /** The frontend has verified the handles. */
  private boolean isReopening() {
    return content.getReopen()
        && request.getHandlesList().stream()
            .anyMatch(handle -> handle.getWritable() && handle.getId() == request.getExpectedId());
  }

  private LocatedFile readLocatedFile(Transaction transaction) {
    EntryLocation location = EntryLocation.decode(request.getLocator(), request.getPartition());
    EntryRow entry = location.getEntry(transaction);
    if (HardLinks.isLink(entry)) {
      throw new OperationException(Status.NOT_FOUND, "the file has moved to an inode");
    }
    return new LocatedFile(location.directory(), location, entry);
  }
}
