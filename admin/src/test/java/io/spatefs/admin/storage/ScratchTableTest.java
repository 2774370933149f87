package io.spatefs.admin.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

class ScratchTableTest {
  @Test
  void deletesTheTablesOfKilledProcessesOnly(@TempDir Path directory) throws Exception {
    try (var _ = new ScratchTable(directory)) {
      Path leftover = directory.resolve("spate-scratch-killed");
      RocksDB.open(leftover.toString()).close();
      try (var _ = new ScratchTable(directory)) {
        assertThat(leftover).doesNotExist();
        assertThat(directory.toFile().list()).hasSize(2);
      }
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void killedProcessLeavesNoNativeLibrary(@TempDir Path directory) throws Exception {
    assertThat(runKilledCommand(directory, "")).contains("librocksdbjni");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void loadsTheNativeLibraryFromTheConfiguredDirectory(
      @TempDir Path directory, @TempDir Path libraryDirectory) throws Exception {
    assertThat(runKilledCommand(directory, libraryDirectory.toString()))
        .contains(libraryDirectory.toRealPath() + "/");
    assertThat(libraryDirectory).isEmptyDirectory();
  }

  @Test
  void unusableTemporaryDirectoryGivesAnExceptionThatNamesIt(@TempDir Path directory)
      throws Exception {
    Path missing = directory.resolve("missing");
    assertThat(runKilledCommand(missing, "")).contains("native library from " + missing);
  }

  /** Returns the memory mappings of the process, or the message of its exception. */
  private static String runKilledCommand(Path temporaryDirectory, String libraryDirectory)
      throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Djava.io.tmpdir=" + temporaryDirectory,
            "-cp",
            System.getProperty("java.class.path"),
            KilledCommand.class.getName());
    builder.environment().put("ROCKSDB_SHAREDLIB_DIR", libraryDirectory);
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  static final class KilledCommand {
    private KilledCommand() {}

    public static void main(String[] arguments) throws Exception {
      try {
        new ScratchTable().close();
        System.out.println(Files.readString(Path.of("/proc/self/maps")));
      } catch (IllegalStateException e) {
        System.out.println(e.getMessage());
      }
      Runtime.getRuntime().halt(0);
    }
  }
}
