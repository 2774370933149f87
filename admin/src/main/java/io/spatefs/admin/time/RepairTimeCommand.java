package io.spatefs.admin.time;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.admin.storage.CutRows;
import io.spatefs.admin.storage.OfflineStore;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.admin.task.ThreadOption;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.config.WorkShare;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.Table;
import io.spatefs.protocol.wire.TimeRepairPlan;
import io.spatefs.store.PartitionLoader;
import io.spatefs.store.RestoreMarker;
import io.spatefs.store.StoreAdmin;
import io.spatefs.store.StoreCut;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code spate repair-time}. */
@Command(
    name = "repair-time",
    description = {
      "Moves stored timestamps that are in the future back to this machine's time, in order.",
      "Without --apply it only prints what it would do."
    })
public final class RepairTimeCommand implements Callable<Integer> {
  @Spec CommandSpec command = CommandSpec.create();
  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin ThreadOption threads = new ThreadOption();

  @Option(
      names = "--apply",
      description =
          "Rewrites the timestamps. Only the store nodes may be running. Repeat it if it is interrupted.")
  private boolean apply;

  @Override
  public Integer call() {
    Settings settings = config.loadSettings();
    PrintWriter output = command.commandLine().getOut();
    try (StoreAdmin admin = new StoreAdmin(settings)) {
      OfflineStore store = apply ? new OfflineStore(admin, settings, WorkShare.WHOLE) : null;
      if (store != null) {
        fenceStoppedNamenodes(store);
      }
      Optional<TimeRepairPlan> plan = findPlan(admin);
      output.println(plan.map(RepairTimeCommand::describePlan).orElse("no time is in the future"));
      output.flush();
      if (plan.isPresent() && store == null) {
        output.println("nothing was changed; if that clock was right, repeat with --apply");
      } else if (plan.isPresent() && store != null) {
        applyPlan(store, plan.get());
        output.println("the timestamps are repaired");
      }
    }
    return 0;
  }

  /** A commit that is still in flight could otherwise store a future time after the scan. */
  private void fenceStoppedNamenodes(OfflineStore store) {
    TaskForker.runRange(
        threads.getThreadCount(),
        store.getFirstPartition(),
        store.getEndPartition(),
        partition -> store.claimPartition(partition).close());
  }

  /** Returns the plan of an interrupted run, or else a new one. */
  private Optional<TimeRepairPlan> findPlan(StoreAdmin admin) {
    try (StoreCut cut = admin.openCut();
        ProgressMeter progress = createProgressMeter("rows scanned")) {
      var root = cut.readState(Partitioning.ROOT_PARTITION).getHeader();
      PartitionHeader header = Messages.parse(PartitionHeader.parser(), root);
      if (header.hasTimeRepair()) {
        return Optional.of(header.getTimeRepair().toBuilder().clearResumeKey().build());
      }
      RestoreMarker.requireAbsent(root);
      return RepairPlanner.createPlan(
          new CutRows(cut),
          ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
          threads.getThreadCount(),
          progress::addCount);
    }
  }

  /** The root's header has the plan from first to last, which keeps namenodes from serving. */
  private void applyPlan(OfflineStore store, TimeRepairPlan plan) {
    try (PartitionLoader root = store.claimPartition(Partitioning.ROOT_PARTITION)) {
      PartitionHeader header = Messages.parse(PartitionHeader.parser(), root.getHeader());
      if (!header.hasTimeRepair()) {
        try (StoreCut cut = store.openCut()) {
          CompressedTimes.storeTimes(new CutRows(cut), plan, threads.getThreadCount(), root);
        }
        root.commitHeader(header.toBuilder().setTimeRepair(plan).build().toByteString());
      }
    }
    CompressedTimes compressedTimes;
    try (StoreCut cut = store.openCut()) {
      compressedTimes = CompressedTimes.loadTimes(new CutRows(cut), plan);
    }
    PartitionRepair repair = new PartitionRepair(plan, compressedTimes);
    try (ProgressMeter progress = createProgressMeter("partitions repaired")) {
      TaskForker.runRange(
          threads.getThreadCount(),
          Partitioning.ROOT_PARTITION + 1,
          store.getEndPartition(),
          partition -> {
            repairPartition(store, partition, repair);
            progress.addCount(1);
          });
    }
    // The target ends at most a minute after the time at which it was planned.
    Uninterruptibles.sleepUninterruptibly(
        Duration.between(toInstant(plan.getNowMicros()), toInstant(plan.getTargetEndMicros())));
    repairPartition(store, Partitioning.ROOT_PARTITION, repair);
    if (compressedTimes != null) {
      try (PartitionLoader root = store.claimPartition(Partitioning.ROOT_PARTITION)) {
        compressedTimes.deleteTimes(root);
        root.commitHeader(root.getHeader());
      }
    }
  }

  private static void repairPartition(OfflineStore store, int partition, PartitionRepair repair) {
    try (PartitionLoader loader = store.claimPartition(partition)) {
      PartitionHeader repaired =
          repair.repairRows(
              store.getRows(),
              partition,
              Messages.parse(PartitionHeader.parser(), loader.getHeader()),
              (key, value, header) -> {
                loader.setHeader(header.toByteString());
                loader.addRow(Table.NAMESPACE, key, value);
              });
      loader.commitHeader(repaired.toByteString());
    }
  }

  private static String describePlan(TimeRepairPlan plan) {
    return String.format(
        Locale.ROOT,
        "the clock read %s; %,d timestamps from %s to %s move to the range from %s to %s",
        toInstant(plan.getNowMicros()),
        plan.getTimestampCount(),
        toInstant(plan.getSourceStartMicros()),
        toInstant(plan.getSourceEndMicros()),
        toInstant(plan.getTargetStartMicros()),
        toInstant(plan.getTargetEndMicros()));
  }

  private static Instant toInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  private ProgressMeter createProgressMeter(String unit) {
    return new ProgressMeter(unit, command.commandLine().getErr());
  }
}
