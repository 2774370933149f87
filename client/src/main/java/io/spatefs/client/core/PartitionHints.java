package io.spatefs.client.core;

import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.SpatePath;
import java.util.LinkedHashMap;
import java.util.Map;

/** The child partitions of recently used directories that differ from the hash of their path. */
final class PartitionHints {
  private static final int MAX_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private final Map<SpatePath, Integer> partitions = new LinkedHashMap<>(4, 0.75f, true);
  private int byteCount;

  int getPartition(SpatePath directory, int partitionCount) {
    Integer hint = partitions.isEmpty() ? null : partitions.get(directory);
    return hint != null ? hint : Partitioning.hashDirectory(directory, partitionCount);
  }

  void putPartition(SpatePath directory, int partition, int partitionCount) {
    removeHint(directory);
    if (partition != Partitioning.hashDirectory(directory, partitionCount)) {
      partitions.put(directory, partition);
      byteCount += estimateBytes(directory);
      while (byteCount > MAX_BYTES) {
        removeHint(partitions.keySet().iterator().next());
      }
    }
  }

  void removeHint(SpatePath directory) {
    if (partitions.remove(directory) != null) {
      byteCount -= estimateBytes(directory);
    }
  }

  private static int estimateBytes(SpatePath directory) {
    return ENTRY_OVERHEAD_BYTES + directory.encode().size();
  }
}
