package io.spatefs.cli.status;

import io.spatefs.observability.ClusterStatus;
import io.spatefs.observability.StatusSampler;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code spate status}. */
@Command(
    name = "status",
    description =
        "Shows the fleet, its load and the store. Exits with 1 if the cluster cannot serve.")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin ConfigOptions config = new ConfigOptions();

  @Option(names = "--json", description = "Prints JSON.")
  boolean json;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "Waits until there is no problem at all; exits with 1 after DURATION.")
  @Nullable Duration timeout;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Settings settings = config.loadSettings();
    try (StatusSampler sampler = new StatusSampler(settings, BucketCheck.createCheck(settings))) {
      ClusterStatus status = sampler.getStatus();
      while (timeout != null
          && !status.problems().isEmpty()
          && System.nanoTime() - startNanos < timeout.toNanos()) {
        Thread.sleep(POLL_INTERVAL);
        status = sampler.getStatus();
      }
      spec.commandLine()
          .getOut()
          .println(json ? status.toJson() : StatusText.formatStatus(status, Integer.MAX_VALUE));
      boolean succeeded = timeout == null ? status.ready() : status.problems().isEmpty();
      return succeeded ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }
}
