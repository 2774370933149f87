package io.spatefs.cli.cluster;

import io.spatefs.platform.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "down",
    description = "Ends the processes of the cluster in DIR and keeps its data.")
final class DownCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "As given to 'cluster up'.")
  Path directory = Path.of("");

  @Override
  public Integer call() throws IOException {
    LocalCluster.open(directory).close();
    return ExitCode.OK;
  }
}
