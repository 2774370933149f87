package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.platform.local.ClusterOptions;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.protocol.SyntheticNamespace;
import io.spatefs.protocol.config.Setting;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag(FreshCluster.TAG)
class BackupIT {
  private static final int WORKER_COUNT = 16;
  private static final int WARM_UP_ROUNDS = 10;

  private final AtomicIntegerArray acknowledgedRounds = new AtomicIntegerArray(WORKER_COUNT);
  private final CountDownLatch warmWorkers = new CountDownLatch(WORKER_COUNT);
  private volatile boolean stopped;

  @Test
  void backupUnderLoadRestoresOneInstant(@TempDir Path backup) throws Exception {
    int[] roundsBeforeBackup;
    try (LocalCluster source = FreshCluster.start("backup-source", createOptions());
        SpateClient client = SpateClient.connect(source.loadSettings());
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Void>> workers =
          IntStream.range(0, WORKER_COUNT)
              .mapToObj(worker -> executor.submit(() -> runWorker(client, worker)))
              .toList();
      try {
        warmWorkers.await();
        assertThat(Cli.runInProcess(source, "fsck").requireOutput()).contains("fsck: clean");
        roundsBeforeBackup =
            IntStream.range(0, WORKER_COUNT).map(acknowledgedRounds::get).toArray();
        Cli.runInProcess(source, "backup", backup.toString()).requireOutput();
      } finally {
        stopped = true;
      }
      for (Future<Void> worker : workers) {
        worker.get();
      }
      Cli.runInProcess(source, "restore", backup.toString()).assertError("is running");
    }

    ClusterOptions options = createOptions().setStoreOnly(true);
    try (LocalCluster target = FreshCluster.start("backup-target", options)) {
      Cli.runInProcess(target, "restore", backup.toString()).requireOutput();
      Cli.runInProcess(target, "import", "--bulk", "--synthetic=files=500", "/w0/empty/bulk")
          .requireOutput();
      options.setStoreOnly(false);
      target.start();
      try (SpateClient client = SpateClient.connect(target.loadSettings())) {
        for (int worker = 0; worker < WORKER_COUNT; worker++) {
          verifyWorker(client, "/w" + worker, roundsBeforeBackup[worker]);
        }
        var namespace = SyntheticNamespace.parse("files=500");
        assertThat(client.stat("/w0/empty/bulk" + namespace.getPath(400)).getSize())
            .isEqualTo(namespace.getAttributes(400).getSize());
        client.create("/w0/empty/next-id");
      }
      assertThat(Cli.runInProcess(target, "fsck").requireOutput()).contains("fsck: clean");
    }
  }

  private static ClusterOptions createOptions() {
    return new ClusterOptions().setInstanceCount(2).set(Setting.PARTITION_COUNT, 64);
  }

  /** Each round moves one directory to another partition, and then adds a file to it. */
  private Void runWorker(SpateClient client, int worker) throws SpateException {
    String home = "/w" + worker + "/";
    client.mkdirs(home + "0/moving");
    client.mkdir(home + "empty");
    for (int round = 1; !stopped; round++) {
      client.mkdir(home + round);
      client.rename(home + (round - 1) + "/moving", home + round + "/moving");
      client.create(home + round + "/moving/" + round);
      client.delete(home + (round - 1));
      acknowledgedRounds.set(worker, round);
      if (round == WARM_UP_ROUNDS) {
        warmWorkers.countDown();
      }
    }
    return null;
  }

  private static void verifyWorker(SpateClient client, String home, int minRoundCount)
      throws SpateException {
    List<String> locations = new ArrayList<>();
    for (String name : listNames(client, home)) {
      if (listNames(client, home + "/" + name).contains("moving")) {
        locations.add(name);
      }
    }
    assertThat(locations).hasSize(1);
    int round = Integer.parseInt(locations.getFirst());
    List<String> files = listNames(client, home + "/" + round + "/moving");
    assertThat(files)
        .hasSizeBetween(Math.max(minRoundCount, round - 1), round)
        .containsAll(IntStream.rangeClosed(1, files.size()).mapToObj(Integer::toString).toList());
    client.create(home + "/" + round + "/moving/after-restore");
  }

  private static List<String> listNames(SpateClient client, String directory)
      throws SpateException {
    List<String> names = new ArrayList<>();
    client.list(directory).forEach(entry -> names.add(entry.name()));
    return names;
  }
}
