package io.spatefs.cli;

import io.spatefs.client.SpateClient;
import io.spatefs.client.content.DirectoryBlobStore;
import io.spatefs.client.content.GarbageCollector;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spate collector}. */
@Command(name = "collector", description = "Deletes the bytes of deleted and replaced files.")
final class CollectorCommand implements Callable<Integer> {
  private static final Logger LOGGER = LoggerFactory.getLogger(CollectorCommand.class);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);

  @Mixin ConfigOptions config = new ConfigOptions();

  @Option(names = "--once", description = "Makes one pass at full speed and exits.")
  boolean once;

  @Option(
      names = "--init",
      description =
          "Prepares content.directory, which must be mounted, and exits. Keeps its blobs.")
  boolean initialize;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Settings settings = config.loadSettings();
    int partitionCount =
        settings.getInt(Setting.PARTITION_COUNT, 1, Partitioning.MAX_PARTITION_COUNT);
    Duration partitionDelay =
        settings.getDuration(Setting.CONTENT_COLLECTION_INTERVAL).dividedBy(partitionCount);
    DirectoryBlobStore blobStore = new DirectoryBlobStore(settings);
    if (initialize) {
      blobStore.initialize();
      return 0;
    }
    blobStore.requireInitialized();
    try (SpateClient client = SpateClient.connect(settings)) {
      GarbageCollector collector =
          new GarbageCollector(
              client,
              blobStore,
              settings.getDuration(Setting.CONTENT_RETENTION),
              settings.getDuration(Setting.CONTENT_LEASE_TIMEOUT));
      do {
        long deletedCount = 0;
        for (int partition = 0; partition < partitionCount; partition++) {
          deletedCount +=
              once
                  ? collector.collectPartition(partition)
                  : collectAfterDelay(collector, partition, partitionDelay);
        }
        if (once || deletedCount > 0) {
          System.out.println("deleted " + deletedCount + " blobs");
        }
      } while (!once);
    }
    return 0;
  }

  private static long collectAfterDelay(GarbageCollector collector, int partition, Duration delay)
      throws InterruptedException {
    Thread.sleep(delay);
    try {
      return collector.collectPartition(partition);
    } catch (IOException e) {
      LOGGER.warn("partition {} is left for the next pass: {}", partition, e.toString());
      Thread.sleep(FAILURE_DELAY);
      return 0;
    }
  }
}
