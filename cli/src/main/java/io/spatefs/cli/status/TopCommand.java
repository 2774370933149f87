package io.spatefs.cli.status;

import io.spatefs.cli.Terminal;
import io.spatefs.observability.StatusSampler;
import io.spatefs.protocol.config.ConfigOptions;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code spate top}. */
@Command(name = "top", description = "Shows the status each second, until Ctrl-C.")
public final class TopCommand implements Callable<Integer> {
  private static final String CLEAR_SCREEN = "\033[H\033[2J";
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin ConfigOptions config = new ConfigOptions();

  @Option(
      names = {"-n", "--iterations"},
      paramLabel = "N",
      description = "Exits after N screens.")
  long iterationCount = Long.MAX_VALUE;

  @Option(
      names = "--rows",
      paramLabel = "N",
      description = "Rows of each table, busiest or unhealthy first. Default: ${DEFAULT-VALUE}.")
  int maxRowCount = 6;

  @Override
  public Integer call() throws InterruptedException {
    if (maxRowCount < 1) {
      throw new IllegalArgumentException("--rows is " + maxRowCount + "; expected at least 1");
    }
    PrintWriter output = spec.commandLine().getOut();
    try (StatusSampler sampler = new StatusSampler(config.loadSettings())) {
      for (long iteration = 0; iteration < iterationCount && !output.checkError(); iteration++) {
        Thread.sleep(iteration == 0 ? Duration.ZERO : REFRESH_INTERVAL);
        String text = StatusText.formatStatus(sampler.getStatus(), maxRowCount);
        output.println(Terminal.isAttached() ? CLEAR_SCREEN + text : text + "\n");
      }
    }
    return ExitCode.OK;
  }
}
