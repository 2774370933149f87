package io.spatefs.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.CutRows;
import io.spatefs.admin.time.PartitionRepair;
import io.spatefs.admin.time.RepairPlanner;
import io.spatefs.admin.time.RepairTimeCommand;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.Table;
import io.spatefs.protocol.wire.TimeRepairPlan;
import io.spatefs.store.PartitionLoader;
import io.spatefs.store.RestoreMarker;
import io.spatefs.store.StoreAdmin;
import io.spatefs.store.StoreCut;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepairTimeTest {
  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final long YEAR_MICROS = TimeUnit.DAYS.toMicros(365);

  private final long startMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
  private TestStore store;
  private StoreAdmin admin;

  @BeforeEach
  void startStore(@TempDir Path directory) throws IOException {
    store = new TestStore(directory);
    admin = new StoreAdmin(store.loadSettings());
  }

  @AfterEach
  void stopStore() {
    admin.close();
    store.close();
  }

  @Test
  void shiftsIssuedTimesAndKeepsAllOthers() throws Exception {
    long lastMicros = startMicros + YEAR_MICROS;
    storeFiles(
        lastMicros,
        createFile(startMicros - 2 * HOUR_MICROS),
        createFile(lastMicros - HOUR_MICROS),
        createFile(lastMicros),
        createFile(startMicros - 2 * HOUR_MICROS).setMtimeMicros(lastMicros - 1),
        createFile(lastMicros + YEAR_MICROS));
    Map<String, EntryRow> before = store.readNamespace();

    assertThat(store.runCommand(new RepairTimeCommand())).contains("4 timestamps", "--apply");
    assertThat(store.readNamespace()).isEqualTo(before);
    store.runCommand(new RepairTimeCommand(), "--apply");

    Map<String, EntryRow> after = store.readNamespace();
    long endMicros = after.get("/f2").getMtimeMicros();
    assertThat(endMicros).isBetween(startMicros, 1_000 * (System.currentTimeMillis() + 1));
    assertThat(after.get("/f1").getCtimeMicros()).isEqualTo(endMicros - HOUR_MICROS);
    for (String unchanged : List.of("/f0", "/f3", "/f4")) {
      assertThat(after.get(unchanged)).isEqualTo(before.get(unchanged));
    }
    try (StoreCut cut = admin.openCut()) {
      ByteString garbage =
          new CutRows(cut).readRow(Partitioning.ROOT_PARTITION, RecordKeys.encodeGarbageKey(0));
      assertThat(Garbage.parseFrom(garbage).getTimestampMicros()).isEqualTo(endMicros);
    }
    store.assertClean();
    assertThat(store.runCommand(new RepairTimeCommand(), "--apply")).contains("no time");
  }

  @Test
  void compressionKeepsCloseTimesDistinct() throws Exception {
    long lastMicros = startMicros + YEAR_MICROS;
    int closeCount = 20_000;
    EntryRow.Builder[] files = new EntryRow.Builder[closeCount + 2];
    Arrays.setAll(files, index -> createFile(lastMicros - index));
    files[closeCount].setMtimeMicros(startMicros + HOUR_MICROS);
    files[closeCount + 1] = createFile(startMicros - HOUR_MICROS);
    storeFiles(lastMicros, files);

    store.runCommand(new RepairTimeCommand(), "--apply");

    Map<String, EntryRow> after = store.readNamespace();
    long endMicros = after.get("/f0").getMtimeMicros();
    assertThat(endMicros).isBetween(startMicros, 1_000 * (System.currentTimeMillis() + 1));
    for (int index = 0; index < closeCount; index++) {
      assertThat(after.get("/f" + index).getMtimeMicros()).isEqualTo(endMicros - index);
    }
    assertThat(after.get("/f" + closeCount).getMtimeMicros())
        .isStrictlyBetween(startMicros - HOUR_MICROS, endMicros - closeCount);
  }

  @Test
  void fencesAStoppedOwnerAlthoughNoTimeIsInTheFutureYet() throws Exception {
    try (PartitionLoader owner = PartitionLoader.open(admin, Partitioning.ROOT_PARTITION)) {
      assertThat(store.runCommand(new RepairTimeCommand(), "--apply")).contains("no time");

      var header = PartitionHeader.newBuilder().setFleetTimeMicros(startMicros + YEAR_MICROS);
      assertThatThrownBy(() -> owner.commitHeader(header.build().toByteString()))
          .hasMessageContaining("another process claimed partition");
    }
  }

  @Test
  void interruptedRepairBlocksServiceAndMapsEachRowOnce() throws Exception {
    // The lead is shorter than the span of the future times, so the source and target overlap.
    long nowMicros = startMicros - HOUR_MICROS;
    storeFiles(
        nowMicros + 1_100,
        createFile(nowMicros),
        createFile(nowMicros + 200),
        createFile(nowMicros + 100),
        createFile(nowMicros + 1_100));
    try (PartitionLoader loader = PartitionLoader.open(admin, Partitioning.ROOT_PARTITION);
        StoreCut cut = admin.openCut()) {
      TimeRepairPlan plan =
          RepairPlanner.createPlan(new CutRows(cut), nowMicros, 1, _ -> {}).orElseThrow();
      PartitionHeader header = Messages.parse(PartitionHeader.parser(), loader.getHeader());
      assertThatThrownBy(
              () ->
                  new PartitionRepair(plan)
                      .repairRows(
                          new CutRows(cut),
                          Partitioning.ROOT_PARTITION,
                          header,
                          (key, value, progress) -> {
                            loader.addRow(Table.NAMESPACE, key, value);
                            loader.commitHeader(progress.toByteString());
                            throw new IllegalStateException("interrupted");
                          }))
          .hasMessage("interrupted");
    }
    try (StoreCut cut = admin.openCut()) {
      assertThatThrownBy(() -> RestoreMarker.requireAbsent(cut))
          .hasMessageContaining("incomplete time repair");
    }

    store.runCommand(new RepairTimeCommand(), "--apply");

    RestoreMarker.requireAbsent(admin);
    assertThat(store.readNamespace().values())
        .extracting(file -> file.getCtimeMicros() - nowMicros)
        .containsExactly(0L, 101L, 1L, 1_001L);
  }

  private static EntryRow.Builder createFile(long micros) {
    return EntryRow.newBuilder()
        .setType(EntryType.FILE)
        .setOwner("alice")
        .setGroup("lab")
        .setMtimeMicros(micros)
        .setCtimeMicros(micros);
  }

  /** Stores {@code /f0}, {@code /f1} and so on, and one garbage record. */
  private void storeFiles(long fleetTimeMicros, EntryRow.Builder... files) {
    try (PartitionLoader loader = PartitionLoader.open(admin, Partitioning.ROOT_PARTITION)) {
      for (int index = 0; index < files.length; index++) {
        loader.addRow(
            Table.NAMESPACE,
            RecordKeys.encodeEntryKey(
                RecordKeys.ROOT_ID, ("f" + index).getBytes(StandardCharsets.UTF_8)),
            files[index]
                .setId(RecordKeys.composeId(Partitioning.ROOT_PARTITION, index + 1))
                .build()
                .toByteString());
      }
      loader.addRow(
          Table.NAMESPACE,
          RecordKeys.encodeGarbageKey(0),
          Garbage.newBuilder().setTimestampMicros(fleetTimeMicros).build().toByteString());
      loader.commitHeader(
          PartitionHeader.newBuilder()
              .setIdCount(files.length)
              .setGarbageEndIndex(1)
              .setFleetTimeMicros(fleetTimeMicros)
              .build()
              .toByteString());
    }
  }
}
