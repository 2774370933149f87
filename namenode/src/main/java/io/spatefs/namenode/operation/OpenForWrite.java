package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.content.ContentRequests;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentRequest;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Status;

/**
 * Checks write permission and registers a writer of an existing file, which it may truncate. With a
 * locator in place of a path, it gives the collector a file whose compaction was requested.
 */
final class OpenForWrite extends MutationTask {
  private final PageReads pageReads = new PageReads(this);
  private final ContentRequest content;
  private final ContentEdit edit;

  OpenForWrite(ClientCall call) {
    super(call);
    content = request.getContent();
    validateArgument(() -> ContentRequests.validateWriter(content.getWriter()));
    edit = parseArgument(() -> ContentRequests.completeEdit(content.getEdit()));
    requireArgument(edit.getExtentsCount() == 0, "the edit of an open cannot have extents");
    Permissions.require(principal.superuser() || !content.hasLocator());
  }

  @Override
  ByteString apply() {
    boolean located = content.hasLocator();
    Attributes parent = located ? Contents.getLocatedParent(this) : resolveParent();
    Name name = located ? Contents.decodeName(content.getLocator().getName()) : getEntryName(path);
    Attributes file = driver.reader.getExisting(this, parent, name);
    stopAtFollowedSymlink(parent, file);
    requireExpectedId(file);
    if (file.getType() == EntryType.DIRECTORY) {
      throw new OperationException(Status.IS_DIRECTORY);
    }
    requireArgument(file.getType() == EntryType.FILE, "only a regular file can be opened");
    Permissions.requireAccess(principal, file, Permissions.WRITE);
    long nowMicros = instance.clock.issueMicros();
    ContentChange change = pageReads.startChange(parent, name, file);
    requireArgument(
        !content.hasEdit() || Contents.applyEdit(change, edit, principal, nowMicros),
        "content.edit cannot be applied");
    requireArgument(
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
    ContentWriter writer =
        Writers.createWriter(
            content.getWriter(), principal.hasAccess(file, Permissions.READ), nowMicros);
    Writers.addWriter(opened, writer);
    ByteString encoded = Contents.storeChange(this, parent, name, file, change);
    contentReply =
        ContentReplies.createWriterReply(
                change.getFile(),
                writer,
                writer.getReservedKeysList(),
                Contents.locateEntry(parent, name))
            .build();
    return encoded;
  }
}
