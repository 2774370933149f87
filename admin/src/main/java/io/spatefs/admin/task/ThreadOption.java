package io.spatefs.admin.task;

import picocli.CommandLine.Option;

/** The picocli mixin for {@code --threads}. */
public final class ThreadOption {
  private static final int MAX_THREAD_COUNT = 1024;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Worker threads. Default: two per core, at most 32.")
  private int threadCount = Math.min(32, 2 * Runtime.getRuntime().availableProcessors());

  public int getThreadCount() {
    if (threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
      throw new IllegalArgumentException(
          "--threads is " + threadCount + "; expected 1 to " + MAX_THREAD_COUNT);
    }
    return threadCount;
  }
}
