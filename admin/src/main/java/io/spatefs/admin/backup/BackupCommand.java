package io.spatefs.admin.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Closer;
import io.spatefs.admin.content.ContentDirectory;
import io.spatefs.admin.content.ContentHold;
import io.spatefs.admin.content.DerivedBlobs;
import io.spatefs.admin.content.ExampleOption;
import io.spatefs.admin.storage.CutRows;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.admin.task.ThreadOption;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.config.WorkShare;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.wire.ShareRecord;
import io.spatefs.store.RestoreMarker;
import io.spatefs.store.StoreAdmin;
import io.spatefs.store.StoreCut;
import io.spatefs.store.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code spate backup}. */
@Command(
    name = "backup",
    description = {
      "Copies a live cluster as of one instant: its metadata, the bytes of its files and its secret.",
      "Repeating it adds a generation to the directory, and copies only new blobs."
    })
public final class BackupCommand implements Callable<Integer> {
  @Spec CommandSpec command = CommandSpec.create();
  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin ThreadOption threads = new ThreadOption();
  @Mixin ExampleOption examples = new ExampleOption();
  @Mixin ShareOption shares = new ShareOption();

  @Option(names = "--metadata-only", description = "Copies no bytes of files.")
  private boolean metadataOnly;

  @Option(
      names = "--skip-adopted",
      description = "Copies no adopted file, for a source tree that has a backup of its own.")
  private boolean skipAdopted;

