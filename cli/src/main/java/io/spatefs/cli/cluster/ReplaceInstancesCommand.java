package io.spatefs.cli.cluster;

import com.google.common.collect.Sets;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.control.ControlClient;
import io.spatefs.protocol.wire.FleetStatus;
import io.spatefs.protocol.wire.InstanceProcess;
import io.spatefs.protocol.wire.InstanceStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "replace-instances",
    description = "Replaces every running namenode by handoff, a tenth of the fleet at a time.")
final class ReplaceInstancesCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin ConfigOptions config = new ConfigOptions();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10m",
      description =
          "Exits with 1 after this time; the replacement continues. Default: ${DEFAULT-VALUE}.")
  Duration timeout = Duration.ZERO;

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    long startNanos = System.nanoTime();
    try (ControlClient control = new ControlClient(config.loadSettings())) {
      Set<Long> oldIds = listInstanceIds(control);
      int remainingCount = oldIds.size();
      while (remainingCount > 0) {
        // Repeated, because a newly elected assigner does not know of the request.
        control.expireInstances(oldIds);
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw new TimeoutException(
              remainingCount
                  + " of "
                  + oldIds.size()
                  + " old instances are still running; see 'spate status'");
        }
        Thread.sleep(POLL_INTERVAL);
        remainingCount = Sets.intersection(oldIds, listInstanceIds(control)).size();
      }
      spec.commandLine().getOut().println("Replaced " + oldIds.size() + " instances.");
    }
    return ExitCode.OK;
  }

  private static Set<Long> listInstanceIds(ControlClient control) throws IOException {
    FleetStatus status = control.getStatus();
    return Stream.concat(
            status.getInstancesList().stream().map(InstanceStatus::getInstanceId),
            status.getPool().getSparesList().stream().map(InstanceProcess::getInstanceId))
        .collect(Collectors.toSet());
  }
}
