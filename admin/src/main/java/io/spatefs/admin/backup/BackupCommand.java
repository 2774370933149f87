package io.spatefs.admin.backup;

import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.admin.task.ThreadOption;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.store.RestoreMarker;
import io.spatefs.store.StoreAdmin;
import io.spatefs.store.StoreCut;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code spate backup}. */
@Command(
    name = "backup",
    description = {
      "Copies the metadata of a live cluster, as of one instant, to a directory.",
      "The copy has every write that was acknowledged before the command began."
    })
public final class BackupCommand implements Callable<Integer> {
  private static final int PARTITIONS_PER_SEGMENT = 32;

  @Spec CommandSpec command = CommandSpec.create();
  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin ThreadOption threads = new ThreadOption();

  @Parameters(paramLabel = "DIRECTORY", description = "A new or empty directory.")
  private Path directory = Path.of("");

  @Override
  public Integer call() throws IOException {
    Instant startTime = Instant.now();
    int threadCount = threads.getThreadCount();
    try (StoreAdmin store = new StoreAdmin(config.loadSettings());
        StoreCut cut = store.openCut();
        var progress = new ProgressMeter("rows copied", command.commandLine().getErr())) {
      RestoreMarker.requireAbsent(cut);
      createPrivateDirectory();
      int partitionCount = cut.getLayout().partitionCount();
      String[] checksums = new String[Math.ceilDiv(partitionCount, PARTITIONS_PER_SEGMENT)];
      List<Integer> order = Segment.shuffleIndexes(checksums.length);
      TaskForker.runRange(
          threadCount,
          0,
          checksums.length,
          position -> {
            int index = order.get(position);
            checksums[index] =
                Segment.locate(directory, index, checksums.length, partitionCount)
                    .writePartitions(cut, progress::addCount);
          });
      new Manifest(
              Manifest.FORMAT_VERSION, startTime.toString(), partitionCount, List.of(checksums))
          .writeTo(directory);
      command
          .commandLine()
          .getOut()
          .println(progress.formatProgress() + "; " + directory + " is complete");
    }
    return 0;
  }

  /** A backup has every name, and the secrets that locate file contents. */
  private void createPrivateDirectory() throws IOException {
    DurableFiles.createDirectory(directory);
    try (Stream<Path> children = Files.list(directory)) {
      if (children.findAny().isPresent()) {
        throw new IOException(directory + " is not empty");
      }
    }
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
  }
}
