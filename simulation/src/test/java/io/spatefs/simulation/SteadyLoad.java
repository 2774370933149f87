package io.spatefs.simulation;

import static io.spatefs.simulation.runtime.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Workers that repeat a task through direct and light sessions, and require every success. */
final class SteadyLoad {
  private static final int CLIENT_COUNT = 8;
  private static final int WORKER_COUNT = 48;

  private final Scenario scenario;
  private final List<SimulatedClient> clients;
  private long longestNanos;
  private int runningWorkerCount = WORKER_COUNT;
  private boolean stopped;

  SteadyLoad(Scenario scenario) {
    this(
        scenario,
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(index -> index < 2 ? ClientMode.DIRECT : ClientMode.LIGHT)
            .map(mode -> scenario.cluster.addClient(Principal.SERVER, mode))
            .toList());
  }

  SteadyLoad(Scenario scenario, List<SimulatedClient> clients) {
    this.scenario = scenario;
    this.clients = clients;
    for (int index = 0; index < WORKER_COUNT; index++) {
      runStep(scenario.makeDirectory(SpatePath.ROOT.resolve("w" + index)), 0);
    }
  }

  /** Returns the longest operation that has ended since the previous call. */
  Duration takeLongestLatency() {
    Duration longest = Duration.ofNanos(longestNanos);
    longestNanos = 0;
    return longest;
  }

  void stopWorkers() {
    stopped = true;
    scenario.waitUntil(() -> runningWorkerCount == 0);
  }

  private void runStep(SpatePath root, int step) {
    if (stopped) {
      runningWorkerCount--;
      return;
    }
    long startNanos = scenario.scheduler.getNanos();
    scenario
        .scheduler
        .drawElement(clients)
        .startOperation(
            createRequest(root, step),
            reply -> {
              assertThat(reply.getStatus()).isEqualTo(Status.OK);
              longestNanos = Math.max(longestNanos, scenario.scheduler.getNanos() - startNanos);
              scenario.scheduler.schedule(
                  scenario.scheduler.drawNanos(20 * MILLISECOND, 100 * MILLISECOND),
                  () -> runStep(root, step + 1));
            });
  }

  private static ClientRequest.Builder createRequest(SpatePath root, int step) {
    SpatePath directory = root.resolve("d" + step / 6);
    SpatePath output = root.resolve("output");
    return switch (step % 6) {
      case 0 -> Requests.mkdir(directory, Requests.DEFAULT_DIRECTORY_MODE);
      case 1 -> Scenario.createFile(directory.resolve("f"));
      case 2 -> Requests.rename(directory.resolve("f"), output, true);
      case 3 -> Requests.stat(output);
      case 4 -> Requests.list(root, 10);
      default -> Requests.delete(directory, false);
    };
  }
}
