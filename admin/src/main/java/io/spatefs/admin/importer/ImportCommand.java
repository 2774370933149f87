package io.spatefs.admin.importer;

import io.spatefs.admin.source.DirectoryReader;
import io.spatefs.admin.source.EntryReader;
import io.spatefs.admin.source.ListingReader;
import io.spatefs.admin.source.SourceTree;
import io.spatefs.admin.source.StagedTree;
import io.spatefs.admin.source.SyntheticTree;
import io.spatefs.admin.storage.OfflineStore;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.admin.task.ThreadOption;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.SyntheticNamespace;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.config.WorkShare;
import io.spatefs.store.RestoreMarker;
import io.spatefs.store.StoreAdmin;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code spate import}. */
@Command(
    name = "import",
    description = {
      "Loads the metadata of a directory tree, a listing or a generated namespace.",
      "File contents are not copied. Repeat an interrupted command to resume it."
    })
public final class ImportCommand implements Callable<Integer> {
  private static final class SourceOptions {
    @Option(names = "--tree", paramLabel = "DIRECTORY", description = "A local directory tree.")
    @Nullable Path tree;

    @Option(
        names = "--listing",
        paramLabel = "FILE",
        description =
            "The output of: find DIRECTORY -printf '%%y\\t%%m\\t%%u\\t%%g\\t%%s\\t%%T@\\t%%P\\t%%l\\n'")
    @Nullable Path listing;

    @Option(
        names = "--synthetic",
        paramLabel = "SPEC",
        description = "A generated namespace: files=N[,directories=N][,seed=N].")
    String synthetic = "";
  }

  @Spec CommandSpec command = CommandSpec.create();
  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin ThreadOption threads = new ThreadOption();

  @ArgGroup(multiplicity = "1")
  private SourceOptions sourceOptions = new SourceOptions();

  @Option(
      names = "--bulk",
      description =
          "Writes straight to the store, which is far faster. Only the store nodes may be running.")
  private boolean bulk;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description =
          "With --bulk: loads share I of N, from 0. All N shares must run at the same time.")
  private String shareText = "0/1";

  @Option(names = "--dry-run", description = "Validates the source, and contacts no cluster.")
  private boolean dryRun;

  @Option(
      names = "--temp-dir",
      paramLabel = "DIRECTORY",
      description = "Where a tree or a listing is sorted. Default: ${DEFAULT-VALUE}.")
  private Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Parameters(
      paramLabel = "DESTINATION",
      description = "The directory to create. Its parent must exist.")
  private String destinationText = "";

  @Override
  public Integer call() throws IOException {
    SpatePath destination = SpatePath.parse(destinationText);
    WorkShare share = WorkShare.parse(shareText);
    if (destination.isRoot()) {
      throw new IllegalArgumentException("DESTINATION is the root; expected a directory to create");
    }
    if (share.count() > 1 && !bulk) {
      throw new IllegalArgumentException("--shard needs --bulk");
    }
    Settings settings = dryRun ? Settings.DEFAULTS : config.loadSettings();
    PrintWriter output = command.commandLine().getOut();
    try (SourceTree source = openSource()) {
      output.printf(
          Locale.ROOT, "source %s has %,d entries%n", source.getIdentity(), source.getEntryCount());
      if (dryRun) {
        return 0;
      }
      try (var progress = new ProgressMeter("entries imported", command.commandLine().getErr())) {
        boolean published = importSource(settings, source, destination, share, progress);
        output.println(progress.formatProgress());
        output.println(
            destination + (published ? " is complete" : " appears when all shares are complete"));
      }
    }
    return 0;
  }

  private boolean importSource(
      Settings settings,
      SourceTree source,
      SpatePath destination,
      WorkShare share,
      ProgressMeter progress)
      throws IOException {
    if (bulk) {
      try (StoreAdmin store = new StoreAdmin(settings)) {
        var offlineStore = new OfflineStore(store, settings, share);
        RestoreMarker.requireAbsent(store);
        return new BulkImport(offlineStore, source, destination, progress)
            .importShare(threads.getThreadCount());
      }
    }
    try (SpateClient client = SpateClient.connect(settings)) {
      new OnlineImport(client, source, progress).importTree(destination);
      return true;
    }
  }

  private SourceTree openSource() throws IOException {
    try (var progress = new ProgressMeter("entries read", command.commandLine().getErr())) {
      EntryReader reader;
      if (sourceOptions.tree != null) {
        reader =
            new DirectoryReader(
                sourceOptions.tree, threads.getThreadCount(), progress::printMessage);
      } else if (sourceOptions.listing != null) {
        reader = new ListingReader(sourceOptions.listing, progress::printMessage);
      } else {
        return new SyntheticTree(SyntheticNamespace.parse(sourceOptions.synthetic));
      }
      return StagedTree.stageEntries(reader, temporaryDirectory, progress::addCount);
    }
  }
}
