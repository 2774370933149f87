package io.spatefs.namenode.ops;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.SessionReply;
import io.spatefs.protocol.wire.SessionRow;
import java.util.List;

/**
 * Reads and writes the entries of {@link SessionKeys}, by default in the transaction's partition.
 */
final class SessionRows {
  private SessionRows() {}

  static Name encodeName(byte tag, long... numbers) {
    return new Name(SessionKeys.encodeName(tag, numbers));
  }

  static EntryRow getDirectory(int partition) {
    return EntryRow.newBuilder()
        .setId(SessionKeys.DIRECTORY_ID)
        .setChildPartition(partition)
        .build();
  }

  /** Returns the row, or an empty one if it is absent. */
  static SessionRow readRow(Transaction transaction, Name name) {
    return readRow(transaction, transaction.getPartitionIndex(), name);
  }

  private static SessionRow readRow(Transaction transaction, int partition, Name name) {
    EntryRow entry = transaction.findEntry(getDirectory(partition), name);
    return entry == null ? SessionRow.getDefaultInstance() : entry.getSessionRow();
  }

  /** Like {@link #readRow(Transaction, Name)}, in the partition that allocated {@code id}. */
  static SessionRow readRowById(Transaction transaction, byte tag, long id) {
    return readRow(
        transaction,
        SessionKeys.getIdPartition(id, transaction.getPartitionCount()),
        encodeName(tag, id));
  }

  /** Returns up to {@code limit} rows of the range from {@code start} to before {@code end}. */
  static Page readRange(Transaction transaction, Name start, Name end, int limit) {
    Page page = transaction.readPage(getDirectory(transaction.getPartitionIndex()), start, limit);
    return new Page(
        page.directoryId(),
        page.entries().stream().takeWhile(entry -> entry.getName().isBefore(end)).toList(),
        page.end().isBefore(end) ? page.end() : Name.MAX);
  }

  /**
   * Returns the page at {@code startName} of the rows from {@code firstTag} to {@code lastTag}, and
   * tells {@code reply} where the next one starts.
   */
  static List<CachedEntry> scanRows(
      Transaction transaction,
      byte firstTag,
      byte lastTag,
      ByteString startName,
      SessionReply.Builder reply) {
    Arguments.require(
        startName.isEmpty() || (startName.byteAt(0) >= firstTag && startName.byteAt(0) <= lastTag),
        "start_name is not the next_name of a reply");
    Page page =
        readRange(
            transaction,
            startName.isEmpty() ? encodeName(firstTag) : Name.decode(startName),
            encodeName((byte) (lastTag + 1)),
            Page.MAX_ENTRY_COUNT);
    reply.setHasMore(page.hasMore()).setNextName(page.end().encode());
    return page.entries();
  }

  static void putRow(Transaction transaction, Name name, SessionRow.Builder row) {
    transaction
        .getWrites()
        .putEntry(
            getDirectory(transaction.getPartitionIndex()),
            name,
            EntryRow.newBuilder().setSessionRow(row).build());
  }

  static void removeRow(Transaction transaction, Name name) {
    transaction.getWrites().removeEntry(getDirectory(transaction.getPartitionIndex()), name);
  }

  static void requirePartition(Transaction transaction, ClientRequest request) {
    Arguments.require(
        SessionKeys.selectPartition(request, transaction.getPartitionCount())
            == transaction.getPartitionIndex(),
        "partition is not that of the file or the session");
  }
}
