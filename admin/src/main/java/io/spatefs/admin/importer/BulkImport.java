package io.spatefs.admin.importer;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.spatefs.admin.source.SourceTree;
import io.spatefs.admin.storage.CutRows;
import io.spatefs.admin.storage.NamespaceRows;
import io.spatefs.admin.storage.OfflineStore;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ImportPlan;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.PartitionLoader;
import io.spatefs.store.StoreCut;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One process of an import that writes table files straight to the store.
 *
 * <p>The process whose range has the destination's partition stores a plan, which reserves all ids.
 * Every row then follows from the plan and the source, so any step can be repeated. Each partition
 * gets a marker after its rows, and the top directory is published once all markers exist.
 */
public final class BulkImport {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int POLLS_PER_MESSAGE = 120;

  private final OfflineStore store;
  private final NamespaceRows rows;
  private final SourceTree source;
  private final ImportDestination destination;
  private final ProgressMeter progress;

  public BulkImport(OfflineStore store, SourceTree source, SpatePath path, ProgressMeter progress) {
    this.store = store;
    this.source = source;
    this.progress = progress;
    rows = store.getRows();
    destination = ImportDestination.resolve(rows, path);
  }

  /** Returns whether the top directory is published, which another process may do later. */
  public boolean importShare(int threadCount) {
    boolean publisher =
        destination.getPartition() >= store.getFirstPartition()
            && destination.getPartition() < store.getEndPartition();
    ImportPlan plan =
        publisher
            ? openPlan()
            : pollUntilPresent(
                destination.getPartition(), () -> destination.findPlan(source.getIdentity()));
    if (plan.getPublished()) {
      return true;
    }
    var placement =
        new DirectoryPlacement(
            source,
            destination.path(),
            rows.getPartitionCount(),
            store.getFirstPartition(),
            store.getEndPartition());
    placement.hashDirectories(threadCount);
    ByteString markerKey =
        RecordKeys.encodeImportKey(RecordKeys.IMPORT_MARKER_TAG, plan.getTop().getId());
    TaskForker.runRange(
        threadCount,
        store.getFirstPartition(),
        store.getEndPartition(),
        partition -> loadPartition(plan, partition, placement, markerKey));
    if (publisher) {
      TaskForker.runRange(
          threadCount,
          0,
          rows.getPartitionCount(),
          partition -> pollUntilPresent(partition, () -> rows.readRow(partition, markerKey)));
      publishTop(plan);
      progress.addCount(1);
    }
    return publisher;
  }

  private ImportPlan openPlan() {
    try (PartitionLoader loader = store.claimPartition(destination.getPartition())) {
      ImportPlan existing = destination.findPlan(source.getIdentity());
      if (existing != null) {
        return existing;
      }
      PartitionHeader header = Messages.parse(PartitionHeader.parser(), loader.getHeader());
      ImportPlan plan =
          ImportPlan.newBuilder()
              .setSource(source.getIdentity())
              .setDestination(destination.path().toString())
              .setParentId(destination.parent().getId())
              .setEntryCount(source.getEntryCount())
              .setTop(
                  source.getTopAttributes().toBuilder()
                      .setId(
                          RecordKeys.composeId(destination.getPartition(), header.getIdCount() + 1))
                      .setChildPartition(
                          Partitioning.hashDirectory(destination.path(), rows.getPartitionCount())))
              .build();
      addPlanRow(loader, plan);
      loader.commitHeader(
          header.toBuilder()
              .setIdCount(header.getIdCount() + plan.getEntryCount())
              .build()
              .toByteString());
      return plan;
    }
  }

  private void loadPartition(
      ImportPlan plan, int partition, DirectoryPlacement placement, ByteString markerKey) {
    try (PartitionLoader loader = store.claimPartition(partition)) {
      if (rows.readRow(partition, markerKey) != null) {
        return;
      }
      AtomicLong rowCount = new AtomicLong();
      for (long directory : placement.listDirectories(partition)) {
        var childPartitions = placement.createChildHasher(directory);
        source.visitChildren(
            directory,
            (index, name, attributes) -> {
              byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
              if (attributes.getType() == EntryType.DIRECTORY) {
                attributes.setChildPartition(childPartitions.applyAsInt(nameBytes));
              }
              loader.addRow(
                  Table.NAMESPACE,
                  RecordKeys.encodeEntryKey(computeId(plan, directory), nameBytes),
                  attributes.setId(computeId(plan, index)).build().toByteString());
              rowCount.incrementAndGet();
            });
      }
      loader.addRow(
          Table.NAMESPACE, markerKey, ByteString.copyFrom(Longs.toByteArray(rowCount.get())));
      loader.commitHeader(loader.getHeader());
      progress.addCount(rowCount.get());
    }
  }

  private void publishTop(ImportPlan plan) {
    try (PartitionLoader loader = store.claimPartition(destination.getPartition());
        StoreCut cut = store.openCut()) {
      // The path was first resolved from replicas that may have lagged.
      ImportDestination current = ImportDestination.resolve(new CutRows(cut), destination.path());
      if (!plan.equals(current.findPlan(source.getIdentity()))) {
        throw new IllegalStateException(destination.path() + " changed during the import");
      }
      PartitionHeader header = Messages.parse(PartitionHeader.parser(), loader.getHeader());
      long birthWatermarkMicros =
          Math.max(header.getBirthWatermarkMicros(), current.parent().getBirthMicros());
      ByteString changeKey = RecordKeys.encodeChildChangeKey(plan.getParentId());
      ByteString lastChange = rows.readRow(destination.getPartition(), changeKey);
      long changeMicros =
          Math.max(
              TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()),
              lastChange == null ? 0 : Longs.fromByteArray(lastChange.toByteArray()) + 1);
      loader.addRow(
          Table.NAMESPACE, changeKey, ByteString.copyFrom(Longs.toByteArray(changeMicros)));
      loader.addRow(Table.NAMESPACE, destination.getEntryKey(), plan.getTop().toByteString());
      addPlanRow(loader, plan.toBuilder().setPublished(true).build());
      loader.commitHeader(
          header.toBuilder().setBirthWatermarkMicros(birthWatermarkMicros).build().toByteString());
    }
  }

  private static void addPlanRow(PartitionLoader loader, ImportPlan plan) {
    loader.addRow(
        Table.NAMESPACE,
        RecordKeys.encodeImportKey(RecordKeys.IMPORT_PLAN_TAG, plan.getTop().getId()),
        plan.toByteString());
  }

  private static long computeId(ImportPlan plan, long entryIndex) {
    return plan.getTop().getId() + RecordKeys.composeId(0, entryIndex);
  }

  private <T> T pollUntilPresent(int partition, Supplier<@Nullable T> reader) {
    for (long pollCount = 1; ; pollCount++) {
      T value = reader.get();
      if (value != null) {
        return value;
      }
      if (pollCount % POLLS_PER_MESSAGE == 0) {
        progress.printMessage("waiting for the process that imports partition " + partition);
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }
}
