package io.spatefs.admin.backup;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.OfflineStore;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.admin.task.ThreadOption;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.config.WorkShare;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.PartitionLoader;
import io.spatefs.store.RestoreMarker;
import io.spatefs.store.ShardLayout;
import io.spatefs.store.StoreAdmin;
import io.spatefs.store.StoreCut;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code spate restore}. */
@Command(
    name = "restore",
    description = {
      "Loads a backup into an empty store. Only the store nodes may be running.",
      "Verifies the whole backup first. Repeat an interrupted command to complete it."
    })
public final class RestoreCommand implements Callable<Integer> {
  /** These threads only wait for the store. */
  private static final int MARKER_THREAD_COUNT = 64;

  @Spec CommandSpec command = CommandSpec.create();
  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin ThreadOption threads = new ThreadOption();

  @Option(names = "--verify-only", description = "Verifies the backup, and contacts no cluster.")
  private boolean verifyOnly;

  @Parameters(paramLabel = "DIRECTORY", description = "A directory that spate backup wrote.")
  private Path directory = Path.of("");

  @Override
  public Integer call() throws IOException {
    Manifest manifest = Manifest.readFrom(directory);
    if (verifyOnly) {
      try (ProgressMeter progress = createProgressMeter("rows verified")) {
        readBackup(manifest, (_, _, rows) -> progress.addCount(Streams.stream(rows).count()));
      }
    } else {
      restoreBackup(manifest, config.loadSettings());
    }
    command
        .commandLine()
        .getOut()
        .println(
            "the backup of " + manifest.startTime() + (verifyOnly ? " is intact" : " is restored"));
    return 0;
  }

  private void restoreBackup(Manifest manifest, Settings settings) {
    int partitionCount = ShardLayout.fromSettings(settings).partitionCount();
    if (partitionCount != manifest.partitionCount()) {
      throw new IllegalArgumentException(
          "partition.count is %d, but the backup has %d partitions"
              .formatted(partitionCount, manifest.partitionCount()));
    }
    try (StoreAdmin admin = new StoreAdmin(settings)) {
      var store = new OfflineStore(admin, settings, WorkShare.WHOLE);
      try (StoreCut cut = store.openCut();
          ProgressMeter progress = createProgressMeter("partitions verified")) {
        readBackup(
            manifest,
            (partition, header, rows) -> {
              requireNoOtherData(cut, partition, header, rows);
              progress.addCount(1);
            });
      }
      // Every path resolves through the root's partition. The markers of the other partitions stop
      // their background work, such as aborting a rename whose decision is not restored yet.
      commitMarker(store, Partitioning.ROOT_PARTITION, true);
      loadPartitions(manifest, store);
      TaskForker.runRange(
          MARKER_THREAD_COUNT,
          Partitioning.ROOT_PARTITION + 1,
          partitionCount,
          partition -> commitMarker(store, partition, false));
      commitMarker(store, Partitioning.ROOT_PARTITION, false);
    }
  }

  private void loadPartitions(Manifest manifest, OfflineStore store) {
    try (ProgressMeter progress = createProgressMeter("rows restored")) {
      readBackup(
          manifest,
          (partition, header, rows) -> {
            try (PartitionLoader loader = store.claimPartition(partition)) {
              loader.setHeader(RestoreMarker.setMarker(header, true));
              while (rows.hasNext()) {
                Mutation row = rows.next();
                loader.addRow(row.getTable(), row.getKey(), row.getValue());
                progress.addCount(1);
              }
              loader.commitHeader(loader.getHeader());
            }
          });
      command.commandLine().getOut().println(progress.formatProgress());
    }
  }

  private static void commitMarker(OfflineStore store, int partition, boolean incomplete) {
    try (PartitionLoader loader = store.claimPartition(partition)) {
      loader.commitHeader(RestoreMarker.setMarker(loader.getHeader(), incomplete));
    }
  }

  /** Accepts an empty partition, and the prefix of the backup that an interrupted restore left. */
  private static void requireNoOtherData(
      StoreCut cut, int partition, ByteString header, Iterator<Mutation> rows) {
    Runnable refusal =
        () -> {
          throw new IllegalStateException(
              "the store is not empty: partition "
                  + partition
                  + " has writes that are not in the backup");
        };
    if (decodeIdCount(cut.readState(partition).getHeader()) > decodeIdCount(header)) {
      refusal.run();
    }
    for (Table table : Segment.TABLES) {
      cut.scanTable(
          partition,
          table,
          (key, value) -> {
            if (!rows.hasNext() || !rows.next().equals(Segment.createRow(table, key, value))) {
              refusal.run();
            }
          });
    }
  }

  private static long decodeIdCount(ByteString header) {
    return Messages.parse(PartitionHeader.parser(), header).getIdCount();
  }

  private void readBackup(Manifest manifest, Segment.PartitionVisitor visitor) {
    List<Integer> order = Segment.shuffleIndexes(manifest.segmentChecksums().size());
    TaskForker.runRange(
        threads.getThreadCount(),
        0,
        order.size(),
        position -> {
          int index = order.get(position);
          Segment segment =
              Segment.locate(directory, index, order.size(), manifest.partitionCount());
          segment.verifyChecksum(manifest.segmentChecksums().get(index));
          segment.readPartitions(visitor);
        });
  }

  private ProgressMeter createProgressMeter(String unit) {
    return new ProgressMeter(unit, command.commandLine().getErr());
  }
}
