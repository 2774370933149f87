package io.spatefs.namenode.ops;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryPath;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.SessionRow;
import io.spatefs.protocol.wire.Step;
import io.spatefs.protocol.wire.WriterGroup;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of writers, and the records by which they find a file that has moved (H2). A file's
 * entry only counts its writers, by the partition of their rows.
 */
final class Writers {
  /** Bounds the size of a row. */
  private static final int MAX_RESERVED_KEY_COUNT = 4096;

  private Writers() {}

  /** Stores a new writer of {@code file}, which is at {@code location}. Returns the reply to it. */
  static ContentReply.Builder addWriter(
      Transaction transaction,
      EntryRow.Builder file,
      EntryLocation location,
      ContentWriter requested,
      boolean readable) {
    ContentWriter writer =
        ContentWriter.newBuilder()
            .setToken(requested.getToken())
            .addAllReservedKeys(requested.getReservedKeysList())
            .setSessionId(requested.getSessionId())
            .setReadable(readable)
            .setFileId(file.getId())
            .setLocator(location.toLocator())
            .build();
    putWriter(transaction, writer);
    changeWriterCount(file.getContentBuilder(), transaction.getPartitionIndex(), 1);
    return ContentReplies.createWriterReply(
        file, writer, writer.getReservedKeysList(), transaction.getPartitionIndex());
  }

  /** Adds {@code delta} to the writers in {@code partition}, and returns their group afterwards. */
  static WriterGroup changeWriterCount(FileContent.Builder content, int partition, int delta) {
    WriterGroup.Builder group = WriterGroup.newBuilder().setPartition(partition);
    int index =
        Iterables.indexOf(
            content.getWriterGroupsList(), other -> other.getPartition() == partition);
    if (index >= 0) {
      group.mergeFrom(content.getWriterGroups(index));
      content.removeWriterGroups(index);
    }
    if (group.setWriterCount(group.getWriterCount() + delta).getWriterCount() > 0) {
      content.addWriterGroups(group);
    }
    return group.build();
  }

  static @Nullable ContentWriter findWriter(Transaction transaction, ByteString token) {
    SessionRow row = SessionRows.readRow(transaction, encodeWriterName(token));
    return row.hasWriter() ? row.getWriter() : null;
  }

  static void putWriter(Transaction transaction, ContentWriter writer) {
    Arguments.require(
        writer.getReservedKeysCount() <= MAX_RESERVED_KEY_COUNT,
        "the writer has " + MAX_RESERVED_KEY_COUNT + " unpublished blobs, which is the limit");
    SessionRows.putRow(
        transaction,
        encodeWriterName(writer.getToken()),
        SessionRow.newBuilder().setWriter(writer));
  }

  static void removeWriter(Transaction transaction, ByteString token) {
    SessionRows.removeRow(transaction, encodeWriterName(token));
  }

  /** Returns where the file of {@code writer} is, or was when it was deleted. */
  static EntryLocation locateFile(Transaction transaction, ContentWriter writer) {
    EntryLocation opened = decodeLocation(writer.getLocator());
    if (opened.isLocal(transaction) && isFile(opened.findEntry(transaction), writer.getFileId())) {
      return opened;
    }
    List<EntryLocator> destination =
        readDestination(transaction, writer.getFileId()).getLocatorsList();
    return destination.isEmpty() ? opened : decodeLocation(destination.getLast());
  }

  /** Returns whether {@code entry} has the attributes of the file {@code fileId}. */
  static boolean isFile(@Nullable EntryRow entry, long fileId) {
    return entry != null && entry.getId() == fileId && !HardLinks.isLink(entry);
  }

  /** Returns the destination of the last move of a file, which is empty if none is recorded. */
  static EntryPath readDestination(Transaction transaction, long fileId) {
    return SessionRows.readRow(transaction, encodeForwardingName(fileId))
        .getForwarding()
        .getDestination();
  }

  /** Returns {@code entry} as it must be stored by a move that calls {@link #forwardWriters}. */
  static EntryRow.Builder markForwarded(EntryRow.Builder entry) {
    if (entry.hasContent()) {
      entry
          .getContentBuilder()
          .getWriterGroupsBuilderList()
          .forEach(group -> group.setForwarded(true));
    }
    return entry;
  }

  /** Stores one forwarding record in each partition that has writers of {@code file}. */
  static void forwardWriters(
      Transaction transaction, EntryRow file, Supplier<EntryPath.Builder> destination) {
    for (WriterGroup group : file.getContent().getWriterGroupsList()) {
      Step.Builder step =
          Steps.createStep(
              new EntryLocation(
                  SessionRows.getDirectory(group.getPartition()),
                  encodeForwardingName(file.getId())));
      step.getPutSessionRowBuilder().getForwardingBuilder().setDestination(destination.get());
      Steps.runStep(transaction, step.build());
    }
  }

  static void removeForwardingRecord(Transaction transaction, long fileId) {
    SessionRows.removeRow(transaction, encodeForwardingName(fileId));
  }

  /** Ends the writers that formats 1 and 2 stored in the entry, whose clients cannot connect. */
  static void removeInlineWriters(ContentChange change) {
    for (ContentWriter writer : change.getFile().getContent().getWritersList()) {
      change.abortStagedPublication(writer.getToken());
      change.discardBlobs(writer.getReservedKeysList());
      change.getFile().getContentBuilder().clearWriters();
    }
  }

  private static EntryLocation decodeLocation(EntryLocator locator) {
    return EntryLocation.decode(locator, locator.getPartition());
  }

  private static Name encodeWriterName(ByteString token) {
    return Name.decode(SessionRows.encodeName(SessionKeys.WRITER_TAG).encode().concat(token));
  }

  private static Name encodeForwardingName(long fileId) {
    return SessionRows.encodeName(SessionKeys.FORWARDING_TAG, fileId);
  }
}
