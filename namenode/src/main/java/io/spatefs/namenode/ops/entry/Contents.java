package io.spatefs.namenode.ops.entry;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.content.ContentRequests;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Garbage;
import java.util.List;

/** Stores changes of {@link EntryRow#getContent} with their pages, garbage and markers. */
public final class Contents {
  /** Bounds the copies of the destination's path in the forwarding records of one rename. */
  private static final int MAX_FORWARDED_PATH_BYTES = 256 << 10;

  private Contents() {}

  /** Returns the edit that a superuser's {@code adopted} stands for. */
  public static ContentEdit createAdoption(FileContent adopted, long size, Principal principal) {
    Permissions.require(principal.superuser());
    return Arguments.parse(() -> ContentRequests.createAdoption(adopted, size));
  }

  /** Applies {@code edit} with its effect on times and mode. Returns false if it conflicts. */
  public static boolean applyEdit(
      ContentChange change, ContentEdit edit, Principal writer, long nowMicros) {
    EntryRow.Builder file = change.getFile();
    if (!change.applyEdit(edit)) {
      return false;
    }
    Arguments.require(
        file.getSize() <= ExtentMap.MAX_FILE_SIZE, "size would exceed " + ExtentMap.MAX_FILE_SIZE);
    if (!edit.hasExpectedVersion()) {
      AttributeRules.recordWrite(file, edit, writer, nowMicros);
    } else if (!writer.superuser()) {
      // Nothing proves that a compaction keeps the bytes, so it must not go unnoticed.
      file.setMode(AttributeRules.removeSetIdBits(file, writer))
          .setCtimeMicros(file.getCtimeMicros() + 1);
    }
    return true;
  }

  /** Buffers {@code change} of {@code previous}. Returns the encoded attributes. */
  public static ByteString putChange(
      Transaction transaction, EntryLocation location, EntryRow previous, ContentChange change) {
    WriteSet writes = transaction.getWrites();
    change
        .getPages()
        .getCreatedPages()
        .forEach(
            (key, page) -> {
              ByteString rowKey = RecordKeys.encodePageKey(key);
              ByteString row = page.toByteString();
              writes.writeRow(rowKey, row);
              transaction.getImmutableRowCache().put(rowKey, row);
            });
    addGarbage(writes, change.buildGarbage());
    EntryRow.Builder file = change.getFile();
    if (ContentChange.hasOnlyPinKey(file.getContent())) {
      file.clearContent();
    }
    if (needsMaintenance(previous.getContent()) && !needsMaintenance(file.getContent())) {
      removeMarker(writes, location);
    }
    return location.putEntry(writes, file.build());
  }

  static void addGarbage(WriteSet writes, Garbage.Builder garbage) {
    if (garbage.getBlobKeysCount()
            + garbage.getOwnedSourcesCount()
            + garbage.getPagesCount()
            + garbage.getSubtreesCount()
        > 0) {
      writes.addGarbage(garbage.build());
    }
  }

  /**
   * Lists an entry that is being written for the collector, if it has writers or unfinished work.
   * The marker has the time since which it may need attention. A stale marker is harmless.
   */
  static void putMarker(WriteSet writes, EntryLocation location, FileContent content) {
    if (needsMaintenance(content)) {
      long idleSinceMicros =
          hasUnfinishedWork(content)
              ? 0
              : content.getWritersList().stream()
                  .mapToLong(ContentWriter::getRenewalMicros)
                  .min()
                  .orElseThrow();
      putMarker(writes, location, idleSinceMicros);
    }
  }

  public static void putMarker(WriteSet writes, EntryLocation location, long idleSinceMicros) {
    writes.writeRow(
        encodeMarkerKey(location), ByteString.copyFrom(Longs.toByteArray(idleSinceMicros)));
  }

  public static void removeMarker(WriteSet writes, EntryLocation location) {
    writes.writeRow(encodeMarkerKey(location), ByteString.EMPTY);
  }

  public static boolean needsMaintenance(FileContent content) {
    return content.getWritersCount() > 0 || hasUnfinishedWork(content);
  }

  /** Tells each writer of a renamed file where it went. */
  public static void forwardWriters(
      WriteSet writes,
      EntryRow file,
      EntryLocation source,
      EntryLocator destination,
      SpatePath destinationPath) {
    if (needsMaintenance(file.getContent())) {
      removeMarker(writes, source);
      List<ContentWriter> writers = file.getContent().getWritersList();
      ContentReply.Builder record =
          ContentReply.newBuilder().setResult(ContentReply.Result.MOVED).setLocator(destination);
      ByteString movedPath = destinationPath.encode();
      if (writers.size() * movedPath.size() <= MAX_FORWARDED_PATH_BYTES) {
        record.setMovedPath(movedPath);
      }
      Writers.putForwardingRecords(writes, writers, source.toLocator(), record);
    }
  }

  /** Deletes {@code file} if it is the unfinished upload of one of {@code endedWriters}. */
  public static boolean deleteIfTemporary(
      Transaction transaction,
      EntryLocation location,
      EntryRow file,
      List<ContentWriter> endedWriters) {
    ByteString name = location.name().encode();
    if (endedWriters.stream().noneMatch(writer -> writer.getTemporaryName().equals(name))) {
      return false;
    }
    location.removeEntry(transaction.getWrites());
    Disposal.disposeEntry(transaction, file);
    removeMarker(transaction.getWrites(), location);
    return true;
  }

  private static ByteString encodeMarkerKey(EntryLocation location) {
    return RecordKeys.encodeMaintenanceKey(location.directory().getId(), location.name().bytes());
  }

  private static boolean hasUnfinishedWork(FileContent content) {
    return content.getDetachedPagesCount() > 0 || content.getCompactionRequested();
  }
}
