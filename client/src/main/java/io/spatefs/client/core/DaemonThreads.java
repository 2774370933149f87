package io.spatefs.client.core;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Creates thread pools that do not keep the JVM running. */
public final class DaemonThreads {
  private DaemonThreads() {}

  public static ExecutorService createCachedPool(String threadName) {
    return Executors.newCachedThreadPool(
        task -> {
          Thread thread = new Thread(task, threadName);
          thread.setDaemon(true);
          return thread;
        });
  }
}
