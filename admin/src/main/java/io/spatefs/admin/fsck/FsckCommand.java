package io.spatefs.admin.fsck;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.admin.storage.CutRows;
import io.spatefs.admin.storage.LiveRows;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.admin.task.ThreadOption;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.config.WorkShare;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.ScanSummary;
import io.spatefs.store.StoreAdmin;
import io.spatefs.store.StoreCut;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code spate fsck}. */
@Command(
    name = "fsck",
    description = {
      "Checks the namespace for corruption, on a consistent cut of a live cluster.",
      "Finds unreachable entries, cycles, duplicate and unallocated ids, entries in the wrong partition and leftover intents. Exits with 1 if there is a problem."
    })
public final class FsckCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  @Spec CommandSpec command = CommandSpec.create();
  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin ThreadOption threads = new ThreadOption();

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description =
          "Scans share I of N, from 0. Share 0 merges the results and prints the verdict.")
  private String shareText = "0/1";

  @Option(
      names = "--merge",
      paramLabel = "HOST:PORT",
      description = "With --shard: the address on which share 0 listens.")
  private String mergeAddress = "";

  @Option(
      names = "--merge-timeout",
      paramLabel = "DURATION",
      description = "How long to wait for a silent share. Default: 2m.")
  private Duration mergeTimeout = Duration.ofMinutes(2);

  @Option(
      names = "--intent-timeout",
      paramLabel = "DURATION",
      description = "How long a rename may stay unresolved. Default: 30s.")
  private Duration intentTimeout = Fsck.DEFAULT_INTENT_TIMEOUT;

  private volatile long lastSummaryNanos = System.nanoTime();

  @Override
  public Integer call() {
    WorkShare share = WorkShare.parse(shareText);
    if (share.count() > 1 && !mergeAddress.matches("\\S+:\\d{1,5}")) {
      throw new IllegalArgumentException(
          "--merge is '" + mergeAddress + "'; --shard needs HOST:PORT");
    }
    Settings settings = config.loadSettings();
    PrintWriter output = command.commandLine().getOut();
    try (StoreAdmin store = new StoreAdmin(settings);
        NettyRuntime runtime = NettyRuntime.createOperator(settings);
        var progress = new ProgressMeter("entries scanned", command.commandLine().getErr())) {
      Consumer<ScanSummary> counter =
          summary -> {
            lastSummaryNanos = System.nanoTime();
            progress.addCount(summary.getEntryCount());
          };
      if (share.index() > 0) {
        MergeClient client = new MergeClient(runtime, mergeAddress, mergeTimeout);
        StoreCut cut = store.attachCut(client.fetchCutToken(share.count()));
        Fsck.scanShare(
            new CutRows(cut),
            share,
            threads.getThreadCount(),
            counter.andThen(client::sendSummary));
        output.println(progress.formatProgress() + "; share 0 prints the verdict");
        return 0;
      }
      FsckReport report = mergeShares(store, runtime, share, counter);
      output.println(progress.formatProgress());
      output.println(report);
      return report.isClean() ? 0 : 1;
    }
  }

  private FsckReport mergeShares(
      StoreAdmin store, NettyRuntime runtime, WorkShare share, Consumer<ScanSummary> counter) {
    try (StoreCut cut = store.openCut();
        ExecutorService executor = Executors.newFixedThreadPool(threads.getThreadCount())) {
      int partitionCount = cut.getLayout().partitionCount();
      SummaryMerger merger = new SummaryMerger(partitionCount);
      Consumer<ScanSummary> receiver = counter.andThen(merger::addSummary);
      if (share.count() > 1) {
        runtime.listen(
            mergeAddress,
            new MergeServer(runtime, executor, share.count(), cut.getToken(), receiver));
      }
      Fsck.scanShare(new CutRows(cut), share, threads.getThreadCount(), receiver);
      awaitShares(merger, partitionCount, share.count());
      return LeftoverIntents.checkIntents(
          merger.createReport(threads.getThreadCount()), new LiveRows(store), intentTimeout);
    }
  }

  private void awaitShares(SummaryMerger merger, int partitionCount, int shareCount) {
    while (!merger.listMissingPartitions().isEmpty()) {
      if (System.nanoTime() - lastSummaryNanos > mergeTimeout.toNanos()) {
        List<Integer> missingShares =
            merger.listMissingPartitions().stream()
                .map(partition -> Partitioning.getRangeIndex(partition, partitionCount, shareCount))
                .distinct()
                .toList();
        throw new IllegalStateException(
            "no verdict: shares " + missingShares + " sent nothing within --merge-timeout");
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }
}
