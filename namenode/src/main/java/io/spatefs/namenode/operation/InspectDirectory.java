package io.spatefs.namenode.operation;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.ReadResult;
import java.util.List;

/**
 * Summarizes one range of a directory for a {@link DirectoryCheck}. The first page comes from the
 * cache. Later ranges are scanned by the store, which omits most files and evicts nothing here.
 */
final class InspectDirectory extends PeerTask {
  /** Part of the encoded attributes of every directory, and by chance of a few files. */
  private static final ByteString DIRECTORY_PATTERN =
      Attributes.newBuilder().setType(EntryType.DIRECTORY).build().toByteString();

  /** Occupies one of the store's read threads for about 20 ms. */
  private static final int MAX_SKIPPED_COUNT = 64_000;

  private final UncachedRead scan = new UncachedRead(this);

  InspectDirectory(Call call) {
    super(call);
  }

  @Override
  PartitionReply.Builder execute() {
    PartitionReply.Builder summary = inspectRange();
    // The answer may let the caller remove the directory (L7).
    requireDurable(getPartition().getLog().appendFence());
    return summary;
  }

  private PartitionReply.Builder inspectRange() {
    Name start = getKey().name();
    if (!start.equals(Name.MIN)) {
      return scanStore(request.getDirectory(), start);
    }
    Page page = driver.reader.readPage(this, request.getDirectory(), start, request.getLimit());
    return summarizeEntries(Lists.transform(page.entries(), CachedEntry::getEncoded), page.end());
  }

  private PartitionReply.Builder scanStore(Attributes directory, Name start) {
    driver.reader.requireListable(this, directory, driver.reader.open(directory), start, Name.MAX);
    ReadResult rows =
        scan.awaitRows(
            getPartition()
                .getLog()
                .createRead(RecordKeys.encodeEntryKey(directory.getId(), start.bytes()))
                .setEndKey(RecordKeys.encodeEntryKey(directory.getId(), Name.MAX.bytes()))
                .setLimit(request.getLimit())
                .setValuePattern(DIRECTORY_PATTERN)
                // Under the sticky bit the owner of every file matters.
                .setMaxSkippedCount(request.getRequiredOwner().isEmpty() ? MAX_SKIPPED_COUNT : 0));
    return summarizeEntries(
        rows.getValuesList(),
        rows.getKeysCount() < request.getLimit()
            ? Name.MAX
            : new Name(RecordKeys.decodeName(rows.getKeysList().getLast())).getSuccessor());
  }

  private PartitionReply.Builder summarizeEntries(List<ByteString> entries, Name end) {
    var subdirectories = ListingPage.newBuilder().setHasMore(!end.equals(Name.MAX));
    for (ByteString encoded : entries) {
      Attributes attributes = Messages.parse(Attributes.parser(), encoded);
      Permissions.requireOwner(request.getRequiredOwner(), attributes);
      if (attributes.getType() == EntryType.DIRECTORY) {
        subdirectories.addAttributes(encoded);
      }
    }
    return PartitionReply.newBuilder()
        .setPage(subdirectories)
        .setEndName(end.encode())
        .setEntryCount(entries.size());
  }
}
