package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.content.ContentRequests;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentRequest;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Table;
import java.security.MessageDigest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Publishes a writer's edit, and renews or ends its registration. The writer's token replaces path
 * resolution and permission checks. An entry is only ever updated, never created.
 */
final class CommitContent extends MutationTask {
  private final UncachedRead forwardingRead = new UncachedRead(this);
  private final PageReads pageReads = new PageReads(this);
  private final ContentRequest content;
  private final ContentEdit edit;
  private final Attributes parent;
  private final Name name;

  CommitContent(ClientCall call) {
    super(call);
    content = request.getContent();
    validateArgument(() -> ContentRequests.validateWriter(content.getWriter()));
    edit = parseArgument(() -> ContentRequests.completeEdit(content.getEdit()));
    parent = Contents.getLocatedParent(this);
    name = Contents.decodeName(content.getLocator().getName());
  }

  @Override
  ByteString apply() {
    CachedEntry entry = driver.reader.lookUp(this, parent, name);
    Attributes file = entry.exists() ? entry.getAttributes() : Attributes.getDefaultInstance();
    List<ContentWriter> writers = file.getContent().getWritersList();
    byte[] token = content.getWriter().getToken().toByteArray();
    for (int index = 0; index < writers.size(); index++) {
      if (file.getId() == request.getExpectedId()
          && MessageDigest.isEqual(token, writers.get(index).getToken().toByteArray())) {
        return publishEdit(file, index);
      }
    }
    contentReply = consumeForwardingRecord();
    return ByteString.EMPTY;
  }

  @Override
  void onLocksReleased() {
    forwardingRead.reset();
  }

  private ByteString publishEdit(Attributes file, int writerIndex) {
    // Waiting first saves computing a change that the next run would compute again.
    driver.writer.prepare(this, parent, name);
    ContentWriter.Builder writer = file.getContent().getWriters(writerIndex).toBuilder();
    Set<ByteString> reservedKeys = new LinkedHashSet<>(writer.getReservedKeysList());
    Set<ByteString> publishedKeys = ExtentMap.collectKeys(edit.getExtentsList());
    long nowMicros = instance.clock.issueMicros();
    ContentChange change = pageReads.startChange(parent, name, file);
    long commitNumber = content.getCommitNumber();
    if (content.hasEdit() && (commitNumber == 0 || commitNumber > writer.getCommitNumber())) {
      requireArgument(
          reservedKeys.containsAll(publishedKeys),
          "content.edit has a blob that this writer has not reserved");
      if (!Contents.applyEdit(change, edit, principal, nowMicros)) {
        return reportConflict(file, writer.getReadable());
      }
      writer.setCommitNumber(Math.max(commitNumber, writer.getCommitNumber()));
      reservedKeys.removeAll(publishedKeys);
      if (!writer.getReadable() && isWorthCompacting(change.getFile().getContent())) {
        change.getFile().getContentBuilder().setCompactionRequested(true);
      }
    }
    FileContent.Builder changed = change.getFile().getContentBuilder().removeWriters(writerIndex);
    content.getReleasedKeysList().forEach(reservedKeys::remove);
    ContentReply.Builder reply;
    if (content.getClose()) {
      change.discardBlobs(reservedKeys);
      reply = ContentReplies.createReply(change.getFile(), writer.getReadable());
    } else {
      List<ByteString> addedKeys = content.getWriter().getReservedKeysList();
      reservedKeys.addAll(addedKeys);
      Writers.renewWriter(writer.clearReservedKeys().addAllReservedKeys(reservedKeys), nowMicros);
      Writers.addWriter(changed, writer.build());
      reply =
          ContentReplies.createWriterReply(
              change.getFile(), writer.build(), addedKeys, Contents.locateEntry(parent, name));
    }
    ByteString encoded = Contents.storeChange(this, parent, name, file, change);
    instance.meter.recordOperation(partitionIndex, true, path, path.getParent().getDepth());
    publishedKeys.stream().findFirst().ifPresent(reply::setPublishedKey);
    contentReply = reply.build();
    return encoded;
  }

  /** A writer that cannot read cannot rewrite a blob of format 1, so the collector is asked to. */
  private ByteString reportConflict(Attributes file, boolean readable) {
    if (!readable) {
      ContentChange marking = pageReads.startChange(parent, name, file);
      marking.getFile().getContentBuilder().setCompactionRequested(true);
      Contents.storeChange(this, parent, name, file, marking);
    }
    contentReply =
        ContentReplies.createReply(file, readable).setResult(ContentReply.Result.CONFLICT).build();
    return file.toByteString();
  }

  private static boolean isWorthCompacting(FileContent content) {
    List<Extent> root = content.getExtentsList();
    return root.stream().anyMatch(Extent::hasPage)
        || ExtentMap.isMostlyUnused(content.getUnusedBytes(), ExtentMap.countDataBytes(root));
  }

  private ContentReply consumeForwardingRecord() {
    // The lock stops the file from returning and leaving again, which would replace the record.
    driver.writer.lock(this, parent, name, Lock.Mode.WRITE);
    ByteString key = Writers.encodeForwardingKey(content.getWriter(), content.getLocator());
    CommitLog log = getPartition().getLog();
    for (ByteString value :
        forwardingRead.awaitValues(log.createRead(key).setTable(Table.OUTCOMES))) {
      ContentReply forwarding = Messages.parse(ClientReply.parser(), value).getContent();
      if (forwarding.getResult() == ContentReply.Result.MOVED) {
        log.append(Mutation.newBuilder().setTable(Table.OUTCOMES).setKey(key));
        return forwarding;
      }
      if (forwarding.getResult() == ContentReply.Result.EXPIRED) {
        throw new OperationException(
            Status.ID_MISMATCH,
            "this writer was silent for longer than content.lease.timeout, and has expired");
      }
    }
    throw new OperationException(
        Status.NOT_FOUND, "the file was deleted or replaced, or this writer has closed it");
  }
}
