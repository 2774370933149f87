package io.spatefs.store;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the store alone, by default on three node processes in a temporary directory. */
@Command(name = "StoreBenchmark", mixinStandardHelpOptions = true)
final class StoreBenchmark implements Callable<Integer> {
  private static final int PARTITION_COUNT = 8192;

  private enum Fault {
    NONE,
    KILL,
    STOP
  }

  @Option(
      names = "--overwrite-store",
      paramLabel = "CONFIG",
      description = "Use the running store of this configuration, and destroy its namespace.")
  private @Nullable Path storeConfig;

  @Option(names = "--machines", description = "Number of machines that share the clients.")
  private int machineCount = 1;

  @Option(names = "--machine", description = "Index of this machine.")
  private int machineIndex;

  @Option(names = "--ramp", description = "Windows in which the load grows from 1%% to 100%%.")
  private int rampWindowCount;

  @Option(names = "--rate", description = "Commits per second, or 0 for one at a time per client.")
  private int commitRate = 100_000;

  @Option(names = "--read-rate", description = "Point reads per second.")
  private int readRate;

  @Option(names = "--clients", description = "Number of store clients.")
  private int clientCount = 8;

  @Option(names = "--windows", description = "Number of 5-second windows.")
  private int windowCount = 8;

  @Option(names = "--fault", description = "KILL or STOP one node in every other window.")
  private Fault fault = Fault.NONE;

  @Option(
      names = "--load",
      description = "Instead, bulk-load and scan this many partitions of 280,000 entries.")
  private int loadedPartitionCount;

  @Option(names = "--set", description = "A setting of the nodes.")
  private List<String> settingLines = new ArrayList<>();

  @Option(names = "--jvm", description = "A JVM option of the nodes.")
  private List<String> jvmOptions = List.of("-Xmx2g", "-XX:MaxGCPauseMillis=10");

