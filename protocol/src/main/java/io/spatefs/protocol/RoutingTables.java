package io.spatefs.protocol;

import io.spatefs.protocol.wire.RoutingDelta;
import io.spatefs.protocol.wire.RoutingTable;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/** Encodes routing tables and their differences. */
public final class RoutingTables {
  /** A version is a fleet time in ms times this stride, plus the publishing process's offset. */
  public static final long VERSION_STRIDE = 1 << 20;

  private RoutingTables() {}

  /** Returns the fleet time at which a table of {@code version} was published. */
  public static long getVersionMicros(long version) {
    return version / VERSION_STRIDE * 1_000;
  }

  /**
   * Appends the runs of all partitions to {@code table}.
   *
   * @param ownerNumbers maps a partition to 1 + the index of its owner, or to 0
   */
  public static void addRuns(
      RoutingTable.Builder table, int partitionCount, IntUnaryOperator ownerNumbers) {
    for (int partition = 0; partition < partitionCount; partition++) {
      int ownerNumber = ownerNumbers.applyAsInt(partition);
      int lastRun = table.getRunOwnersCount() - 1;
      if (lastRun >= 0 && table.getRunOwners(lastRun) == ownerNumber) {
        table.setRunLengths(lastRun, table.getRunLengths(lastRun) + 1);
      } else {
        table.addRunLengths(1).addRunOwners(ownerNumber);
      }
    }
  }

  /** Returns the table that results from {@code delta}, whose base version {@code base} has. */
  public static RoutingTable applyDelta(RoutingTable base, RoutingDelta delta) {
    RoutingTable.Builder table = RoutingTable.newBuilder().setVersion(delta.getVersion());
    Set<Long> removedIds = new HashSet<>(delta.getRemovedInstanceIdsList());
    int[] newNumbers = new int[base.getInstancesCount() + 1];
    for (int index = 0; index < base.getInstancesCount(); index++) {
      if (!removedIds.contains(base.getInstances(index).getInstanceId())) {
        newNumbers[index + 1] = table.addInstances(base.getInstances(index)).getInstancesCount();
      }
    }
    table.addAllInstances(delta.getAddedInstancesList());
    char[] oldOwners = decodeRuns(base.getRunLengthsList(), base.getRunOwnersList());
    char[] changes = decodeRuns(delta.getRunLengthsList(), delta.getRunOwnersList());
    addRuns(
        table,
        changes.length,
        partition ->
            changes[partition] != 0 ? changes[partition] : newNumbers[oldOwners[partition]]);
    return table.addAllReadReplicas(delta.getReadReplicasList()).build();
  }

  /** Returns the run's owner number for each partition. */
  static char[] decodeRuns(List<Integer> runLengths, List<Integer> runOwners) {
    char[] owners = new char[runLengths.stream().mapToInt(Integer::intValue).sum()];
    int runStart = 0;
    for (int run = 0; run < runLengths.size(); run++) {
      int runEnd = runStart + runLengths.get(run);
      Arrays.fill(owners, runStart, runEnd, (char) runOwners.get(run).intValue());
      runStart = runEnd;
    }
    return owners;
  }
}
