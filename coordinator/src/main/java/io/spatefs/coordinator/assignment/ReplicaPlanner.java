package io.spatefs.coordinator.assignment;

import io.spatefs.coordinator.fleet.Instance;
import java.util.List;

/** Makes every instance a read replica of all partitions that its deployment owns, as in λFS. */
final class ReplicaPlanner {
  private ReplicaPlanner() {}

  static void updateReplicas(Assignment assignment, List<Instance> active, int deploymentCount) {
    for (int partition = 0; partition < assignment.getOwners().length; partition++) {
      long ownerId = assignment.getOwnerId(partition);
      int deployment = assignment.getIndex(ownerId) % deploymentCount;
      assignment.setReplicaIds(
          partition,
          active.stream()
              .map(Instance::getId)
              .filter(id -> id != ownerId)
              .filter(id -> assignment.getIndex(id) % deploymentCount == deployment)
              .toList());
    }
  }
}