  private final Recorder commitLatencies = new Recorder(2);
  private final Recorder readLatencies = new Recorder(2);

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StoreBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    if (storeConfig != null) {
      measureCommits(Settings.load(storeConfig), null);
      return 0;
    }
    Path directory = Files.createTempDirectory("store-benchmark");
    try (TestCluster cluster = new TestCluster(directory, 3, settingLines.toArray(String[]::new))) {
      for (int node = 0; node < 3; node++) {
        cluster.startProcess(node, jvmOptions);
      }
      cluster.waitUntilHealthy();
      if (loadedPartitionCount > 0) {
        measureBulkLoad(cluster);
      } else {
        measureCommits(cluster.getSettings(), cluster);
      }
    } finally {
      DurableFiles.deleteDirectory(directory);
    }
    return 0;
  }

  /** Faults need a {@code cluster}. */
  private void measureCommits(Settings settings, @Nullable TestCluster cluster) throws IOException {
    List<BenchmarkClient> clients =
        IntStream.range(0, clientCount)
            .filter(index -> index % machineCount == machineIndex)
            .mapToObj(
                index ->
                    new BenchmarkClient(
                        settings,
                        Partitioning.getRangeStart(index, PARTITION_COUNT, clientCount),
                        Partitioning.getRangeStart(index + 1, PARTITION_COUNT, clientCount),
                        commitLatencies,
                        readLatencies))
            .toList();
    long startNanos = System.nanoTime();
    clients.stream()
        .map(BenchmarkClient::claimPartitions)
        .toList()
        .forEach(CompletableFuture::join);
    System.out.printf(
        "claimed %d partitions in %.0f ms%n",
        PARTITION_COUNT, (System.nanoTime() - startNanos) / 1e6);
    try (StoreAdmin admin = new StoreAdmin(settings)) {
      admin.getStatus();
      clients.forEach(this::startLoad);
      for (int window = 0; window < windowCount; window++) {
        if (cluster != null && fault != Fault.NONE && window % 2 == 1) {
          measureFault(cluster, window % 3);
        } else {
          measureWindow(Fault.NONE, () -> getCpuMicros(admin));
        }
      }
    }
    clients.forEach(BenchmarkClient::stopLoad);
  }

  private void startLoad(BenchmarkClient client) {
    if (commitRate == 0) {
      client.startSerialCommits();
      return;
    }
    long startNanos = System.nanoTime();
    double rampNanos = Math.max(1, rampWindowCount * 5e9);
    client.startLoad(
        (double) commitRate / clientCount,
        (double) readRate / clientCount,
        () -> Math.clamp((System.nanoTime() - startNanos) / rampNanos, 0.01, 1));
  }

  private static long getCpuMicros(StoreAdmin admin) {
    return admin.getStatus().nodes().values().stream()
        .mapToLong(node -> node.getProcessCpuNanos() / 1000)
        .sum();
  }

  private void measureFault(TestCluster cluster, int node) throws IOException {
    cluster.waitUntilHealthy();
    commitLatencies.reset();
    readLatencies.reset();
    if (fault == Fault.KILL) {
      cluster.stopNodes(node);
      measureWindow(fault, cluster::getCpuMicros);
      cluster.startProcess(node, jvmOptions);
    } else {
      cluster.sendSignal(node, "STOP");
      measureWindow(fault, cluster::getCpuMicros);
      cluster.sendSignal(node, "CONT");
    }
  }

  private void measureWindow(Fault windowFault, LongSupplier cpuMicrosReader) {
    long startNanos = System.nanoTime();
    long startCpuMicros = cpuMicrosReader.getAsLong();
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5));
    double cpuMicros = (double) (cpuMicrosReader.getAsLong() - startCpuMicros);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Histogram commits = commitLatencies.getIntervalHistogram();
    Histogram reads = readLatencies.getIntervalHistogram();
    System.out.printf(
        "commits %s  %s%4.2f cores  %5.1f us/op  fault %s%n",
        formatLatencies(commits, seconds),
        readRate == 0 ? "" : "reads " + formatLatencies(reads, seconds) + "  ",
        cpuMicros / seconds / 1e6,
        cpuMicros / (commits.getTotalCount() + reads.getTotalCount()),
        windowFault);
  }

  private static String formatLatencies(Histogram histogram, double seconds) {
    return "%6.0f/s p50 %5.2f p99 %5.1f max %5.1f ms"
        .formatted(
            histogram.getTotalCount() / seconds,
            histogram.getValueAtPercentile(50) / 1e6,
            histogram.getValueAtPercentile(99) / 1e6,
            histogram.getMaxValue() / 1e6);
  }

  private void measureBulkLoad(TestCluster cluster) {
    int rowsPerPartition = 280_000;
    double rowCount = (double) loadedPartitionCount * rowsPerPartition;
    measurePartitions(
        cluster,
        "loaded",
        rowCount,
        partition -> {
          SplittableRandom random = new SplittableRandom(partition);
          try (PartitionLoader loader = PartitionLoader.open(cluster.getAdmin(), partition)) {
            for (int row = 0; row < rowsPerPartition; row++) {
              loader.addRow(
                  Table.NAMESPACE,
                  BenchmarkClient.createEntryKey(partition, row),
                  BenchmarkClient.createAttributes(partition, row, random));
            }
            loader.commitHeader(ByteString.EMPTY);
          }
        });
    try (StoreCut cut = cluster.getAdmin().openCut()) {
      measurePartitions(
          cluster,
          "scanned",
          rowCount,
          partition -> cut.scanTable(partition, Table.NAMESPACE, (_, _) -> {}));
    }
    long tableBytes =
        cluster.waitUntilHealthy().shards().stream()
            .mapToLong(shard -> shard.getNewestReplica().getTableBytes())
            .sum();
    System.out.printf("%.1f bytes per entry and replica%n", tableBytes / rowCount);
  }

  private void measurePartitions(
      TestCluster cluster, String verb, double rowCount, IntConsumer task) {
    long startNanos = System.nanoTime();
    long startCpuMicros = cluster.getCpuMicros();
    try (ExecutorService pool = Executors.newFixedThreadPool(clientCount)) {
      // Reversing the bits spreads consecutive tasks over the shards.
      IntStream.range(0, loadedPartitionCount)
          .map(
              index -> Integer.reverse(index) >>> Integer.numberOfLeadingZeros(PARTITION_COUNT - 1))
          .mapToObj(partition -> CompletableFuture.runAsync(() -> task.accept(partition), pool))
          .toList()
          .forEach(CompletableFuture::join);
    }
    System.out.printf(
        "%s %.0f entries/s, %.2f us of store CPU each%n",
        verb,
        rowCount * 1e9 / (System.nanoTime() - startNanos),
        (cluster.getCpuMicros() - startCpuMicros) / rowCount);
  }
}
