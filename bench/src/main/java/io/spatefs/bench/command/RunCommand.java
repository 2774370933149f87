package io.spatefs.bench.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.load.LoadPlan;
import io.spatefs.bench.load.LoadRun;
import io.spatefs.bench.target.Target;
import io.spatefs.bench.workload.BuiltInWorkload;
import io.spatefs.bench.workload.ImportedNamespace;
import io.spatefs.protocol.SpatePath;
import io.spatefs.synthetic.SyntheticNamespace;
import java.io.IOException;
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
}
