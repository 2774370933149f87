package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ContentRequest;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;

/** Checks write permission and registers a writer of an existing file, which it may truncate. */
final class OpenForWrite extends MutationTask {
  OpenForWrite(ClientCall call) {
    super(call);
    Contents.validateRequest(request.getContent());
  }

  @Override
  ByteString apply() {
    Attributes parent = resolveParent();
    Name name = getEntryName(path);
    Attributes file = driver.reader.getExisting(this, parent, name);
    stopAtFollowedSymlink(file);
    requireExpectedId(file);
    if (file.getType() == EntryType.DIRECTORY) {
      throw new OperationException(Status.IS_DIRECTORY);
    }
    requireArgument(file.getType() == EntryType.FILE, "only a regular file can be opened");
    Permissions.requireAccess(principal, file, Permissions.WRITE);
    ContentRequest content = request.getContent();
    long nowMicros = instance.clock.issueMicros();
    Attributes.Builder opened = Contents.applyEdit(file, content, principal, nowMicros);
    if (opened == null) {
      throw new OperationException(Status.INVALID_ARGUMENT, "content.edit cannot be applied");
    }
    requireArgument(
        file.hasContent() || opened.getSize() == 0,
        "the file has a size but no contents, so it can only be truncated to 0");
    driver.writer.prepare(this, parent, name);
    Contents.disposeReplacedBlobs(getPartition(), file, opened, nowMicros);
    boolean readable = principal.hasAccess(file, Permissions.READ);
    Contents.putWriter(getPartition(), opened, content.getWriter(), readable, nowMicros);
    contentReply = Contents.createWriterReply(opened, parent, name);
    return driver.writer.put(this, parent, name, opened.build());
  }
}
