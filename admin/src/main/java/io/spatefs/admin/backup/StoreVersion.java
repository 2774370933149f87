package io.spatefs.admin.backup;

import io.spatefs.admin.storage.CutRows;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.store.StoreCut;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a later state of a store from another store, and from an earlier state.
 *
 * @param clusterId empty until the first collector has run
 * @param idCounts by partition. They never decrease, and so also identify a store without an id
 */
record StoreVersion(String clusterId, boolean restored, List<Long> idCounts) {
  static final StoreVersion UNKNOWN = new StoreVersion("", false, List.of());

  static StoreVersion readFrom(StoreCut cut, int threadCount) {
    CutRows rows = new CutRows(cut);
    PartitionHeader root =
        Messages.parse(PartitionHeader.parser(), rows.readHeader(Partitioning.ROOT_PARTITION));
    long clusterId = root.getClusterIdentity().getId();
    return new StoreVersion(
        clusterId == 0 ? "" : HexFormat.of().toHexDigits(clusterId),
        root.getRestoreId() != 0,
        rows.readIdCounts(threadCount));
  }

  /** Returns why this cannot be a later state of {@code previous}, or null. */
  @Nullable String describeConflict(StoreVersion previous) {
    if (restored != previous.restored
        || !(previous.clusterId.isEmpty() || previous.clusterId.equals(clusterId))) {
      return "has another cluster id, as it does after a restore or a loss of its disks";
    }
    if (idCounts.size() != previous.idCounts.size()
        || IntStream.range(0, idCounts.size())
            .anyMatch(partition -> idCounts.get(partition) < previous.idCounts.get(partition))) {
      return "lacks writes that the latest generation has";
    }
    return null;
  }
}
