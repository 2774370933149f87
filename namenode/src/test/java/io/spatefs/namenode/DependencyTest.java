package io.spatefs.namenode;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DependencyTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "io.spatefs.store.StoreNode",
        "org.rocksdb.RocksDB",
        "io.spatefs.store.raft.RaftNode",
        "org.postgresql.Driver"
      })
  void namenodeDoesNotDependOnStorageEngines(String className) {
    assertThatThrownBy(() -> Class.forName(className)).isInstanceOf(ClassNotFoundException.class);
  }
}
