package io.spatefs.namenode.ops.entry;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.content.StagedPublications;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.protocol.BlobKeys;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Table;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The registrations of a file's writers, and the records by which they follow its renames. */
public final class Writers {
  /** How long forwarding records are kept. A renewal extends it only when half has passed. */
  private static final long FORWARDING_MICROS = TimeUnit.DAYS.toMicros(30);

  /** These bound the size of an entry. */
  private static final int MAX_WRITER_COUNT = 1024;

  private static final int MAX_RESERVED_KEY_COUNT = 4096;

  private Writers() {}

  /** Returns the registration of a new writer. */
  public static ContentWriter createWriter(
      ContentWriter requested, boolean readable, long nowMicros) {
    return ContentWriter.newBuilder()
        .setToken(requested.getToken())
        .addAllReservedKeys(requested.getReservedKeysList())
        .setReadable(readable)
        .setExpiryMicros(nowMicros + FORWARDING_MICROS)
        .setRenewalMicros(nowMicros)
        .build();
  }

  public static void renewWriter(ContentWriter.Builder writer, long nowMicros) {
    writer
        .setRenewalMicros(nowMicros)
        .setExpiryMicros(extendExpiry(writer.getExpiryMicros(), nowMicros));
  }

  /** Uses whole steps, so that the result can be computed again if a renewal's reply is lost. */
  public static long extendExpiry(long expiryMicros, long nowMicros) {
    long stepMicros = FORWARDING_MICROS / 2;
    return expiryMicros
        + stepMicros * Math.max(0, Math.ceilDiv(nowMicros + stepMicros - expiryMicros, stepMicros));
  }

  /** Returns {@code entry} with the writers that it has after a rename. */
  public static EntryRow countMove(EntryRow entry) {
    if (entry.getContent().getWritersCount() == 0) {
      return entry;
    }
    EntryRow.Builder moved = entry.toBuilder();
    moved
        .getContentBuilder()
        .getWritersBuilderList()
        .forEach(writer -> writer.setMoveCount(writer.getMoveCount() + 1));
    return moved.build();
  }

  /** Adds {@code writer}. A file that is full refuses it retryably, and never evicts a live one. */
  public static void addWriter(FileContent.Builder content, ContentWriter writer) {
    int keyCount =
        content.getWritersList().stream().mapToInt(ContentWriter::getReservedKeysCount).sum();
    if (content.getWritersCount() >= MAX_WRITER_COUNT
        || keyCount + writer.getReservedKeysCount() > MAX_RESERVED_KEY_COUNT) {
      throw new OperationException(
          Status.OVERLOADED,
          "the file has %d writers or %d unpublished blobs, which is the limit"
              .formatted(MAX_WRITER_COUNT, MAX_RESERVED_KEY_COUNT));
    }
    content.addWriters(writer);
  }

  /** Ends the registrations that match, makes garbage of their blobs, and returns them. */
  public static List<ContentWriter> removeWriters(
      ContentChange change, Predicate<ContentWriter> filter) {
    FileContent.Builder content = change.getFile().getContentBuilder();
    List<ContentWriter> writers = content.build().getWritersList();
    content.clearWriters().addAllWriters(writers.stream().filter(filter.negate()).toList());
    List<ContentWriter> removed = writers.stream().filter(filter).toList();
    removed.forEach(
        writer -> discardWrites(change, writer.getToken(), writer.getReservedKeysList()));
    return removed;
  }

  /** Makes garbage of what the writer with {@code token} has not published. */
  public static void discardWrites(
      ContentChange change, ByteString token, Collection<ByteString> reservedKeys) {
    if (StagedPublications.isStagedBy(change.getFile().getContent(), token)) {
      change.abortStagedPublication();
    }
    // A writer can reserve the key of a published blob, and pages are too many to search for it.
    boolean paged =
        change.getFile().getContent().getExtentsList().stream().anyMatch(Extent::hasPage);
    change.discardBlobs(
        reservedKeys.stream().filter(key -> !paged || BlobKeys.isDerivedFrom(token, key)).toList());
  }

  /**
   * Leaves {@code record} for each of {@code writers} at {@code source}. It is stored as an outcome
   * with the writer's expiry as its timestamp, so it expires by itself.
   */
  public static void putForwardingRecords(
      WriteSet writes,
      List<ContentWriter> writers,
      EntryLocator source,
      ContentReply.Builder record) {
    for (ContentWriter writer : writers) {
      record.setMoveCount(writer.getMoveCount() + 1);
      ByteString value = ClientReply.newBuilder().setContent(record).build().toByteString();
      writes.writeRow(Table.OUTCOMES, encodeForwardingKey(writer, source), value);
    }
  }

  public static ByteString encodeForwardingKey(ContentWriter writer, EntryLocator source) {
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
}
