package io.spatefs.admin.storage;

import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.ImportPlan;

/** The ids that a bulk import reserves: consecutive values of one partition's counter. */
public final class ImportedIds {
  private ImportedIds() {}

  public static long computeId(ImportPlan plan, long entryIndex) {
    return plan.getTop().getId() + RecordKeys.composeId(0, entryIndex);
  }

  public static boolean contains(ImportPlan plan, long id) {
    long topId = plan.getTop().getId();
    // The ids of other partitions' counters lie between those of the plan.
    return id >= topId
        && id < computeId(plan, plan.getEntryCount())
        && (id - topId) % Partitioning.MAX_PARTITION_COUNT == 0;
  }
}