  @Option(
      names = "--no-secret",
      description = "Omits the cluster secret. A restore then cannot keep tokens valid.")
  private boolean omitSecret;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "After a complete backup, deletes all but the latest N generations.")
  private @Nullable Integer keptCount;

  @Option(
      names = "--verify-every",
      paramLabel = "N",
      description =
          "Reads each existing copy in every N-th generation, to replace it if it is damaged. Default: 1.")
  // N divides the bytes that a repeated backup reads, and is for archives too large to read each
  // time. Above 1, a complete generation may rely on a damaged copy. See journal/backup-shares.md.
  private int verificationPeriod = 1;

  @Option(
      names = "--share-timeout",
      paramLabel = "DURATION",
      description =
          "With --shard: how long an incomplete generation waits while no share runs. Default: 1h.")
  private Duration shareTimeout = Duration.ofHours(1);

  @Parameters(paramLabel = "DIRECTORY", description = "A new, empty or earlier backup directory.")
  private Path directory = Path.of("");

  @Override
  public Integer call() throws IOException {
    checkArgument(
        keptCount == null || keptCount > 0, "--keep is %s; expected 1 or more", keptCount);
    checkArgument(
        verificationPeriod > 0, "--verify-every is %s; expected 1 or more", verificationPeriod);
    checkArgument(
        shareTimeout.toSeconds() > 0,
        "--share-timeout is %sms; expected 1s or more",
        shareTimeout.toMillis());
    WorkShare share = getShare();
    Settings settings = config.loadSettings();
    ContentDirectory contents = new ContentDirectory(settings);
    BackupDirectory backup = new BackupDirectory(directory);
    try (ShareLocks locks = backup.lockShare(share);
        Closer holds = Closer.create();
        PendingGeneration pending = openGeneration(settings, contents, backup, locks, holds);
        ContentScan scan = new ContentScan(pending.getGeneration(), threads.getThreadCount())) {
      ShareResults results = pending.getResults();
      results.stageResult(
          share.index(),
          records -> {
            if (!metadataOnly) {
              copyContents(contents, backup.openArchive(), pending, scan, records);
            }
          });
      List<Integer> missingShares;
      try (Closeable _ = locks.lockState()) {
        results.publishResult(share.index());
        missingShares = results.listMissingShares();
        if (missingShares.isEmpty()) {
          results.readResults(threads.getThreadCount(), scan::addRecord);
          return completeGeneration(
              settings, backup, pending, scan.createResult(examples.getMaxExamples()));
        }
        results.readResult(share.index(), scan::addRecord);
      }
      return scan.createResult(examples.getMaxExamples())
          .printShareVerdict(
              getOutput(), share, pending.getGeneration().directory().toString(), missingShares);
    }
  }

  /**
   * Joins the generation that another share has begun, or begins one. Adds its hold to {@code
   * holds}.
   */
  private PendingGeneration openGeneration(
      Settings settings,
      ContentDirectory contents,
      BackupDirectory backup,
      ShareLocks locks,
      Closer holds)
      throws IOException {
    try (Closeable _ = locks.lockState()) {
      Path generationDirectory = getShare().count() > 1 ? backup.findIncompleteGeneration() : null;
      BackupPlan plan = generationDirectory == null ? null : BackupPlan.findIn(generationDirectory);
      if (generationDirectory != null
          && plan != null
          && (locks.isAnyShareActive() || !BackupPlan.hasExpired(generationDirectory))) {
        plan.requireSameCommand(formatOptions(), readOrigin(settings, contents));
        ContentHold hold = holds.register(contents.attachHold(plan.holdId()));
        if (hold != null) {
          getOutput()
              .println("joining " + generationDirectory + " of " + plan.manifest().startTime());
          plan.getResults(generationDirectory).deleteResult(getShare().index());
          locks.markActive();
          return new PendingGeneration(generationDirectory, plan, hold, shareTimeout);
        }
      }
      locks.requireNoActiveShare();
      ContentHold hold = metadataOnly ? ContentHold.NONE : contents.acquireHold();
      holds.register(hold);
      Generation generation = copyMetadata(settings, contents, backup, hold);
      plan =
          new BackupPlan(getShare().count(), formatOptions(), hold.getId(), generation.manifest());
      plan.writeTo(generation.directory());
      locks.markActive();
      return new PendingGeneration(generation.directory(), plan, hold, shareTimeout);
    }
  }

  private int completeGeneration(
      Settings settings, BackupDirectory backup, PendingGeneration pending, ScanResult result)
      throws IOException {
    Generation generation = pending.getGeneration();
    generation.writeSecretPath(settings.getPath(Setting.SECRET_FILE));
    pending.writeManifest();
    if (keptCount != null && result.problems().isEmpty()) {
      var pruner = new BackupPruner(backup, pending.getWorkDirectory(), threads.getThreadCount());
      getOutput().println(pruner.deleteOldGenerations(keptCount));
    }
    DurableFiles.deleteDirectory(pending.getWorkDirectory());
    return result.printVerdict(
        getOutput(),
        generation.directory() + " is complete, " + getScope().getDescription(),
        generation.directory() + " is written, but lacks the bytes of");
  }

  private Generation copyMetadata(
      Settings settings, ContentDirectory contents, BackupDirectory backup, ContentHold hold)
      throws IOException {
    Instant startTime = Instant.now();
    ClusterSecret secret = ClusterSecret.read(settings.getPath(Setting.SECRET_FILE));
    Manifest.Origin origin = readOrigin(settings, contents);
    requireSameCluster(backup, origin.keyIds());
    try (StoreAdmin store = new StoreAdmin(settings);
        StoreCut cut = store.openCut();
        ProgressMeter progress = createProgressMeter("rows copied")) {
      RestoreMarker.requireAbsent(cut);
      if (!metadataOnly) {
        contents.requireCluster(cut);
      }
      hold.narrowTo(new CutRows(cut));
      Path generationDirectory = backup.createGeneration();
      List<String> checksums =
          Generation.writeSegments(
              generationDirectory, cut, threads.getThreadCount(), progress::addCount);
      getOutput().println(progress.formatProgress());
      return new Generation(
          generationDirectory,
          new Manifest(
              Manifest.FORMAT_VERSION,
              startTime.toString(),
              cut.getLayout().partitionCount(),
              checksums,
              getScope(),
              HexFormat.of().formatHex(DerivedBlobs.generateSeed().toByteArray()),
              omitSecret ? List.of() : secret.formatLines(),
              origin));
    }
  }

  private static Manifest.Origin readOrigin(Settings settings, ContentDirectory contents)
      throws IOException {
    ClusterSecret secret = ClusterSecret.read(settings.getPath(Setting.SECRET_FILE));
    return new Manifest.Origin(
        secret.listKeyIds().stream().map(Long::toHexString).toList(),
        settings.getAddresses(Setting.STORE_ADDRESSES),
        contents.readIdentity());
  }

  /** Another cluster's generation would be restored in place of this one's, or pruned with them. */
  private void requireSameCluster(BackupDirectory backup, List<String> keyIds) throws IOException {
    if (!backup.listGenerations().isEmpty()) {
      List<String> previousIds = backup.openGeneration(null).manifest().origin().keyIds();
      checkArgument(
          previousIds.isEmpty() || !Collections.disjoint(previousIds, keyIds),
          "%s holds the backup of a cluster with another secret; choose another directory",
          directory);
    }
  }

  private void copyContents(
      ContentDirectory contents,
      BlobArchive archive,
      PendingGeneration pending,
      ContentScan scan,
      Consumer<ShareRecord> results)
      throws IOException {
    int number = BackupDirectory.getNumber(pending.getGeneration().directory());
    LongAdder copiedBytes = new LongAdder();
    try (ProgressMeter progress = createProgressMeter("new blobs copied")) {
      var task =
          new ContentBackup(
              contents,
              archive,
              pending.getWorkDirectory(),
              bucket -> (bucket + number) % verificationPeriod == 0,
              progress,
              copiedBytes);
      scan.scanShare(getShare(), getScope(), task, results);
      archive.syncDirectories();
      getOutput()
          .printf(Locale.ROOT, "%s, %,d bytes%n", progress.formatProgress(), copiedBytes.sum());
    }
  }

  private WorkShare getShare() {
    return shares.getShare(metadataOnly);
  }

  private String formatOptions() {
    return "--shard I/"
        + getShare().count()
        + (skipAdopted ? " --skip-adopted" : "")
        + (omitSecret ? " --no-secret" : "")
        + (keptCount == null ? "" : " --keep " + keptCount);
  }

  private ContentScope getScope() {
    if (metadataOnly) {
      return ContentScope.NONE;
    }
    return skipAdopted ? ContentScope.WITHOUT_ADOPTED : ContentScope.ALL;
  }

  private PrintWriter getOutput() {
    return command.commandLine().getOut();
  }

  private ProgressMeter createProgressMeter(String unit) {
    return new ProgressMeter(unit, command.commandLine().getErr());
  }
}
