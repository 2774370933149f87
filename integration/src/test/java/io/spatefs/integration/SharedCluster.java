package io.spatefs.integration;

import io.spatefs.client.SpateClient;
import io.spatefs.platform.local.ClusterOptions;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.protocol.config.Setting;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One real cluster of three namenodes for all tests that cause no fault. It starts on first use and
 * stops with the JVM. Each test works in its own {@link #createDirectory directory}.
 */
public final class SharedCluster {
  private static final AtomicInteger DIRECTORY_COUNT = new AtomicInteger();
  private static LocalCluster cluster;

  private SharedCluster() {}

  public static synchronized LocalCluster get() throws IOException {
    if (cluster == null) {
      cluster =
          FreshCluster.start(
              "shared",
              new ClusterOptions()
                  .setInstanceCount(3)
                  .set(Setting.INSTANCE_LIFETIME, "1d")
                  .set(Setting.AUDIT_DIRECTORY, "audit"));
    }
    return cluster;
  }

  /** Returns a new session of the superuser. */
  public static SpateClient connect() throws IOException {
    return SpateClient.connect(get().loadSettings());
  }

  /** Returns the path of a new, empty directory in which every user may write. */
  public static String createDirectory() throws IOException {
    String path = "/test-" + DIRECTORY_COUNT.incrementAndGet();
    try (SpateClient client = connect()) {
      client.mkdir(path, 0777);
    }
    return path;
  }
}
