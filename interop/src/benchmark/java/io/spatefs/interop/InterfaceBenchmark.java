package io.spatefs.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.AsyncSpateClient;
import io.spatefs.client.SpateClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Prints the latency of each interface. Runs only with {@code -Dit.test=InterfaceBenchmark}. */
class InterfaceBenchmark {
  private static final List<String> INTERFACES = List.of("java", "hadoop", "webhdfs", "mount");
  private static final int MAX_PENDING_CREATES = 2000;

  private final List<NamespaceDriver> drivers = new ArrayList<>();

  private interface Operation {
    /** {@code index} is distinct in every call. */
    void execute(NamespaceDriver driver, int index) throws IOException;
  }

  @Test
  void printLatencies() throws IOException {
    openDrivers(INTERFACES);
    int entryCount = Integer.getInteger("entries", 100);
    measureDirectory(entryCount, Math.max(5, 300_000 / entryCount));
  }

  /** What a directory's times and a followed link cost. */
  @Test
  void printCostOfDirectoriesAndLinks() throws IOException {
    openDrivers(List.of("java, no directory times", "java", "hadoop", "webhdfs"));
    int entryCount = Integer.getInteger("entries", 100);
    String root = "/benchmark/kinds-" + entryCount;
    try (SpateClient client = SpateClient.connect(TestCluster.getShared().getUserConfig("alice"))) {
      AsyncSpateClient async = client.getAsyncClient();
      client.mkdirs(root + "/directories");
      client.mkdir(root + "/links");
      client.create(root + "/file");
      createEntries(entryCount, index -> async.mkdir(root + "/directories/" + index, 0755));
      createEntries(entryCount, index -> async.createSymlink(root + "/links/" + index, "../file"));
    }
    for (String kind : List.of("directories", "links")) {
      String directory = root + "/" + kind;
      measureOperation(
          "list, " + kind,
          entryCount,
          Math.max(3, 30_000 / entryCount),
          (driver, index) -> assertThat(driver.listNames(directory).size()).isEqualTo(entryCount),
          (driver, index) -> {});
      measureOperation(
          "stat, " + kind,
          entryCount,
          2000,
          (driver, index) -> driver.getSize(directory + "/" + index % entryCount),
          (driver, index) -> {});
    }
  }

  @AfterEach
  void closeDrivers() throws IOException {
    for (NamespaceDriver driver : drivers) {
      driver.close();
    }
  }

  private void openDrivers(List<String> names) throws IOException {
    for (String name : names) {
      drivers.add(NamespaceDriver.openDriver(name));
    }
    System.out.println("| Median, ms | Entries | " + String.join(" | ", names) + " |");
  }

  private static void createEntries(int entryCount, IntFunction<CompletableFuture<?>> creator) {
    for (int start = 0; start < entryCount; start += MAX_PENDING_CREATES) {
      IntStream.range(start, Math.min(entryCount, start + MAX_PENDING_CREATES))
          .mapToObj(creator)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void measureDirectory(int entryCount, int listingCount) throws IOException {
    String directory = "/benchmark/" + entryCount;
    try (SpateClient client = SpateClient.connect(TestCluster.getShared().getUserConfig("alice"))) {
      client.mkdirs(directory);
      createEntries(
          entryCount,
          index -> client.getAsyncClient().create(directory + "/part-" + index, 0644, false));
    }
    Random random = new Random(1);
    measureOperation(
        "list",
        entryCount,
        listingCount,
        (driver, index) -> assertThat(driver.listNames(directory).size()).isEqualTo(entryCount),
        (driver, index) -> {});
    measureOperation(
        "stat",
        entryCount,
        5000,
        (driver, index) -> driver.getSize(directory + "/part-" + random.nextInt(entryCount)),
        (driver, index) -> {});
    for (int size : new int[] {0, 4096}) {
      String prefix = directory + "/new-" + size + "-";
      measureOperation(
          "create, " + size + " bytes",
          entryCount,
          300,
          (driver, index) -> driver.writeFile(prefix + index, new byte[size]),
          (driver, index) -> driver.deleteEntry(prefix + index));
    }
    String source = directory + "/part-0";
    measureOperation(
        "rename",
        entryCount,
        300,
        (driver, index) -> driver.renameEntry(source, source + "-" + index),
        (driver, index) -> driver.renameEntry(source + "-" + index, source));
  }

  /** Interleaves the interfaces in random order. As many calls as are timed warm up first. */
  private void measureOperation(
      String name, int entryCount, int sampleCount, Operation operation, Operation undo)
      throws IOException {
    long[][] nanos = new long[drivers.size()][sampleCount];
    List<Integer> order = new ArrayList<>(IntStream.range(0, drivers.size()).boxed().toList());
    Random random = new Random(1);
    for (int round = 0; round < 2 * sampleCount; round++) {
      Collections.shuffle(order, random);
      for (int driverIndex : order) {
        int index = round * drivers.size() + driverIndex;
        long startNanos = System.nanoTime();
        operation.execute(drivers.get(driverIndex), index);
        nanos[driverIndex][round % sampleCount] = System.nanoTime() - startNanos;
        undo.execute(drivers.get(driverIndex), index);
      }
    }
    StringBuilder row =
        new StringBuilder(String.format(Locale.ROOT, "| %s | %,d |", name, entryCount));
    for (long[] samples : nanos) {
      Arrays.sort(samples);
      double median = (double) samples[sampleCount / 2];
      row.append(
          String.format(
              Locale.ROOT,
              " %.2f (%.2f×) |",
              median / 1e6,
              median / (double) nanos[0][sampleCount / 2]));
    }
    System.out.println(row);
  }
}
