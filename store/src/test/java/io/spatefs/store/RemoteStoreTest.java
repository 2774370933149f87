package io.spatefs.store;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class RemoteStoreTest extends MetadataStoreConformance {
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 4, "store.shard.count=4");
    cluster.startInProcess(0, 1, 2, 3);
    cluster.waitUntilHealthy();
  }

  @Override
  protected BlockingStore getStore() {
    return cluster.getStore();
  }
}
