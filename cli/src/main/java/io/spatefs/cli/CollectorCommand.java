package io.spatefs.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.admin.source.LocalHoles;
import io.spatefs.client.OutcomeUnknownException;
import io.spatefs.client.RetryableException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.ClusterMarker;
import io.spatefs.client.content.DirectoryBlobStore;
import io.spatefs.client.content.ForeignDirectoryException;
import io.spatefs.client.content.GarbageCollector;
import io.spatefs.client.content.SourceMigration;
import io.spatefs.protocol.SpatePath;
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

  @Option(names = "--once", description = "Makes one pass and exits.")
  boolean once;

  @Option(
      names = "--init",
      description =
          "Prepares content.directory, which must be mounted, and exits. Keeps its blobs.")
  boolean initialize;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Settings settings = config.loadSettings();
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
      if (!once) {
        Thread.ofPlatform().daemon().start(() -> migrateSourcesUntilDone(client, blobStore));
        collectForever(client, collector, settings);
      }
      ClusterMarker.bindDirectory(client, blobStore);
      migrateSources(client, blobStore);
      System.out.println("deleted " + collector.collectAll() + " blobs");
    }
    return 0;
  }

  private static void migrateSourcesUntilDone(SpateClient client, DirectoryBlobStore blobStore) {
    for (Duration delay = FAILURE_DELAY;
        blobStore.needsSourceMigration();
        delay = delay.multipliedBy(2)) {
      Uninterruptibles.sleepUninterruptibly(delay);
      try {
        ClusterMarker.bindDirectory(client, blobStore);
        migrateSources(client, blobStore);
      } catch (IOException e) {
        LOGGER.warn("the checksums of adopted sources are left for a later pass: {}", e.toString());
      }
    }
  }

  private static void migrateSources(SpateClient client, DirectoryBlobStore blobStore)
      throws IOException {
    if (blobStore.needsSourceMigration()) {
      SourceMigration.Result result =
          SourceMigration.migrateTree(client, LocalHoles::findData, SpatePath.ROOT);
      System.out.printf(
          "recorded %d checksums of adopted sources; %d sources had changed; %d entries are left for a later pass%n",
          result.migratedCount(), result.changedCount(), result.postponedCount());
      // A rename during a pass can hide a file from it, so only a pass without work is the last.
      if (result.migratedCount() + result.postponedCount() == 0) {
        blobStore.markSourcesMigrated();
      }
    }
  }

  private static void collectForever(
      SpateClient client, GarbageCollector collector, Settings settings)
      throws ForeignDirectoryException, InterruptedException {
    Duration interval = settings.getDuration(Setting.CONTENT_COLLECTION_INTERVAL);
    boolean afterOutage = true;
    while (true) {
      long startNanos = System.nanoTime();
      try {
        if (afterOutage) {
          ClusterMarker.bindDirectory(client, new DirectoryBlobStore(settings));
          collector.awaitRenewals(settings);
          afterOutage = false;
        }
        long deletedCount = collector.collectAll();
        if (deletedCount > 0) {
          System.out.println("deleted " + deletedCount + " blobs");
        }
      } catch (ForeignDirectoryException e) {
        throw e;
      } catch (IOException e) {
        LOGGER.warn("garbage is left for the next pass: {}", e.toString());
        afterOutage |= e instanceof RetryableException || e instanceof OutcomeUnknownException;
        Thread.sleep(FAILURE_DELAY);
      }
      if (!afterOutage) {
        Thread.sleep(interval.minusNanos(System.nanoTime() - startNanos));
      }
    }
  }
}
