package io.spatefs.admin.backup;

import io.spatefs.admin.storage.CutRows;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.store.RestoreMarker;
import io.spatefs.store.StoreCut;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a store from another. The id counters also show some rollbacks, which matters only after a
 * generation without a cut marker.
 *
 * @param clusterId empty until the first collector has run. A salvage appends a suffix
 * @param idCounts by partition. They never decrease, and so also identify a store without an id
 */
record StoreVersion(String clusterId, boolean restored, List<Long> idCounts) {
  static final StoreVersion UNKNOWN = new StoreVersion("", false, List.of());

  static StoreVersion readFrom(StoreCut cut, int threadCount) {
    CutRows rows = new CutRows(cut);
    // A salvage marks only the partitions of its shard.
    TaskForker.runRange(
        threadCount,
        0,
        rows.getPartitionCount(),
        partition -> RestoreMarker.requireAbsent(rows.readHeader(partition)));
    PartitionHeader root =
        Messages.parse(PartitionHeader.parser(), rows.readHeader(Partitioning.ROOT_PARTITION));
    long clusterId = root.getClusterIdentity().getId();
    boolean salvaged = root.getRestoreId() != 0 && root.getRestoreId() != clusterId;
    return new StoreVersion(
        (clusterId == 0 ? "" : HexFormat.of().toHexDigits(clusterId))
            + (salvaged ? "-" + HexFormat.of().toHexDigits(root.getRestoreId()) : ""),
        root.getRestoreId() != 0,
        rows.readIdCounts(threadCount));
  }

  /** Returns why this cannot be a later state of {@code previous}, or null. */
  @Nullable String describeConflict(StoreVersion previous) {
    if (restored != previous.restored || !clusterId.endsWith(previous.clusterId)) {
      return "has another cluster id, as it does after a restore, a salvage or a loss of its disks";
    }
    if (idCounts.size() != previous.idCounts.size()
        || IntStream.range(0, idCounts.size())
            .anyMatch(partition -> idCounts.get(partition) < previous.idCounts.get(partition))) {
      return "lacks writes that the latest generation has";
    }
    return null;
  }
}
