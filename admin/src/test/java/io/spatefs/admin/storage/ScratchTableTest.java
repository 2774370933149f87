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
}
