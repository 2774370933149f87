package io.spatefs.namenode.operation;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.AttributesOrBuilder;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentRequest;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.Table;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Changes {@link Attributes#getContent}, and stores the garbage and forwarding records of that. */
final class Contents {
  /** A writer that has not committed for this long is presumed dead. */
  private static final long WRITER_LIFETIME_MICROS = TimeUnit.DAYS.toMicros(30);

  private static final int MAX_WRITER_COUNT = 256;
  private static final int MAX_RESERVED_KEY_COUNT = 2;

  private Contents() {}

  static void validateRequest(ContentRequest request) {
    ContentWriter writer = request.getWriter();
    ClientTask.requireArgument(
        isKey(writer.getToken())
            && writer.getReservedKeysCount() <= MAX_RESERVED_KEY_COUNT
            && writer.getReservedKeysList().stream().allMatch(Contents::isKey),
        "content.writer needs a token and at most "
            + MAX_RESERVED_KEY_COUNT
            + " keys, of "
            + ExtentMap.KEY_BYTES
            + " bytes each");
    ContentEdit edit = request.getEdit();
    ClientTask.requireArgument(
        isOffset(edit.getTruncatedSize())
            && isOffset(edit.getMinSize())
            && edit.getExtentsCount() <= ExtentMap.MAX_STORED_EXTENTS
            && edit.getExtentsList().stream().allMatch(extent -> isValid(extent, edit)),
        "content.edit has an invalid size or extent, or too many extents");
  }

  /** Returns the edited file, or null if the client has to merge extents or merged stale ones. */
  static Attributes.@Nullable Builder applyEdit(
      Attributes file, ContentRequest request, Principal writer, long nowMicros) {
    Attributes.Builder edited = file.toBuilder();
    if (!request.hasEdit()) {
      return edited;
    }
    ContentEdit edit = request.getEdit();
    FileContent content = file.getContent();
    ExtentMap extentMap = new ExtentMap(content.getExtentsList());
    long size = extentMap.applyEdit(edit, file.getSize());
    ClientTask.requireArgument(isOffset(size), "size would exceed " + ExtentMap.MAX_FILE_SIZE);
    List<Extent> extents = extentMap.toList();
    if (extents.size() > ExtentMap.MAX_STORED_EXTENTS
        || (edit.hasExpectedVersion() && edit.getExpectedVersion() != content.getVersion())) {
      return null;
    }
    edited
        .getContentBuilder()
        .setVersion(content.getVersion() + 1)
        .clearExtents()
        .addAllExtents(extents);
    return AttributeRules.recordWrite(edited.setSize(size), edit, writer, nowMicros);
  }

  /** Registers {@code requested} last, and evicts the writers that have been idle the longest. */
  static void putWriter(
      OwnedPartition partition,
      Attributes.Builder file,
      ContentWriter requested,
      boolean readable,
      long nowMicros) {
    FileContent.Builder content = file.getContentBuilder();
    content.addWriters(
        ContentWriter.newBuilder()
            .setToken(requested.getToken())
            .addAllReservedKeys(requested.getReservedKeysList())
            .setReadable(readable)
            .setExpiryMicros(nowMicros + WRITER_LIFETIME_MICROS));
    Set<ByteString> keys = new LinkedHashSet<>();
    while (content.getWritersCount() > MAX_WRITER_COUNT
        || content.getWriters(0).getExpiryMicros() < nowMicros) {
      keys.addAll(content.getWriters(0).getReservedKeysList());
      content.removeWriters(0);
    }
    keys.removeAll(ExtentMap.collectKeys(content.getExtentsList()));
    appendGarbage(partition, file.getId(), keys, nowMicros);
  }

  /** Returns the reply for the writer that {@link #putWriter} has just registered. */
  static ContentReply createWriterReply(AttributesOrBuilder file, Attributes parent, Name name) {
    ContentWriter writer = file.getContent().getWritersList().getLast();
    ContentReply.Builder reply = createReply(file, writer.getReadable());
    reply.getContentBuilder().addWriters(writer.toBuilder().clearReservedKeys());
    return reply.setLocator(locateEntry(parent, name)).build();
  }

  static ContentReply.Builder createReply(AttributesOrBuilder file, boolean readable) {
    ContentReply.Builder reply = ContentReply.newBuilder().setReadable(readable);
    if (file.hasContent()) {
      reply
          .getContentBuilder()
          .setVersion(file.getContent().getVersion())
          .addAllExtents(readable ? file.getContent().getExtentsList() : List.of());
    }
    return reply;
  }

  /** Schedules the deletion of the blobs that an edit has stopped referencing. */
  static void disposeReplacedBlobs(
      OwnedPartition partition, Attributes file, AttributesOrBuilder edited, long nowMicros) {
    Set<ByteString> keys = ExtentMap.collectKeys(file.getContent().getExtentsList());
    keys.removeAll(ExtentMap.collectKeys(edited.getContent().getExtentsList()));
    appendGarbage(partition, file.getId(), keys, nowMicros);
  }

  /** Schedules the deletion of every blob of an unlinked file, published or not. */
  static void disposeBlobs(OwnedPartition partition, Attributes file, long nowMicros) {
    Set<ByteString> keys = ExtentMap.collectKeys(file.getContent().getExtentsList());
    file.getContent().getWritersList().forEach(writer -> keys.addAll(writer.getReservedKeysList()));
    appendGarbage(partition, file.getId(), keys, nowMicros);
  }

  static EntryLocator locateEntry(Attributes parent, Name name) {
    return EntryLocator.newBuilder()
        .setPartition(parent.getChildPartition())
        .setDirectoryId(parent.getId())
        .setName(name.encode())
        .build();
  }

  /**
   * Tells each writer of a renamed file where it went. The records are stored as outcomes with the
   * writer's expiry as their timestamp, so those of a dead writer expire by themselves.
   */
  static void appendForwardingRecords(
      OwnedPartition partition,
      Attributes file,
      EntryLocator source,
      EntryLocator destination,
      SpatePath destinationPath) {
    ContentReply.Builder moved =
        ContentReply.newBuilder()
            .setResult(ContentReply.Result.MOVED)
            .setLocator(destination)
            .setMovedPath(destinationPath.encode());
    for (ContentWriter writer : file.getContent().getWritersList()) {
      partition
          .getLog()
          .append(
              Mutation.newBuilder()
                  .setTable(Table.OUTCOMES)
                  .setKey(encodeForwardingKey(writer, source))
                  .setValue(ClientReply.newBuilder().setContent(moved).build().toByteString()));
    }
  }

  static ByteString encodeForwardingKey(ContentWriter writer, EntryLocator source) {
    ByteBuffer hash =
        ByteBuffer.wrap(
            Hashing.sha256()
                .newHasher()
                .putBytes(writer.getToken().toByteArray())
                .putLong(source.getDirectoryId())
                .putBytes(source.getName().toByteArray())
                .hash()
                .asBytes());
    return RecordKeys.encodeOutcomeKey(writer.getExpiryMicros(), hash.getLong(), hash.getLong());
  }

  private static void appendGarbage(
      OwnedPartition partition, long fileId, Set<ByteString> keys, long nowMicros) {
    if (!keys.isEmpty()) {
      CommitLog log = partition.getLog();
      long index = log.getHeader().getGarbageEndIndex();
      log.getHeader().setGarbageEndIndex(index + 1);
      log.append(
          RecordKeys.encodeGarbageKey(index),
          Garbage.newBuilder()
              .setTimestampMicros(nowMicros)
              .setFileId(fileId)
              .addAllBlobKeys(keys)
              .build()
              .toByteString());
    }
  }

  private static boolean isValid(Extent extent, ContentEdit edit) {
    return isKey(extent.getBlobKey())
        && isOffset(extent.getFileOffset())
        && isOffset(extent.getBlobOffset())
        && extent.getLength() > 0
        && extent.getLength() <= edit.getMinSize() - extent.getFileOffset()
        && extent.getUnknownFields().isEmpty();
  }

  private static boolean isKey(ByteString key) {
    return key.size() == ExtentMap.KEY_BYTES;
  }

  private static boolean isOffset(long offset) {
    return offset >= 0 && offset <= ExtentMap.MAX_FILE_SIZE;
  }
}
