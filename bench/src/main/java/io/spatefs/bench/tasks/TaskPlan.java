package io.spatefs.bench.tasks;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.bench.load.LoadProfile;
import io.spatefs.bench.load.Shard;
import io.spatefs.bench.workload.Layout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The load of the {@code tasks} workload.
 *
 * @param mounts the same directory of one file system, as each of its mounts shows it
 * @param layout its directories are the workflows, and its files the inputs of each
 * @param profile in tasks per second, of all shards
 * @param workerCount of all shards
 * @param user the local account of the workers, if root starts them
 */
public record TaskPlan(
    List<Path> mounts,
    Layout layout,
    LoadProfile profile,
    int workerCount,
    int maxFileBytes,
    Duration warmup,
    String user,
    long seed) {
  public static final String WORKLOAD_NAME = "tasks";
  public static final int DEFAULT_WORKFLOW_COUNT = 16;
  public static final int MAX_FILE_BYTES = 256 * 1024;

  /** The scripts and a task's stdout need this much. */
  private static final int MIN_FILE_SIZE_LIMIT = 4096;

  private static final int MIN_DEFAULT_WORKER_COUNT = 32;
  private static final int MAX_DEFAULT_WORKER_COUNT = 512;
  private static final int MAX_INPUT_COUNT = 100_000;

  public TaskPlan {
    checkArgument(!mounts.isEmpty(), "the workload tasks needs --mount");
    for (Path mount : mounts) {
      checkArgument(Files.isDirectory(mount), "--mount is %s; expected a directory", mount);
    }
    checkArgument(
        maxFileBytes >= MIN_FILE_SIZE_LIMIT && maxFileBytes <= MAX_FILE_BYTES,
        "--max-file-bytes is %s; expected %s to %s",
        maxFileBytes,
        MIN_FILE_SIZE_LIMIT,
        MAX_FILE_BYTES);
    checkArgument(
        (long) layout.directoryCount() * layout.filesPerDirectory() <= MAX_INPUT_COUNT,
        "--directories times --files must be at most %s for tasks",
        MAX_INPUT_COUNT);
  }

  /** Returns the default number of workers, which sustains the peak rate at 250 ms a task. */
  public static int computeWorkerCount(LoadProfile profile, Shard shard) {
    long workersPerShard =
        profile.isSaturating() ? 0 : (long) profile.getPeakRate() / 4 / shard.count();
    return shard.count()
        * Math.clamp(workersPerShard, MIN_DEFAULT_WORKER_COUNT, MAX_DEFAULT_WORKER_COUNT);
  }

  /** Returns the root of the run on the mount {@code index} modulo the number of mounts. */
  Path getRoot(int index) {
    return mounts
        .get(index % mounts.size())
        .toAbsolutePath()
        .resolve(layout.root().toString().substring(1));
  }
}
