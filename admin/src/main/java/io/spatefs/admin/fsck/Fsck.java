package io.spatefs.admin.fsck;

import io.spatefs.admin.storage.CutRows;
import io.spatefs.admin.storage.LiveRows;
import io.spatefs.admin.storage.NamespaceRows;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.admin.task.ThreadOption;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.config.WorkShare;
import io.spatefs.protocol.wire.ScanSummary;
import io.spatefs.store.StoreAdmin;
import io.spatefs.store.StoreCut;
import java.time.Duration;
import java.util.function.Consumer;

/** Checks the consistency of a namespace. It only reads. */
public final class Fsck {
  static final Duration DEFAULT_INTENT_TIMEOUT = Duration.ofSeconds(30);

  private Fsck() {}

  /** Checks a cluster, which may be under load. Needs the store's addresses and the secret. */
  public static FsckReport checkCluster(Settings settings) {
    try (StoreAdmin store = new StoreAdmin(settings);
        StoreCut cut = store.openCut()) {
      return LeftoverIntents.checkIntents(
          checkRows(new CutRows(cut), new ThreadOption().getThreadCount()),
          new LiveRows(store),
          DEFAULT_INTENT_TIMEOUT);
    }
  }

  /** Checks rows that do not change. With one thread, it runs on the caller's. */
  public static FsckReport checkRows(NamespaceRows rows, int threadCount) {
    SummaryMerger merger = new SummaryMerger(rows.getPartitionCount());
    scanShare(rows, WorkShare.WHOLE, threadCount, merger::addSummary);
    return merger.createReport(threadCount);
  }

  static void scanShare(
      NamespaceRows rows, WorkShare share, int threadCount, Consumer<ScanSummary> output) {
    TaskForker.runRange(
        threadCount,
        share.getFirstPartition(rows.getPartitionCount()),
        share.getEndPartition(rows.getPartitionCount()),
        partition -> new PartitionScanner(rows, partition, output).scanPartition());
  }
}
