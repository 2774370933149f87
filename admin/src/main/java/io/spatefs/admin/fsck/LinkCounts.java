package io.spatefs.admin.fsck;

import io.spatefs.admin.storage.ImportedIds;
import io.spatefs.admin.task.Problems;
import io.spatefs.protocol.wire.ImportPlan;
import io.spatefs.protocol.wire.LinkBalance;
import io.spatefs.protocol.wire.ProblemKind;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Compares the link count of each inode with the number of links to it. Thread-safe. */
public final class LinkCounts {
  /** By the inode's partition and the file id, the count less the links. Zeros are removed. */
  private final Map<Integer, Long2IntOpenHashMap> differences = new TreeMap<>();

  public synchronized void addBalances(List<LinkBalance> balances) {
    for (LinkBalance balance : balances) {
      Long2IntOpenHashMap files =
          differences.computeIfAbsent(balance.getInodePartition(), _ -> new Long2IntOpenHashMap(0));
      if (files.addTo(balance.getFileId(), balance.getDifference()) == -balance.getDifference()) {
        files.remove(balance.getFileId());
      }
    }
  }

  /** Returns the nonzero differences. An unfinished import loads inodes and links in any order. */
  public synchronized List<LinkBalance> listMismatches(List<ImportPlan> unpublishedImports) {
    List<LinkBalance> mismatches = new ArrayList<>();
    differences.forEach(
        (partition, files) -> {
          for (Long2IntMap.Entry file : files.long2IntEntrySet()) {
            long id = file.getLongKey();
            if (unpublishedImports.stream().noneMatch(plan -> ImportedIds.contains(plan, id))) {
              mismatches.add(
                  LinkBalance.newBuilder()
                      .setFileId(id)
                      .setInodePartition(partition)
                      .setDifference(file.getIntValue())
                      .build());
            }
          }
        });
    return mismatches;
  }

  void reportMismatches(List<ImportPlan> unpublishedImports, Problems problems) {
    for (LinkBalance file : listMismatches(unpublishedImports)) {
      problems.addProblem(
          ProblemKind.WRONG_LINK_COUNT,
          () ->
              "the link count of file %d in partition %d, 0 without an inode, differs by %+d from its links"
                  .formatted(file.getFileId(), file.getInodePartition(), file.getDifference()));
    }
  }
}
