package io.spatefs.admin.storage;

import static org.assertj.core.api.Assertions.assertThat;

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
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                KilledCommand.class.getName())
            .start();
    assertThat(process.waitFor()).isZero();
    assertThat(directory).isEmptyDirectory();
  }

  static final class KilledCommand {
    private KilledCommand() {}

    public static void main(String[] arguments) throws Exception {
      new ScratchTable().close();
      Runtime.getRuntime().halt(0);
    }
  }
}
