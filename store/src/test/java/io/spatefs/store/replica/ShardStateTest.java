package io.spatefs.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.spatefs.protocol.wire.Commit;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.StoreLogEntry;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreSnapshot;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.BlockingStore;
import io.spatefs.store.InMemoryStore;
import io.spatefs.store.ShardLayout;
import io.spatefs.store.disk.RocksOptions;
import io.spatefs.store.disk.RowDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

/** Compares a replica's state with {@link InMemoryStore} on random logs. */
class ShardStateTest {
  private static final int PARTITION_COUNT = 3;
  private static final int SNAPSHOT_INDEX = 1000;
  private static final int CHECKPOINT_INDEX = 1200;
  private static final int LAST_INDEX = 2000;

  @TempDir private Path directory;
  @AutoClose private final RocksOptions options = new RocksOptions(1 << 20, 1);

  private final InMemoryStore model = new InMemoryStore();

  private ShardState openState(StoreSnapshot.Builder snapshot, long snapshotIndex, List<Path> files)
      throws IOException, RocksDBException {
    return new ShardState(
        new RowDatabase(
            options, new ShardLayout(PARTITION_COUNT, 1), 0, directory.resolve("rows"), files),
        0,
        snapshot.build(),
        snapshotIndex);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void replayOverANewerCheckpointGivesTheSameRows(long seed) throws IOException, RocksDBException {
    SplittableRandom random = new SplittableRandom(seed);
    Path checkpoint = Files.createDirectory(directory.resolve("snapshot"));
    var snapshot =
        StoreSnapshot.newBuilder()
            .addAllStates(
                Collections.nCopies(PARTITION_COUNT, PartitionState.getDefaultInstance()));
    List<StoreLogEntry> log = new ArrayList<>();
    try (ShardState state = openState(snapshot, 0, List.of())) {
      for (int index = 1; index <= LAST_INDEX; index++) {
        log.add(StoreLogEntry.newBuilder().addOperations(applyRandomOperation(random)).build());
        state.applyEntry(index, log.getLast());
        if (index == SNAPSHOT_INDEX) {
          snapshot.clear().addAllStates(state.copyStates());
        } else if (index == CHECKPOINT_INDEX) {
          snapshot.setReadableIndex(state.saveCheckpoint(checkpoint));
        } else if (random.nextInt(20) == 0) {
          assertMatchesModel(state, random.nextInt(PARTITION_COUNT));
        }
      }
    }
    try (ShardState state = openState(snapshot, SNAPSHOT_INDEX, MoreFiles.listFiles(checkpoint))) {
      for (int index = SNAPSHOT_INDEX + 1; index <= LAST_INDEX; index++) {
        state.applyEntry(index, log.get(index - 1));
        boolean answersReads =
            state.executeRead(
                    StoreOperation.newBuilder().setRead(BlockingStore.createScan(0, 0, 0)).build())
                != null;
        assertThat(answersReads).isEqualTo(index >= CHECKPOINT_INDEX);
      }
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        assertMatchesModel(state, partition);
      }
    }
  }

  private void assertMatchesModel(ShardState state, int partition) throws RocksDBException {
    PartitionState expected = model.getState(partition);
    assertThat(state.getState(partition)).isEqualTo(expected);
    for (Table table : List.of(Table.NAMESPACE, Table.OUTCOMES)) {
      Read scan =
          BlockingStore.createScan(partition, expected.getEpoch(), expected.getSequence())
              .setTable(table)
              .build();
      assertThat(state.executeRead(StoreOperation.newBuilder().setRead(scan).build()).getRows())
          .isEqualTo(model.readRows(scan));
    }
  }

  /** Returns an operation that has been applied to the model. */
  private StoreOperation.Builder applyRandomOperation(RandomGenerator random) {
    int partition = random.nextInt(PARTITION_COUNT);
    PartitionState state = model.getState(partition);
    StoreOperation.Builder operation = StoreOperation.newBuilder().setPartition(partition);
    if (random.nextInt(20) == 0) {
      LeaseId claimant = BlockingStore.createLeaseId(random.nextLong());
      model.applyClaim(partition, state.getEpoch(), claimant);
      return operation.setClaim(
          StoreOperation.Claim.newBuilder()
              .setExpectedEpoch(state.getEpoch())
              .setClaimant(claimant));
    }
    Mutation[] mutations =
        Stream.generate(() -> createRandomMutation(random))
            .limit(random.nextInt(8))
            .toArray(Mutation[]::new);
    Commit commit =
        BlockingStore.createCommit(
            partition, state.getEpoch(), state.getSequence() + random.nextInt(3), mutations);
    model.applyCommit(commit);
    return operation.setCommit(commit);
  }

  private static Mutation createRandomMutation(RandomGenerator random) {
    int key = random.nextInt(1000, 1300);
    Mutation.Builder mutation =
        Mutation.newBuilder()
            .setTableValue(random.nextInt(2))
            .setKey(BlockingStore.toBytes(key + "k".repeat(key % 200)));
    return switch (random.nextInt(10)) {
      case 0 ->
          mutation
              .setEndKey(BlockingStore.toBytes(String.valueOf(key + random.nextInt(-2, 9))))
              .build();
      case 1, 2 -> mutation.build();
      default ->
          mutation
              .setValue(BlockingStore.toBytes("v".repeat(random.nextInt(1 << random.nextInt(16)))))
              .build();
    };
  }
}
