package io.spatefs.bench.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.sun.management.UnixOperatingSystemMXBean;
import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.load.LoadPlan;
import io.spatefs.bench.load.LoadProfile;
import io.spatefs.bench.load.LoadRun;
import io.spatefs.bench.load.Progress;
import io.spatefs.bench.report.Report;
import io.spatefs.bench.target.ClientKind;
import io.spatefs.bench.tasks.TaskPlan;
import io.spatefs.bench.workload.BuiltInWorkload;
import io.spatefs.bench.workload.Layout;
import io.spatefs.bench.workload.Workload;
import io.spatefs.bench.workload.WorkloadType;
import io.spatefs.protocol.SpatePath;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that define a built-in workload and its load, on any target. */
public final class WorkloadOptions {
  private static final Duration DEFAULT_DURATION = Duration.ofSeconds(30);
  private static final int SOCKETS_PER_SESSION = 2;
  private static final int RESERVED_FILE_COUNT = 500;

  @Parameters(
      paramLabel = "WORKLOAD",
      description =
          "pipeline, write-heavy, spotify, spark-v1, spark-v2, cromwell, snakemake, python, archival, random, tasks (with --mount), or one operation: stat, stat-missing, list, create, mkdir, mkdirs, rename, rename-across, rename-directory, delete, setattr.")
  private String workloadName = "";

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Operations or tasks per second, open loop. Default: saturate.")
  private @Nullable Integer rate;

  @Option(names = "--duration", paramLabel = "DURATION", description = "Default: 30s.")
  private @Nullable Duration duration;

  @Option(
      names = "--profile",
      paramLabel = "SEGMENTS",
      description = "A varying rate, such as 3000:20s,3000-250000:60s,250000:3m.")
  private @Nullable String profile;

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      description = "Unmeasured load before the start. Default: 5s.")
  private Duration warmup = Duration.ofSeconds(5);

  @Option(
      names = "--workers",
      paramLabel = "N",
      description =
          "Workers at the peak rate. Default: one per 6.25 operations per second, at most 40,000; to saturate, 128 per core; for tasks, 32 to 512.")
  private @Nullable Integer workerCount;

  @Option(
      names = "--directories",
      paramLabel = "N",
      description =
          "Shared directories; 1 for a hot directory. Default: 1000; for an engine and tasks 16; for random, by the seed.")
  private @Nullable Integer directoryCount;

  @Option(
      names = "--files",
      paramLabel = "N",
      description = "Files in each shared directory. Default: ${DEFAULT-VALUE}.")
  private int filesPerDirectory = Layout.DEFAULT_FILES_PER_DIRECTORY;

  @Option(
      names = "--depth",
      paramLabel = "N",
      description = "Depth of the shared directories. Default: ${DEFAULT-VALUE}.")
  private int depth = Layout.DEFAULT_DEPTH;

  @Option(
      names = "--zipf",
      paramLabel = "EXPONENT",
      description =
          "Skew of the shared directories. Default: 0.99; for archival and one operation 0, which is uniform.")
  private @Nullable Double zipfExponent;

  @Option(
      names = "--root",
      paramLabel = "PATH",
      description = "The directory below which the run writes. Default: a new /bench-TIME.")
  private @Nullable String root;

  @Option(
      names = "--skip-setup",
      description = "Reuses the shared files that an earlier run made below --root.")
  private boolean skipSetup;

  @Option(
      names = "--probe-rate",
      paramLabel = "R",
      description = "Adds one light session at this rate and reports its latency apart.")
  private int probeRate;

  @Option(
      names = "--path-walk",
      description =
          "Stats every ancestor before each operation, as a mount does. For cromwell, snakemake and python.")
  private boolean pathWalk;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Also selects the shape of random. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  public BuiltInWorkload createWorkload(ClientPlan clientPlan) {
    checkArgument(!skipSetup || root != null, "--skip-setup needs --root");
    WorkloadType type = WorkloadType.parse(workloadName);
    checkArgument(
        !skipSetup || type != WorkloadType.ARCHIVAL,
        "archival deletes its trees, so it excludes --skip-setup");
    SpatePath rootPath = selectRoot(clientPlan);
    BuiltInWorkload workload =
        new BuiltInWorkload(
            type,
            new Layout(
                rootPath,
                Objects.requireNonNullElse(directoryCount, type.getDefaultDirectoryCount(seed)),
                filesPerDirectory,
                depth,
                Objects.requireNonNullElse(zipfExponent, type.getDefaultZipfExponent())),
            seed);
    if (pathWalk) {
      workload.enablePathWalk();
    }
    return workload;
  }

  private SpatePath selectRoot(ClientPlan clientPlan) {
    checkArgument(
        clientPlan.shard().count() == 1 || clientPlan.startTime() != null,
        "--shard needs --start-at");
    return root == null
        ? Layout.createRoot(Objects.requireNonNullElse(clientPlan.startTime(), Instant.now()))
        : SpatePath.parse(root);
  }

  boolean isTasks() {
    return workloadName.equals(TaskPlan.WORKLOAD_NAME);
  }

  TaskPlan createTaskPlan(List<Path> mounts, int maxFileBytes, String user, ClientPlan clientPlan) {
    LoadProfile load = createProfile();
    SpatePath rootPath = selectRoot(clientPlan);
    return new TaskPlan(
        mounts,
        new Layout(
            rootPath,
            Objects.requireNonNullElse(directoryCount, TaskPlan.DEFAULT_WORKFLOW_COUNT),
            filesPerDirectory,
            rootPath.getDepth() + 1,
            Objects.requireNonNullElse(zipfExponent, Layout.DEFAULT_ZIPF_EXPONENT)),
        load,
        Objects.requireNonNullElse(
            workerCount, TaskPlan.computeWorkerCount(load, clientPlan.shard())),
        maxFileBytes,
        warmup,
        user,
        seed);
  }

  public LoadPlan createPlan(Workload workload, ClientPlan clientPlan) {
    LoadProfile load = createProfile();
    LoadPlan plan =
        new LoadPlan(
            workload,
            load,
            Objects.requireNonNullElse(workerCount, LoadPlan.computeWorkerCount(load)),
            warmup,
            probeRate,
            seed);
    if (clientPlan.clientKind() == ClientKind.SEPARATE
        && ManagementFactory.getOperatingSystemMXBean()
            instanceof UnixOperatingSystemMXBean system) {
      long maxWorkerCount =
          (system.getMaxFileDescriptorCount() - RESERVED_FILE_COUNT) / SOCKETS_PER_SESSION;
      checkArgument(
          plan.workerCount() / clientPlan.shard().count() <= maxWorkerCount,
          "the open file limit allows %s workers per process with --clients separate; use more shards",
          maxWorkerCount);
    }
    return plan;
  }

  /** Runs the setup, unless it is to be skipped, and then the load. */
  public Report runWorkload(LoadRun run, Consumer<Progress> listener) {
    runSetup(run);
    return run.runLoad(listener);
  }

  void runSetup(LoadRun run) {
    if (!skipSetup) {
      run.runSetup();
      run.awaitOtherShards();
    }
  }

  private LoadProfile createProfile() {
    if (profile != null) {
      checkArgument(rate == null && duration == null, "--profile excludes --rate and --duration");
      return LoadProfile.parse(profile);
    }
    Duration length = Objects.requireNonNullElse(duration, DEFAULT_DURATION);
    return rate == null
        ? LoadProfile.createSaturating(length)
        : LoadProfile.createConstant(rate, length);
  }
}
