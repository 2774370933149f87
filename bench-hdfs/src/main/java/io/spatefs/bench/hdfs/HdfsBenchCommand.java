package io.spatefs.bench.hdfs;

import io.spatefs.bench.command.ClientOptions;
import io.spatefs.bench.command.WorkloadOptions;
import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.load.LoadPlan;
import io.spatefs.bench.load.LoadRun;
import io.spatefs.bench.target.Target;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The entry point of {@code bench-hdfs/run.sh}. */
@Command(
    name = "bench-hdfs/run.sh",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = "Runs a built-in workload on a new HDFS NameNode with three JournalNodes.")
public final class HdfsBenchCommand implements Callable<Integer> {
  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin private ClientOptions clientOptions = new ClientOptions();

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Holds the data during the run. Default: ${DEFAULT-VALUE}.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--handlers",
      paramLabel = "N",
      description = "RPC handler threads of the NameNode. Default: ${DEFAULT-VALUE}.")
  private int handlerCount = 16;

  @Option(
      names = "--cpu-list",
      paramLabel = "LIST",
      description =
          "Pins all servers to these cores, such as 0-3, which lowers their CPU time per operation.")
  private @Nullable String cpuList;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Sets a Hadoop property of the NameNode.")
  private Map<String, String> properties = new LinkedHashMap<>();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new HdfsBenchCommand())
            .registerConverter(Duration.class, text -> Settings.parseDuration("the value", text))
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientPlan clientPlan = clientOptions.createPlan();
    LoadPlan plan =
        workloadOptions.createPlan(workloadOptions.createWorkload(clientPlan), clientPlan);
    try (HdfsCluster cluster = new HdfsCluster(parentDirectory, cpuList)) {
      cluster.start(handlerCount, properties);
      try (Target target = new HdfsTarget(cluster)) {
        return clientOptions.publishReport(
            workloadOptions.runWorkload(
                new LoadRun(target, plan, clientPlan), clientOptions::printProgress));
      }
    }
  }
}
