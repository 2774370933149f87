package io.spatefs.namenode.ops;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.DirectorySummary;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.UsageScan;
import io.spatefs.protocol.wire.UsageTotals;
import java.util.ArrayList;
import java.util.List;

/** Sums a range of a directory for {@link SumUsage}. It reads the store, and so evicts no entry. */
record ScanUsage(PartitionRequest request) implements Operation<PartitionReply.Builder> {
  @Override
  public PartitionReply.Builder run(Transaction transaction) {
    UsageScan scan = request.getScanUsage();
    ReadResult rows =
        transaction.scanEntries(
            request.getDirectory(),
            Name.decode(request.getName()),
            Name.decode(scan.getEndName()),
            Read.newBuilder().setLimit(scan.getLimit()).setMaxBytes(Page.LARGE_PAGE_BYTES));
    DirectorySummary.Builder summary = DirectorySummary.newBuilder().setEndName(scan.getEndName());
    if (rows.getKeysCount() == scan.getLimit() || rows.getTruncated()) {
      summary.setEndName(decodeName(rows.getKeysList().getLast()).getSuccessor().encode());
    }
    UsageTotals.Builder totals = UsageTotals.newBuilder();
    List<EntryRow> links = new ArrayList<>();
    for (int index = 0; index < rows.getKeysCount(); index++) {
      EntryRow entry = Messages.parse(EntryRow.parser(), rows.getValues(index));
      if (HardLinks.isLink(entry)) {
        links.add(entry);
        continue;
      }
      totals
          .setEntryCount(totals.getEntryCount() + 1)
          .setByteCount(totals.getByteCount() + entry.getSize());
      if (entry.getType() == EntryType.DIRECTORY) {
        summary
            .getSubdirectoriesBuilder()
            .addNames(decodeName(rows.getKeys(index)).encode())
            .addAttributes(rows.getValues(index));
      }
    }
    if (!scan.getChildrenCounted()) {
      transaction.forEachInParallel(
          links,
          link -> {
            // The file may have been deleted since the scan.
            EntryRow inode = Inodes.locateInode(link).findEntry(transaction);
            if (inode != null) {
              totals.putLinkedFileSizes(inode.getId(), inode.getSize());
            }
          });
      summary.setTotals(totals);
    }
    return PartitionReply.newBuilder().setStatus(Status.OK).setSummary(summary);
  }

  private static Name decodeName(ByteString key) {
    return new Name(RecordKeys.decodeName(key));
  }
}
