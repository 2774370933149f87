package io.spatefs.bench.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.replay.Replay;
import io.spatefs.bench.replay.ReplayPlan;
import io.spatefs.bench.target.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replay",
    sortOptions = false,
    description =
        "Replays a trace and checks its expectations. Exits with 3 if an answer is wrong, and with 1 if one is missing.",
    footer = {
      "%nA trace has one JSON object per line, setup lines first:",
      "  {\"phase\": \"setup\", \"op\": \"mkdirs\", \"path\": \"/r\"}",
      "  {\"time_us\": 9, \"worker\": 1, \"op\": \"create\", \"path\": \"/r/a\", \"expect\": \"OK\"}"
    })
final class ReplayCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TRACE", description = "A JSON Lines file or pipe of any length.")
  private Path traceFile = Path.of("");

  @Option(
      names = "--closed-loop",
      description = "Ignores time_us: each worker runs as fast as it can.")
  private boolean closedLoop;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Writes each operation's arguments, start, end and full result as JSON Lines.")
  private @Nullable Path historyFile;

  @Mixin private FaultOptions faultOptions = new FaultOptions();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects the instances that get faults. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private TargetOptions targetOptions = new TargetOptions();

  @Override
  public Integer call() throws IOException {
    faultOptions.validateInterval();
    checkDiffersFromTrace("--history", historyFile);
    checkDiffersFromTrace("--report", clientOptions.getReportFile());
    ClientPlan clientPlan = clientOptions.createPlan();
    try (Target target = targetOptions.openTarget(clientPlan)) {
      Replay replay = new Replay(new ReplayPlan(traceFile, closedLoop, historyFile), clientPlan);
      return faultOptions.runLoad(
          (listener, interruption) -> replay.run(target, listener, interruption),
          clientOptions,
          targetOptions,
          seed);
    }
  }

  private void checkDiffersFromTrace(String option, @Nullable Path output) throws IOException {
    checkArgument(
        output == null || !Files.exists(output) || !Files.isSameFile(output, traceFile),
        "%s would overwrite the trace %s",
        option,
        traceFile);
  }
}
