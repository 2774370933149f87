package io.spatefs.admin.backup;

import io.spatefs.admin.content.ExampleOption;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.admin.task.ThreadOption;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.config.WorkShare;
import io.spatefs.store.StoreAdmin;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code spate restore}. */
@Command(
    name = "restore",
    description = {
      "Loads a backup into an empty store and content.directory. Only the store nodes may be running.",
      "Exits with 1 if the bytes of a file are missing or damaged. Repeat an interrupted command to complete it."
    })
public final class RestoreCommand implements Callable<Integer> {
  @Spec CommandSpec command = CommandSpec.create();
  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin ThreadOption threads = new ThreadOption();
  @Mixin ExampleOption examples = new ExampleOption();
  @Mixin ShareOption shares = new ShareOption();

  @Option(names = "--verify-only", description = "Verifies the backup, and contacts no cluster.")
  private boolean verifyOnly;

  @Option(names = "--list", description = "Lists the generations, and contacts no cluster.")
  private boolean listOnly;

  @Option(names = "--generation", paramLabel = "N", description = "Default: the latest.")
  private @Nullable Integer generationNumber;

  @Option(names = "--metadata-only", description = "Neither copies nor checks the bytes of files.")
  private boolean metadataOnly;

  @Option(
      names = "--no-secret",
      description = "Leaves secret.file as it is, so the original cluster's tokens are not valid.")
  private boolean omitSecret;

  @Option(
      names = "--take-over-contents",
      description =
          "Uses the original cluster's content.directory. That cluster must never run again.")
  private boolean takeOverContents;

  @Parameters(paramLabel = "DIRECTORY", description = "A directory that spate backup wrote.")
  private Path directory = Path.of("");

  @Override
  public Integer call() throws IOException {
    BackupDirectory backup = new BackupDirectory(directory);
    Generation generation = backup.openGeneration(generationNumber);
    if (listOnly) {
      for (int number : backup.listGenerations().keySet()) {
        Manifest manifest = backup.openGeneration(number).manifest();
        getOutput()
            .println(
                number + "\t" + manifest.startTime() + "\t" + manifest.contents().getDescription());
      }
      return 0;
    }
    if (generationNumber == null) {
      requireNoMissingShare(backup);
    }
    if (verifyOnly) {
      return verifyBackup(backup.openArchive(), generation);
    }
    var options =
        new ClusterRestore.Options(
            metadataOnly, omitSecret, takeOverContents, threads.getThreadCount());
    Settings settings = config.loadSettings();
    try (StoreAdmin admin = new StoreAdmin(settings);
        ContentScan scan = new ContentScan(generation, threads.getThreadCount());
        var restore =
            new ClusterRestore(
                backup, generation, scan, settings, admin, options, command.commandLine())) {
      List<Integer> missingShares = restore.restoreShare(getShare());
      ScanResult result = scan.createResult(examples.getMaxExamples());
      if (!missingShares.isEmpty()) {
        return result.printShareVerdict(getOutput(), getShare(), "the restore", missingShares);
      }
      String subject = "the backup of " + generation.manifest().startTime();
      return result.printVerdict(
          getOutput(),
          subject + " is restored" + (metadataOnly ? ", without contents" : ""),
          subject + " is loaded, but lacks the bytes of");
    }
  }

  /**
   * Every share that ran has succeeded, so its operator may take that generation for the latest.
   */
  private static void requireNoMissingShare(BackupDirectory backup) throws IOException {
    Path pending = backup.findIncompleteGeneration();
    BackupPlan plan = pending == null ? null : BackupPlan.findIn(pending);
    if (pending != null && plan != null && plan.shareCount() > 1) {
      throw new IOException(
          BackupDirectory.describeIncompleteGeneration(pending)
              + "; for the latest complete one, pass --generation "
              + backup.listGenerations().lastKey());
    }
  }

  private int verifyBackup(BlobArchive archive, Generation generation) throws IOException {
    WorkShare share = getShare();
    ContentScope scope = metadataOnly ? ContentScope.NONE : generation.manifest().contents();
    String subject =
        (share.count() == 1 ? "" : "share " + share.index() + " of " + share.count() + " of ")
            + "the backup of "
            + generation.manifest().startTime();
    try (ProgressMeter progress =
            new ProgressMeter("blobs verified", command.commandLine().getErr());
        ContentScan scan = new ContentScan(generation, threads.getThreadCount())) {
      scan.scanShare(
          share,
          scope,
          bucket -> {
            archive
                .openBucket(bucket.index())
                .visitCopies(bucket.getIds(), (_, copy) -> copy.verifyChecksum())
                .forEach(bucket::reportFailure);
            progress.addCount(bucket.getIds().size());
          },
          scan::addRecord);
      return scan.createResult(examples.getMaxExamples())
          .printVerdict(
              getOutput(),
              subject + " is intact, " + scope.getDescription(),
              subject + " lacks the bytes of");
    }
  }

  private WorkShare getShare() {
    return shares.getShare(metadataOnly);
  }

  private PrintWriter getOutput() {
    return command.commandLine().getOut();
  }
}
