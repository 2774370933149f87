package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentRequest;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Table;
import java.security.MessageDigest;
import java.util.List;

/**
 * Publishes a writer's edit, and renews or ends its registration. The writer's token replaces path
 * resolution and permission checks. An entry is only ever updated, never created.
 */
final class CommitContent extends MutationTask {
  private final ContentRequest content;
  private final UncachedRead forwardingRead = new UncachedRead(this);

  CommitContent(ClientCall call) {
    super(call);
    content = request.getContent();
    Contents.validateRequest(content);
    requireArgument(
        decodePath(SpatePath.ROOT.encode().concat(content.getLocator().getName())).getDepth() == 1,
        "content.locator needs a name");
  }

  @Override
  ByteString apply() {
    Attributes parent =
        Attributes.newBuilder()
            .setId(content.getLocator().getDirectoryId())
            .setChildPartition(partitionIndex)
            .build();
    Name name = Name.decode(content.getLocator().getName());
    CachedEntry entry = driver.reader.lookUp(this, parent, name);
    Attributes file = entry.exists() ? entry.getAttributes() : Attributes.getDefaultInstance();
    List<ContentWriter> writers = file.getContent().getWritersList();
    byte[] token = content.getWriter().getToken().toByteArray();
    for (int index = 0; index < writers.size(); index++) {
      if (file.getId() == request.getExpectedId()
          && MessageDigest.isEqual(token, writers.get(index).getToken().toByteArray())) {
        return publishEdit(parent, name, file, index);
      }
    }
    contentReply = consumeForwardingRecord(parent, name);
    return ByteString.EMPTY;
  }

  @Override
  void onLocksReleased() {
    forwardingRead.reset();
  }

  private ByteString publishEdit(Attributes parent, Name name, Attributes file, int writerIndex) {
    boolean readable = file.getContent().getWriters(writerIndex).getReadable();
    long nowMicros = instance.clock.issueMicros();
    Attributes.Builder edited = Contents.applyEdit(file, content, principal, nowMicros);
    if (edited == null) {
      contentReply =
          Contents.createReply(file, readable).setResult(ContentReply.Result.CONFLICT).build();
      return file.toByteString();
    }
    driver.writer.prepare(this, parent, name);
    instance.meter.recordOperation(partitionIndex, true, path, path.getParent().getDepth());
    Contents.disposeReplacedBlobs(getPartition(), file, edited, nowMicros);
    edited.getContentBuilder().removeWriters(writerIndex);
    if (content.getClose()) {
      contentReply = Contents.createReply(edited, readable).build();
    } else {
      Contents.putWriter(getPartition(), edited, content.getWriter(), readable, nowMicros);
      contentReply = Contents.createWriterReply(edited, parent, name);
    }
    if (edited.getContent().equals(FileContent.getDefaultInstance())) {
      edited.clearContent();
    }
    return driver.writer.put(this, parent, name, edited.build());
  }

  private ContentReply consumeForwardingRecord(Attributes parent, Name name) {
    // The lock stops the file from returning and leaving again, which would replace the record.
    driver.writer.lock(this, parent, name, Lock.Mode.WRITE);
    ByteString key = Contents.encodeForwardingKey(content.getWriter(), content.getLocator());
    CommitLog log = getPartition().getLog();
    for (ByteString value :
        forwardingRead.awaitValues(log.createRead(key).setTable(Table.OUTCOMES))) {
      ContentReply forwarding = Messages.parse(ClientReply.parser(), value).getContent();
      if (forwarding.getResult() == ContentReply.Result.MOVED) {
        log.append(Mutation.newBuilder().setTable(Table.OUTCOMES).setKey(key));
        return forwarding;
      }
    }
    throw new OperationException(
        Status.NOT_FOUND,
        "the file was deleted or replaced, or this writer's registration was evicted");
  }
}
