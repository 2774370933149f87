package io.spatefs.bench.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.load.LoadPlan;
import io.spatefs.bench.load.LoadRun;
import io.spatefs.bench.target.ServerSampler;
import io.spatefs.bench.target.Target;
import io.spatefs.bench.tasks.TaskPlan;
import io.spatefs.bench.tasks.TaskRun;
import io.spatefs.bench.workload.BuiltInWorkload;
import io.spatefs.bench.workload.ImportedNamespace;
import io.spatefs.protocol.SpatePath;
import io.spatefs.synthetic.SyntheticNamespace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "run",
    sortOptions = false,
    description =
        "Runs a built-in workload and checks every answer. Exits with 3 if one is wrong, and with 1 if one is missing.")
final class RunCommand implements Callable<Integer> {
  private static final String SPATE_MOUNT_TYPE = "fuse.spate";
  private static final ImmutableList<String> OPTIONS_EXCLUDED_BY_TASKS =
      ImmutableList.of(
          "--clients",
          "--cold-fraction",
          "--cold-namespace",
          "--cold-root",
          "--depth",
          "--path-walk",
          "--probe-rate",
          "--skip-setup",
          "--threads");

  @Spec private CommandSpec spec = CommandSpec.create();

  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions();

  @Option(
      names = "--mount",
      paramLabel = "DIR",
      description =
          "For tasks: a directory of any file system. Repeat it for each mount that shows that directory.")
  private List<Path> mounts = new ArrayList<>();

  @Option(
      names = "--max-file-bytes",
      paramLabel = "N",
      description =
          "For tasks: the size of the largest file. With 4096, the mounts need no shared content.directory. Default: 262144.")
  private @Nullable Integer maxFileBytes;

  @Mixin private FaultOptions faultOptions = new FaultOptions();

  @Option(
      names = "--cold-fraction",
      paramLabel = "F",
      description =
          "The fraction of operations that read an imported namespace uniformly. Default: ${DEFAULT-VALUE}.")
  private double coldFraction;

  @Option(
      names = "--cold-namespace",
      paramLabel = "SPEC",
      description = "The --synthetic argument of that import.")
  private @Nullable String coldNamespace;

  @Option(
      names = "--cold-root",
      paramLabel = "PATH",
      description = "The destination of that import. Default: ${DEFAULT-VALUE}.")
  private String coldRoot = "/archive";

  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private TargetOptions targetOptions = new TargetOptions();

  @Override
  public Integer call() throws IOException {
    faultOptions.validateInterval();
    ClientPlan clientPlan = clientOptions.createPlan();
    if (workloadOptions.isTasks()) {
      return runTasks(clientPlan);
    }
    checkArgument(mounts.isEmpty(), "--mount is only for the workload tasks");
    checkArgument(maxFileBytes == null, "--max-file-bytes is only for the workload tasks");
    BuiltInWorkload workload = workloadOptions.createWorkload(clientPlan);
    checkArgument(
        (coldFraction != 0) == (coldNamespace != null),
        "--cold-fraction and --cold-namespace need each other");
    if (coldNamespace != null) {
      workload.addColdReads(
          new ImportedNamespace(SyntheticNamespace.parse(coldNamespace), SpatePath.parse(coldRoot)),
          coldFraction);
    }
    LoadPlan plan = workloadOptions.createPlan(workload, clientPlan);
    try (Target target = targetOptions.openTarget(clientPlan)) {
      LoadRun run = new LoadRun(target, plan, clientPlan);
      workloadOptions.runSetup(run);
      return faultOptions.runLoad(run::runLoad, clientOptions, targetOptions, plan.seed());
    }
  }

  private int runTasks(ClientPlan clientPlan) throws IOException {
    for (String option : OPTIONS_EXCLUDED_BY_TASKS) {
      checkArgument(
          !spec.commandLine().getParseResult().hasMatchedOption(option),
          "the workload tasks excludes %s",
          option);
    }
    TaskPlan plan =
        workloadOptions.createTaskPlan(
            mounts,
            Objects.requireNonNullElse(maxFileBytes, TaskPlan.MAX_FILE_BYTES),
            targetOptions.getUser(),
            clientPlan);
    boolean hasCluster =
        targetOptions.hasConfiguration()
            && Files.getFileStore(mounts.getFirst()).type().equals(SPATE_MOUNT_TYPE);
    checkArgument(
        hasCluster || !faultOptions.hasFaults(),
        "--fault-interval needs a mount of Spate, and --config or SPATE_CONFIG");
    try (Target target = hasCluster ? targetOptions.openTarget(clientPlan) : null;
        TaskRun run = new TaskRun(plan, clientPlan)) {
      run.runSetup();
      ServerSampler servers = target == null ? () -> null : target;
      return faultOptions.runLoad(
          (listener, interruption) -> run.runLoad(servers, listener, interruption),
          clientOptions,
          targetOptions,
          plan.seed());
    }
  }
}
