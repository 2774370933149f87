package io.spatefs.admin.migration;

import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.admin.task.ThreadOption;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.BlobStores;
import io.spatefs.client.content.ClusterMarker;
import io.spatefs.client.content.DirectoryBlobStore;
import io.spatefs.client.content.ManagedBlobStore;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code spate migrate-contents}. */
@Command(
    name = "migrate-contents",
    description = {
      "Moves the blobs of content.directory to a bucket. Repeat an interrupted command to resume it.",
      "The cluster stays in use during the copy. At its end the directory refuses writes for good, and clients need content.url. The directory keeps its blobs."
    })
public final class MigrateContentsCommand implements Callable<Integer> {
  @Spec CommandSpec command = CommandSpec.create();
  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin ThreadOption threads = new ThreadOption();

  @Option(
      names = "--copy-only",
      description = "Leaves the directory in use. A later run uploads only the new blobs.")
  private boolean copyOnly;

  @Parameters(paramLabel = "URL", description = "s3://BUCKET/PREFIX, with an unused PREFIX.")
  private String url = "";

  @Override
  public Integer call() throws IOException {
    Settings settings = config.loadSettings();
    DirectoryBlobStore source = new DirectoryBlobStore(settings);
    ManagedBlobStore destination = BlobStores.openStore(settings.with(Setting.CONTENT_URL, url));
    PrintWriter output = command.commandLine().getOut();
    try (var progress = new ProgressMeter("blobs verified", command.commandLine().getErr());
        var mirror = new BlobMirror(source, destination, threads.getThreadCount(), progress)) {
      ContentMigration migration = new ContentMigration(source, destination, mirror);
      if (source.getMarker().findDestination() == null) {
        // This also refuses a cluster of an earlier version, whose clients would ignore the fence.
        try (SpateClient client = SpateClient.connect(settings)) {
          ClusterMarker.bindStore(client, source);
        }
      }
      migration.runSteps(copyOnly, progress);
      output.printf(
          Locale.ROOT,
          "%s, %,d bytes uploaded%n",
          progress.formatProgress(),
          mirror.getUploadedBytes());
    }
    if (copyOnly && source.getMarker().findDestination() == null) {
      output.println("repeat the command without --copy-only to complete the migration");
      return 0;
    }
    output.printf(
        "the migration is complete: set content.url=%s, restart the collector and all clients, and run 'spate fsck' before you delete %s%n",
        destination.getLocation(), source.getLocation());
    return 0;
  }
}
