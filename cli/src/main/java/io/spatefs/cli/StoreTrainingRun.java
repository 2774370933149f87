package io.spatefs.cli;

import com.google.protobuf.ByteString;
import io.spatefs.platform.local.FreeAddresses;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.Commit;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.MetadataStore;
import io.spatefs.store.RemoteStore;
import io.spatefs.store.StoreNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The workload from which {@code bin/spate} records the store nodes' AOT cache. It writes to three
 * private nodes inside this process, restarts them, and writes again.
 */
public final class StoreTrainingRun {
  private static final int PARTITION_COUNT = 16;
  private static final int COMMITS_PER_PARTITION = 500;
  private static final int COMMITS_PER_READ = 5;
  private static final int TIMEOUT_SECONDS = 60;

  private final MetadataStore store;
  private final CountDownLatch unfinishedPartitions = new CountDownLatch(PARTITION_COUNT);

  private StoreTrainingRun(MetadataStore store) {
    this.store = store;
  }

  /** The only argument is an empty directory, which the caller deletes afterwards. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    // The nodes' threads would keep a failed run alive.
    Thread.setDefaultUncaughtExceptionHandler(
        (_, error) -> {
          error.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    SpateCommand.createCommandLine("store").parseArgs("store", "run", "--address=a:1", "--dir=.");
    Path directory = Path.of(arguments[0]);
    Path secretFile = directory.resolve("secret");
    ClusterSecret.generate().write(secretFile);
    List<String> addresses =
        Stream.generate(FreeAddresses::findLoopbackAddress).distinct().limit(3).toList();
    Settings settings =
        Settings.DEFAULTS
            .with(Setting.SECRET_FILE, secretFile)
            .with(Setting.STORE_ADDRESSES, String.join(",", addresses))
            .with(Setting.TLS_MODE, "always")
            .with(Setting.PARTITION_COUNT, PARTITION_COUNT)
            .with(Setting.SHARD_COUNT, 1)
            .with(Setting.STORE_SNAPSHOT_MEBIBYTES, 1);
    for (int round = 0; round < 2; round++) {
      List<StoreNode> nodes =
          addresses.stream()
              .map(address -> StoreNode.start(settings, address, directory.resolve(address)))
              .toList();
      try (NettyRuntime runtime = NettyRuntime.createOperator(settings)) {
        var run = new StoreTrainingRun(new RemoteStore(runtime, runtime, settings));
        runtime.execute(() -> IntStream.range(0, PARTITION_COUNT).forEach(run::claimPartition));
        if (!run.unfinishedPartitions.await(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
          throw new IOException("the commits took more than " + TIMEOUT_SECONDS + " s");
        }
      }
      nodes.forEach(StoreNode::close);
    }
    System.exit(0);
  }

  private void claimPartition(int partition) {
    store.readState(
        partition,
        state ->
            store.claim(
                partition,
                state.getEpoch(),
                LeaseId.newBuilder().setInstanceId(1).setGeneration(1).build(),
                claimed -> sendCommits(partition, claimed.getEpoch(), 1)));
  }

  private void sendCommits(int partition, long epoch, long sequence) {
    if (sequence > COMMITS_PER_PARTITION) {
      unfinishedPartitions.countDown();
      return;
    }
    Commit.Builder commit =
        Commit.newBuilder()
            .setPartition(partition)
            .setEpoch(epoch)
            .setSequence(sequence)
            .setHeader(drawBytes())
            .addMutations(Mutation.newBuilder().setKey(drawBytes()));
    for (Table table : List.of(Table.NAMESPACE, Table.NAMESPACE, Table.OUTCOMES)) {
      commit.addMutationsBuilder().setTable(table).setKey(drawBytes()).setValue(drawBytes());
    }
    if (sequence % COMMITS_PER_READ == 0) {
      Read.Builder read = Read.newBuilder().setPartition(partition).setEpoch(epoch);
      read.setKey(drawBytes()).setEndKey(drawBytes()).setLimit((int) sequence % 3);
      store.read(read.build(), _ -> {});
    }
    store.commit(commit.build(), _ -> sendCommits(partition, epoch, sequence + 1));
  }

  private static ByteString drawBytes() {
    byte[] bytes = new byte[ThreadLocalRandom.current().nextInt(8, 40)];
    ThreadLocalRandom.current().nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
