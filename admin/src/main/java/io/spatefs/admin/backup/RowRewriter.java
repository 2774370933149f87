package io.spatefs.admin.backup;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spatefs.admin.storage.Intents;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.Intent;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Table;
import io.spatefs.protocol.wire.TrashRow;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Detaches a backup's rows from the original cluster, which went on after the cut.
 *
 * <p>A writer may since have published the blobs that it had reserved, so they are not the restored
 * cluster's to reclaim. It may also still run, and must not publish blobs that were never restored.
 * Its registration stays under an unknown token, and expires as that of a dead writer does.
 */
record RowRewriter(
    Function<EntryRow, FileContent> contentConverter, UnaryOperator<ByteString> tokenConverter) {
  /** Makes a row of the backup equal to its restored form, whichever sources were replaced. */
  static final RowRewriter NORMALIZER =
      new RowRewriter(
          file -> file.getContent().toBuilder().clearExtents().clearReferenceCounts().build(),
          _ -> ByteString.EMPTY);

  RowRewriter(Function<EntryRow, FileContent> contentConverter) {
    this(contentConverter, RowRewriter::hashToken);
  }

  /** A malformed row stays as it is, for fsck to report. */
  ByteString rewriteValue(Mutation row) {
    try {
      return row.getTable() == Table.NAMESPACE
          ? rewriteValue(row.getKey().byteAt(0), row.getValue())
          : row.getValue();
    } catch (InvalidProtocolBufferException _) {
      return row.getValue();
    }
  }

  private ByteString rewriteValue(byte tag, ByteString value)
      throws InvalidProtocolBufferException {
    return switch (tag) {
      case RecordKeys.ENTRY_TAG -> {
        EntryRow entry = EntryRow.parseFrom(value);
        yield entry.hasContent() ? rewriteEntry(entry).toByteString() : value;
      }
      case RecordKeys.TRASH_ROW_TAG -> {
        TrashRow row = TrashRow.parseFrom(value);
        yield row.toBuilder().setEntry(rewriteEntry(row.getEntry())).build().toByteString();
      }
      case RecordKeys.PENDING_TAG -> {
        PendingRecord record = PendingRecord.parseFrom(value);
        yield record.hasIntent()
            ? record.toBuilder().setIntent(rewriteIntent(record.getIntent())).build().toByteString()
            : value;
      }
      case RecordKeys.PAGE_TAG -> {
        ExtentPage page = ExtentPage.parseFrom(value);
        yield page.toBuilder()
            .clearExtents()
            .addAllExtents(disownSources(page.getExtentsList()))
            .build()
            .toByteString();
      }
      case RecordKeys.GARBAGE_TAG ->
          Garbage.parseFrom(value).toBuilder().clearOwnedSources().build().toByteString();
      default -> value;
    };
  }

  private Intent rewriteIntent(Intent intent) {
    return Intents.mapRows(
        intent,
        (key, value) -> rewriteValue(Mutation.newBuilder().setKey(key).setValue(value).build()));
  }

  private EntryRow rewriteEntry(EntryRow entry) {
    if (!entry.hasContent()) {
      return entry;
    }
    FileContent content = contentConverter.apply(entry);
    FileContent.Builder rewritten =
        content.toBuilder()
            .clearExtents()
            .addAllExtents(disownSources(content.getExtentsList()))
            .clearWriters()
            .addAllWriters(content.getWritersList().stream().map(this::revokeWriter).toList());
    if (content.hasStagedPublication()) {
      // The fork references blobs and pages that are not restored, so it must end with its writer.
      rewritten
          .getStagedPublicationBuilder()
          .setWriterToken(tokenConverter.apply(content.getStagedPublication().getWriterToken()));
    }
    return entry.toBuilder().setContent(rewritten).build();
  }

  /** The original cluster may still use the sources. */
  private static List<Extent> disownSources(List<Extent> extents) {
    return extents.stream()
        .map(
            extent ->
                extent.hasSource()
                    ? extent.toBuilder()
                        .setSource(extent.getSource().toBuilder().clearOwned())
                        .build()
                    : extent)
        .toList();
  }

  private ContentWriter revokeWriter(ContentWriter writer) {
    return writer.toBuilder()
        .clearReservedKeys()
        .setToken(tokenConverter.apply(writer.getToken()))
        .build();
  }

  private static ByteString hashToken(ByteString token) {
    byte[] hash = Hashing.sha256().hashBytes(token.asReadOnlyByteBuffer()).asBytes();
    return ByteString.copyFrom(hash, 0, ExtentMap.KEY_BYTES);
  }
}
