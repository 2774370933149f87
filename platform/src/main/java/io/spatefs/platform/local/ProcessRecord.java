package io.spatefs.platform.local;

import io.spatefs.protocol.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;

/**
 * A file with the pid, start time and command line of a process that Spate started. A pid alone is
 * not enough to signal it later: the kernel may have given it to an unrelated process.
 */
public final class ProcessRecord {
  /** The end of the name of every record. */
  public static final String SUFFIX = ".process";

  /** The kernel derives start times from the wall clock, so they move when it is adjusted. */
  private static final Duration START_TIME_TOLERANCE = Duration.ofMinutes(1);

  private ProcessRecord() {}

  /** Records {@code process} in {@code file}, atomically. */
  public static void write(Path file, ProcessHandle process) throws IOException {
    ProcessHandle.Info info = process.info();
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(
        PrivateFiles.createFile(temporaryFile),
        List.of(
            Long.toString(process.pid()),
            info.startInstant().orElse(Instant.EPOCH).toString(),
            info.commandLine().orElse("")));
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns the process that {@code file} records, if that same process is still running. */
  public static Optional<ProcessHandle> findProcess(Path file) throws IOException {
    try {
      String[] fields = Files.readString(file).split("\n", 3);
      if (fields.length < 3) {
        return Optional.empty();
      }
      Instant startTime = Instant.parse(fields[1]);
      return ProcessHandle.of(Long.parseLong(fields[0]))
          .filter(process -> matchesRecord(process.info(), startTime, fields[2].strip()));
    } catch (NoSuchFileException | NumberFormatException | DateTimeParseException e) {
      // Only a crash of the machine leaves a partial record, and no process survives that.
      return Optional.empty();
    }
  }

  private static boolean matchesRecord(ProcessHandle.Info info, Instant startTime, String command) {
    Duration difference = Duration.between(startTime, info.startInstant().orElse(Instant.MAX));
    return difference.abs().compareTo(START_TIME_TOLERANCE) <= 0
        && info.commandLine().map(String::strip).equals(Optional.of(command));
  }
}
