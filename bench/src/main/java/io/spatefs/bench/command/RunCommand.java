package io.spatefs.bench.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.load.LoadPlan;
import io.spatefs.bench.load.LoadRun;
import io.spatefs.bench.report.LatencyRecorder;
import io.spatefs.bench.report.Report;
import io.spatefs.bench.report.ReportFiles;
import io.spatefs.bench.report.ServerUsage;
import io.spatefs.bench.target.MountTarget;
import io.spatefs.bench.target.Target;
import io.spatefs.bench.workload.BuiltInWorkload;
import io.spatefs.bench.workload.ImportedNamespace;
import io.spatefs.protocol.SpatePath;
import io.spatefs.synthetic.SyntheticNamespace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    sortOptions = false,
    description =
        "Runs a built-in workload and checks every answer. Exits with 3 if one is wrong, and with 1 if one is missing.")
final class RunCommand implements Callable<Integer> {
  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions();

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

  @Option(
      names = "--mount",
      paramLabel = "DIRECTORY",
      description =
          "Makes system calls below this mount point. If it is repeated, each operation draws one.")
  private List<Path> mountPoints = new ArrayList<>();

  @Option(
      names = "--call-report",
      paramLabel = "FILE",
      description = "With --mount: writes a second report, whose operations are the system calls.")
  private @Nullable Path callReportFile;

  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private TargetOptions targetOptions = new TargetOptions();

  @Override
  public Integer call() throws IOException {
    faultOptions.validateInterval();
    ClientPlan clientPlan = clientOptions.createPlan();
    BuiltInWorkload workload = workloadOptions.createWorkload(clientPlan);
    checkArgument(
        (coldFraction != 0) == (coldNamespace != null),
        "--cold-fraction and --cold-namespace need each other");
    checkArgument(callReportFile == null || !mountPoints.isEmpty(), "--call-report needs --mount");
    ClientOptions.validateReportFile("--call-report", callReportFile);
    if (coldNamespace != null) {
      workload.addColdReads(
          new ImportedNamespace(SyntheticNamespace.parse(coldNamespace), SpatePath.parse(coldRoot)),
          coldFraction);
    }
    LoadPlan plan = workloadOptions.createPlan(workload, clientPlan);
    try (Target target = openTarget(clientPlan)) {
      LoadRun run = new LoadRun(target, plan, clientPlan);
      workloadOptions.runSetup(run);
      LatencyRecorder calls = new LatencyRecorder(clientPlan.computeStartNanos(plan.warmup()));
      if (callReportFile != null && target instanceof MountTarget mounts) {
        mounts.recordCalls(calls);
      }
      return faultOptions.runLoad(
          (listener, interruption) -> {
            Report report = run.runLoad(listener, interruption);
            writeCallReport(calls, report.durationSeconds());
            return report;
          },
          clientOptions,
          targetOptions,
          plan.seed());
    }
  }

  private void writeCallReport(LatencyRecorder calls, double durationSeconds) throws IOException {
    if (callReportFile != null) {
      ReportFiles.write(
          callReportFile,
          Report.create(calls.getTimeline(), durationSeconds, ServerUsage.UNKNOWN, Map.of()));
    }
  }

  private Target openTarget(ClientPlan clientPlan) throws IOException {
    mountPoints.forEach(
        path -> checkArgument(Files.isDirectory(path), "--mount %s is not a directory", path));
    Target cluster = targetOptions.openTarget(clientPlan);
    return mountPoints.isEmpty() ? cluster : new MountTarget(cluster, mountPoints);
  }
}
