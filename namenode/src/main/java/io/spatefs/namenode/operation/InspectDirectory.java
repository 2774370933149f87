package io.spatefs.namenode.operation;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.ReadResult;
import java.util.List;

/**
 * Summarizes one range of a directory for a task that may remove it. The first page comes from the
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
    CommitLog log = getPartition().getLog();
    if (request.getFencedEpoch() != log.getEpoch()) {
      // The answer may let the caller remove the directory (L7).
      requireDurable(log.appendFence());
    }
    return summary.setEpoch(log.getEpoch());
  }

  private PartitionReply.Builder inspectRange() {
    Name start = getKey().name();
    if (!start.equals(Name.MIN)) {
      return scanStore(request.getDirectory(), start);
    }
    Page page = driver.reader.readPage(this, request.getDirectory(), start, request.getLimit());
    return summarizePage(page, request.getRequiredOwner());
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
        Lists.transform(rows.getKeysList(), key -> new Name(RecordKeys.decodeName(key))),
        rows.getValuesList(),
        request.getRequiredOwner(),
        rows.getKeysCount() < request.getLimit()
            ? Name.MAX
            : new Name(RecordKeys.decodeName(rows.getKeysList().getLast())).getSuccessor());
  }

  static PartitionReply.Builder summarizePage(Page page, String requiredOwner) {
    return summarizeEntries(
        Lists.transform(page.entries(), CachedEntry::getName),
        Lists.transform(page.entries(), CachedEntry::getEncoded),
        requiredOwner,
        page.end());
  }

  private static PartitionReply.Builder summarizeEntries(
      List<Name> names, List<ByteString> entries, String requiredOwner, Name end) {
    PartitionReply.Builder summary =
        PartitionReply.newBuilder().setEndName(end.encode()).setEntryCount(entries.size());
    ListingPage.Builder subdirectories = summary.getPageBuilder().setHasMore(!end.equals(Name.MAX));
    for (int index = 0; index < entries.size(); index++) {
      Attributes attributes = Messages.parse(Attributes.parser(), entries.get(index));
      if (!requiredOwner.isEmpty() && !requiredOwner.equals(attributes.getOwner())) {
        summary.setHasForeignEntry(true);
      }
      if (attributes.getType() == EntryType.DIRECTORY) {
        subdirectories.addNames(names.get(index).encode()).addAttributes(entries.get(index));
      }
    }
    return summary;
  }
}
