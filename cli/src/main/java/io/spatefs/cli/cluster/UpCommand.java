package io.spatefs.cli.cluster;

import io.spatefs.namenode.NamenodeOptions;
import io.spatefs.observability.CoordinatorEndpoint;
import io.spatefs.platform.local.ClusterOptions;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "up",
    description =
        "Starts three store nodes, three coordinators and an invoker on loopback, and returns when they are ready. Restarts the cluster that DIR already holds.")
final class UpCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "Directory for configuration, secrets, data and logs.")
  Path directory = Path.of("");

  @Option(
      names = "--instances",
      paramLabel = "N",
      description = "Fixes the number of namenodes. Default: autoscaled to this machine.")
  @Nullable Integer instanceCount;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "First port of a new cluster. Default: free ports.")
  @Nullable Integer basePort;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description =
          "Divides a new cluster into 3 to 9 zones, each with a store node and an invoker.")
  @Nullable Integer zoneCount;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Saves a setting in the cluster's configuration.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--store-only",
      description = "Starts only the store nodes, for a bulk import or a restore.")
  boolean storeOnly;

  @Override
  public Integer call() throws IOException {
    ClusterOptions options =
        new ClusterOptions().setBasePort(basePort).setDetached(true).setStoreOnly(storeOnly);
    ConfigOptions.parseOverrides(overrides).forEach(options::set);
    if (zoneCount != null) {
      options.setZoneCount(zoneCount);
    }
    if (instanceCount != null) {
      if (instanceCount < 1) {
        throw new IllegalArgumentException(
            "--instances is " + instanceCount + "; expected at least 1");
      }
      options.setInstanceCount(instanceCount);
    }
    // The other roles report a bad value by exiting, but the invoker would restart a namenode.
    NamenodeOptions.from(Settings.DEFAULTS.withAll(options.getOverrides()));
    LocalCluster cluster = LocalCluster.start(directory, options);
    PrintWriter output = spec.commandLine().getOut();
    output.println("# The cluster is ready.");
    CoordinatorEndpoint.findPageUrl(cluster.loadSettings())
        .ifPresent(url -> output.println("# Status page: " + url));
    output.println(
        "export SPATE_CONFIG='" + cluster.getClientConfig().toString().replace("'", "'\\''") + "'");
    return ExitCode.OK;
  }
}
