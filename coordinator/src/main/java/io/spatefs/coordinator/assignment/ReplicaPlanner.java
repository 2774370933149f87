package io.spatefs.coordinator.assignment;

import io.spatefs.coordinator.fleet.Instance;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Chooses the read replicas of partitions whose reads would overload one instance. */
final class ReplicaPlanner {
  /** One partition's reads may take this fraction of an instance's load. */
  private static final double MAX_INSTANCE_SHARE = 0.5;

  /** Each write costs every replica an invalidation and a fetch, which this many hits repay. */
  private static final double MIN_HITS_PER_WRITE = 4;

  private ReplicaPlanner() {}

  /**
   * Updates the replicas of {@code assignment}, and keeps existing ones where it can.
   *
   * @param instanceRate the operations per second of a fully loaded instance
   */
  static void updateReplicas(
      Assignment assignment, PartitionRates rates, List<Instance> active, double instanceRate) {
    Map<Long, Double> replicaLoads = new LinkedHashMap<>();
    active.forEach(instance -> replicaLoads.put(instance.getId(), 0.0));
    for (int partition = 0; partition < rates.getPartitionCount(); partition++) {
      double readRate = rates.getReadRate(partition);
      double idealServerCount =
          Math.min(
              readRate / (MAX_INSTANCE_SHARE * instanceRate),
              readRate
                  / Math.max(
                      Double.MIN_NORMAL, MIN_HITS_PER_WRITE * rates.getWriteRate(partition)));
      if (idealServerCount <= 1 && assignment.getReplicaIds(partition).isEmpty()) {
        continue;
      }
      long ownerId = assignment.getOwnerId(partition);
      List<Long> replicaIds = new ArrayList<>(assignment.getReplicaIds(partition));
      replicaIds.removeIf(id -> id == ownerId || !replicaLoads.containsKey(id));
      int idealReplicaCount = Math.max(0, (int) Math.ceil(idealServerCount) - 1);
      if (idealReplicaCount > replicaIds.size()) {
        Set<Long> existing = new HashSet<>(replicaIds);
        replicaLoads.entrySet().stream()
            .sorted(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .filter(id -> id != ownerId && !existing.contains(id))
            .limit(idealReplicaCount - replicaIds.size())
            .forEach(replicaIds::add);
      } else if (3 * idealServerCount < replicaIds.size() + 1) {
        // The factor is hysteresis: a new replica starts with cache misses.
        replicaIds.subList(idealReplicaCount, replicaIds.size()).clear();
      }
      replicaIds.forEach(
          id -> replicaLoads.merge(id, readRate / (replicaIds.size() + 1), Double::sum));
      assignment.setReplicaIds(partition, replicaIds);
    }
  }
}
