package io.spatefs.namenode.ops.subtree;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.ops.entry.Inodes;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import io.spatefs.store.ScanPages;
import java.util.List;

/**
 * Summarizes one range of a directory for an operation that may remove it. The first page comes
 * from the cache. Later ranges are scanned by the store, which omits most files and evicts nothing
 * here.
 */
public record InspectDirectory(PartitionRequest request)
    implements Operation<PartitionReply.Builder> {
  /** Part of the encoded attributes of every directory, and by chance of a few files. */
  private static final ByteString DIRECTORY_PATTERN =
      EntryRow.newBuilder().setType(EntryType.DIRECTORY).build().toByteString();

  /** Occupies one of the store's read threads for about 20 ms. */
  private static final int MAX_SKIPPED_COUNT = 64_000;

  @Override
  public PartitionReply.Builder run(Transaction transaction) {
    Name start = Name.decode(request.getName());
    PartitionReply.Builder summary =
        start.equals(Name.MIN)
            ? summarizePage(
                transaction,
                transaction
                    .getDirectoryReads()
                    .readPage(request.getDirectory(), start, request.getLimit()),
                request.getRequiredOwner())
            : scanStore(transaction, start);
    if (request.getFencedEpoch() != transaction.getEpoch()) {
      // The answer may let the caller remove the directory (L7).
      transaction.requireLatestEpoch();
    }
    return summary.setEpoch(transaction.getEpoch());
  }

  private PartitionReply.Builder scanStore(Transaction transaction, Name start) {
    ReadResult rows =
        transaction
            .getStoreReads()
            .scanEntries(
                request.getDirectory(),
                start,
                ScanPages.limitScan(Read.newBuilder(), request.getLimit())
                    .setValuePattern(DIRECTORY_PATTERN)
                    // Under the sticky bit the owner of every file matters.
                    .setMaxSkippedCount(
                        request.getRequiredOwner().isEmpty() ? MAX_SKIPPED_COUNT : 0));
    List<Name> names =
        Lists.transform(rows.getKeysList(), key -> new Name(RecordKeys.decodeName(key)));
    Name end =
        ScanPages.hasMore(rows, request.getLimit()) ? names.getLast().getSuccessor() : Name.MAX;
    Page page =
        new Page(
            request.getDirectory().getId(),
            Streams.zip(names.stream(), rows.getValuesList().stream(), CachedEntry::createDurable)
                .toList(),
            end);
    // The proof of an obstacle reads the same range as one page.
    return summarizePage(
        transaction, page.limitBytes(CachedEntry::getByteCount), request.getRequiredOwner());
  }

  static PartitionReply.Builder summarizePage(
      Transaction transaction, Page page, String requiredOwner) {
    PartitionReply.Builder summary =
        PartitionReply.newBuilder()
            .setStatus(Status.OK)
            .setEndName(page.end().encode())
            .setEntryCount(page.entries().size());
    ListingPage.Builder subdirectories = summary.getPageBuilder().setHasMore(page.hasMore());
    for (CachedEntry entry : page.entries()) {
      if (EntryRows.isDirectory(entry.getEncoded())) {
        subdirectories.addNames(entry.getName().encode()).addAttributes(entry.getEncoded());
      }
    }
    if (!requiredOwner.isEmpty()) {
      transaction.forEachInParallel(
          page.entries(),
          entry -> checkOwner(transaction, entry.getAttributes(), requiredOwner, summary));
    }
    return summary;
  }

  private static void checkOwner(
      Transaction transaction,
      EntryRow entry,
      String requiredOwner,
      PartitionReply.Builder summary) {
    EntryRow file =
        HardLinks.isLink(entry) ? Inodes.locateInode(entry).findEntry(transaction) : entry;
    if (file == null) {
      // The link was removed after the store had scanned it.
      return;
    }
    if (!file.getOwner().equals(requiredOwner)) {
      summary.setHasForeignEntry(true);
    } else if (HardLinks.isLink(entry)) {
      summary.addOwnedLinks(entry);
    }
  }
}
