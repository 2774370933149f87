package io.spatefs.namenode.grant;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.PartitionCache;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.EntryRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the grantable keys whose values a set of writes changes. */
final class OutdatedKeys {
  private OutdatedKeys() {}

  /** Returns the entries, of the selected directories, in which a client can see a change. */
  static List<EntryKey> listEntries(
      WriteSet writes, PartitionCache cache, LongPredicate directoryFilter) {
    return writes.getEntries().stream()
        .filter(
            write ->
                write.reachable()
                    && directoryFilter.test(write.directory().getId())
                    && isVisibleChange(write, cache))
        .map(WriteSet.EntryWrite::getKey)
        .toList();
  }

  static List<EntryKey> listTimes(WriteSet writes) {
    return writes.getChangedDirectories().stream()
        .map(directory -> new EntryKey(directory.getId(), Name.LISTING))
        .toList();
  }

  /**
   * Returns the rows of the files whose contents {@code writes} change, in selected directories.
   */
  static Map<EntryKey, EntryRow> findChangedFiles(
      WriteSet writes, PartitionCache cache, LongPredicate directoryFilter) {
    Map<EntryKey, EntryRow> files = new HashMap<>();
    for (WriteSet.EntryWrite write : writes.getEntries()) {
      ByteString encoded =
          !write.value().isEmpty() && directoryFilter.test(write.directory().getId())
              ? findReplacedRow(write, cache)
              : null;
      if (encoded != null) {
        EntryRow row = Messages.parse(EntryRow.parser(), write.value());
        EntryRow replaced = Messages.parse(EntryRow.parser(), encoded);
        if (row.getId() == replaced.getId()
            && row.getContent().getVersion() != replaced.getContent().getVersion()) {
          files.put(write.getKey(), replaced);
        }
      }
    }
    return files;
  }

  private static @Nullable ByteString findReplacedRow(
      WriteSet.EntryWrite write, PartitionCache cache) {
    CachedDirectory directory = cache.findDirectory(write.directory().getId(), 0);
    CachedEntry replaced = directory == null ? null : directory.get(write.name());
    return replaced == null || !replaced.exists() ? null : replaced.getEncoded();
  }

  /** A mutation may rewrite the ranks and flags of ancestors, which its own mount has locked. */
  private static boolean isVisibleChange(WriteSet.EntryWrite write, PartitionCache cache) {
    ByteString replaced = findReplacedRow(write, cache);
    return replaced == null
        || write.value().isEmpty()
        || !selectVisibleFields(replaced).equals(selectVisibleFields(write.value()));
  }

  private static EntryRow selectVisibleFields(ByteString encoded) {
    EntryRow.Builder row = Messages.parse(EntryRow.parser(), encoded).toBuilder();
    if (row.hasContent()) {
      row.getContentBuilder().clearWriters();
      // An outdated key is harmless, because any pin holds the garbage of a file without one.
      if (ContentChange.hasOnlyPinKey(row.getContent())) {
        row.clearContent();
      }
    }
    return row.clearOwnerRemovable()
        .clearWatchId()
        .clearMayHaveLinks()
        .clearPlacement()
        .clearTopologicalRank()
        .clearFragmentPartitions()
        .clearFilterPartition()
        .build();
  }
}
