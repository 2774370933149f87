package io.spatefs.bench.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.load.FaultInjector;
import io.spatefs.bench.load.LoadPlan;
import io.spatefs.bench.load.LoadRun;
import io.spatefs.bench.load.Progress;
import io.spatefs.bench.report.Report;
import io.spatefs.bench.target.Target;
import io.spatefs.bench.workload.BuiltInWorkload;
import io.spatefs.bench.workload.ImportedNamespace;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.SyntheticNamespace;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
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

  @Option(
      names = "--fault-interval",
      paramLabel = "DURATION",
      description =
          "Kills one instance, or freezes one for 20 s, in turn at this interval. Only shard 0 does.")
  private @Nullable Duration faultInterval;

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
    ClientPlan clientPlan = clientOptions.createPlan();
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
      Consumer<Progress> listener = clientOptions::printProgress;
      if (faultInterval == null || clientPlan.shard().index() != 0) {
        return clientOptions.publishReport(workloadOptions.runWorkload(run, listener));
      }
      try (FaultInjector faults =
          new FaultInjector(targetOptions.loadSettings(), faultInterval, plan.seed())) {
        Report report = workloadOptions.runWorkload(run, listener.andThen(faults::handleProgress));
        report.conditions().put("faults", faults.getFaults());
        return clientOptions.publishReport(report);
      }
    }
  }
}
