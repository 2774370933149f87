package io.spatefs.cli.cluster;

import com.google.common.collect.Sets;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.control.ControlClient;
import io.spatefs.protocol.wire.FleetStatus;
import io.spatefs.protocol.wire.InstanceProcess;
import io.spatefs.protocol.wire.InstanceStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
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

  private static final Duration START_TIMEOUT = Duration.ofSeconds(20);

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
      FleetStatus status = control.getStatus();
      // A starting instance may have the old code or settings, but has no id in the status yet.
      while (status.getStartingInstanceCount() > 0
          && System.nanoTime() - startNanos < START_TIMEOUT.toNanos()) {
        Thread.sleep(POLL_INTERVAL);
        status = control.getStatus();
      }
      Set<Long> oldIds = new HashSet<>(listInstanceIds(status));
      int remainingCount = oldIds.size();
      List<String> unknownAddresses = listInvokersWithUnknownSpares(status);
      while (remainingCount > 0 || !unknownAddresses.isEmpty()) {
        // Repeated, because a newly elected assigner does not know of the request.
        control.expireInstances(oldIds);
        if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) > 0) {
          throw new TimeoutException(
              remainingCount == 0
                  ? "the unavailable invokers " + unknownAddresses + " may have old spares"
                  : remainingCount
                      + " of "
                      + oldIds.size()
                      + " old instances are still running; see 'spate status'");
        }
        Thread.sleep(POLL_INTERVAL);
        status = control.getStatus();
        if (!status.getUnavailableInvokerAddressesList().containsAll(unknownAddresses)) {
          oldIds.addAll(listInstanceIds(status));
        }
        unknownAddresses = listInvokersWithUnknownSpares(status);
        remainingCount = Sets.intersection(oldIds, listInstanceIds(status)).size();
      }
      spec.commandLine().getOut().println("Replaced " + oldIds.size() + " instances.");
    }
    return ExitCode.OK;
  }

  /** The status omits the spares of an unavailable invoker. */
  private static List<String> listInvokersWithUnknownSpares(FleetStatus status) {
    return status.getPool().getEnabled() ? status.getUnavailableInvokerAddressesList() : List.of();
  }

  private static Set<Long> listInstanceIds(FleetStatus status) {
    return Stream.concat(
            status.getInstancesList().stream().map(InstanceStatus::getInstanceId),
            status.getPool().getSparesList().stream().map(InstanceProcess::getInstanceId))
        .collect(Collectors.toSet());
  }
}
