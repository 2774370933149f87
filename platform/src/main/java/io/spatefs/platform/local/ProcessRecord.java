package io.spatefs.platform.local;

import io.spatefs.protocol.config.PrivateFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A file with the pid of a process that Spate started, and then its boot id and start ticks, which
 * no clock step changes. A pid alone is not enough to signal it later: the kernel may have given it
 * to an unrelated process.
 */
public final class ProcessRecord {
  /** The end of the name of every record. */
  public static final String SUFFIX = ".process";

  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int STATE_FIELD = 3;
  private static final int START_TICKS_FIELD = 22;

  private ProcessRecord() {}

  /**
   * Starts the command of {@code builder} and records it in {@code file}. The command runs only
   * after that, so no process is left unrecorded if this one dies meanwhile.
   */
  public static Process startProcess(Path file, ProcessBuilder builder) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("/bin/sh", "-c", "read -r line && exec \"$@\"", "sh"));
    command.addAll(builder.command());
    Process process = builder.command(command).start();
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (OutputStream input = process.getOutputStream()) {
      Files.write(
          PrivateFiles.createFile(temporaryFile),
          List.of(Long.toString(process.pid()), readIdentity(process.pid()).orElse("")));
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      input.write('\n');
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    return process;
  }

  /** Returns the process that {@code file} records, if that same process is still running. */
  public static Optional<ProcessHandle> findProcess(Path file) throws IOException {
    try {
      String[] fields = Files.readString(file).split("\n", 3);
      if (fields.length < 3) {
        return Optional.empty();
      }
      long pid = Long.parseLong(fields[0]);
      Optional<ProcessHandle> process = ProcessHandle.of(pid);
      if (!fields[2].isBlank()) {
        return process.filter(handle -> hasArguments(handle, fields[2].strip()));
      }
      return readIdentity(pid).filter(fields[1]::equals).flatMap(_ -> process);
    } catch (NoSuchFileException | NumberFormatException e) {
      // Only a crash of the machine leaves a partial record, and no process survives that.
      return Optional.empty();
    }
  }

  /** Returns whether {@code pid} is a zombie or gone, so that {@link #findProcess} omits it. */
  static boolean isDead(long pid) throws IOException {
    return readIdentity(pid).isEmpty();
  }

  private static Optional<String> readIdentity(long pid) throws IOException {
    String bootId = Files.readAllLines(BOOT_ID_FILE).getFirst();
    return ProcessStat.readStat(Path.of("/proc/" + pid))
        .filter(stat -> !stat.getField(STATE_FIELD).matches("[ZX]"))
        .map(stat -> bootId + " " + stat.getField(START_TICKS_FIELD));
  }

  /**
   * Earlier releases recorded a start time, which follows the wall clock, and {@code commandLine},
   * whose executable an update of the JDK replaces. Only its arguments identify the process.
   */
  private static boolean hasArguments(ProcessHandle process, String commandLine) {
    int index = commandLine.indexOf(" -");
    return index >= 0
        && process.info().commandLine().orElse("").strip().endsWith(commandLine.substring(index));
  }
}
