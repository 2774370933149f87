package io.spatefs.admin.fsck;

import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.KeyRange;
import io.spatefs.admin.storage.NamespaceRows;
import io.spatefs.admin.task.Problems;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ProblemKind;
import io.spatefs.protocol.wire.Reclamation;
import io.spatefs.protocol.wire.ScanSummary;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Collects the split directories of a scan, and checks their filters (F1). Thread-safe. */
final class SplitDirectories {
  private final Map<Long, EntryRow> directories = new ConcurrentHashMap<>();
  private final Set<FragmentKey> reclaimedFragments = ConcurrentHashMap.newKeySet();
  private final Map<FragmentKey, ByteString> filters = new ConcurrentHashMap<>();

  private record FragmentKey(long directoryId, int partition) {}

  void addSummary(ScanSummary summary) {
    summary
        .getSplitDirectoriesList()
        .forEach(directory -> directories.put(directory.getId(), directory));
    for (Reclamation record : summary.getFragmentReclamationsList()) {
      reclaimedFragments.add(new FragmentKey(record.getDirectoryId(), record.getChildPartition()));
    }
    summary
        .getBaseFiltersMap()
        .forEach((id, filter) -> filters.put(new FragmentKey(id, summary.getPartition()), filter));
  }

  @Nullable EntryRow findDirectory(long id) {
    return directories.get(id);
  }

  boolean isBeingReclaimed(long directoryId, int partition) {
    return reclaimedFragments.contains(new FragmentKey(directoryId, partition));
  }

  void checkFilters(Problems problems) {
    for (EntryRow directory : directories.values()) {
      if (findFilter(directory) == null) {
        problems.addProblem(
            ProblemKind.MALFORMED_ROW,
            () ->
                "split directory %d has no filter in partition %d"
                    .formatted(directory.getId(), directory.getFilterPartition()));
      }
    }
  }

  /** Reads the fragments again, and reports the names that a lookup would seek in another one. */
  void checkNames(NamespaceRows rows, int threadCount, Problems problems) {
    for (EntryRow stored : directories.values()) {
      ByteString filter = findFilter(stored);
      if (filter != null) {
        EntryRow directory = stored.toBuilder().setBaseFilter(filter).build();
        TaskForker.runRange(
            threadCount,
            0,
            directory.getFragmentPartitionsCount(),
            index ->
                checkFragment(rows, directory, directory.getFragmentPartitions(index), problems));
      }
    }
  }

  private static void checkFragment(
      NamespaceRows rows, EntryRow directory, int partition, Problems problems) {
    long id = directory.getId();
    rows.scanRows(
        partition,
        new KeyRange(
            RecordKeys.encodeEntryKey(id, new byte[0]),
            RecordKeys.encodeEntryKey(id + 1, new byte[0])),
        (key, _) -> {
          int expectedPartition = Fragments.selectPartition(directory, RecordKeys.decodeName(key));
          if (expectedPartition != partition) {
            problems.addProblem(
                ProblemKind.WRONG_PARTITION,
                () ->
                    "partition %d has a name of split directory %d that belongs in partition %d"
                        .formatted(partition, id, expectedPartition));
          }
        });
  }

  private @Nullable ByteString findFilter(EntryRow directory) {
    return filters.get(new FragmentKey(directory.getId(), directory.getFilterPartition()));
  }
}
