package io.spatefs.chaos.scenario;

import io.spatefs.chaos.fault.Fleet;
import io.spatefs.chaos.fault.UndoLog;
import io.spatefs.chaos.history.Operation;
import io.spatefs.chaos.load.CheckedLoad;
import io.spatefs.chaos.load.Results;
import io.spatefs.chaos.load.Stalls;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.Token;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What a running scenario works with.
 *
 * @param directory the run's own directory in the namespace
 * @param clusterDirectory where the process records of a local cluster would be
 */
public record ScenarioRun(
    Settings settings,
    Token token,
    SpatePath directory,
    Path clusterDirectory,
    Duration duration,
    SplittableRandom random,
    CheckedLoad load,
    Fleet fleet,
    Results results,
    Phases phases) {

  /** Runs one operation and records its latency. */
  Operation execute(ClientRequest.Builder request) {
    Operation operation = load.execute(request);
    results.recordLatency(operation, operation.startNanos());
    return operation;
  }

  /** Runs one operation, for which any status but {@code expected} is a violation. */
  Operation expectStatus(Status expected, ClientRequest.Builder request) {
    Operation operation = execute(request);
    checkStatus(expected, operation);
    return operation;
  }

  void checkStatus(Status expected, Operation operation) {
    if (operation.reply() != null && operation.reply().getStatus() != expected) {
      results.recordViolation("expected " + expected + ": " + operation);
    }
  }

  /** Runs {@code action}, which injects and undoes one fault, and attributes stalls to it. */
  void injectFault(String kind, UndoLog.Action action) throws IOException {
    results.logEvent(kind);
    Stalls.Fault fault = results.getStalls().beginFault(kind);
    action.run();
    fault.markEnded();
  }

  /** Keeps the instances frozen while {@code action} runs. */
  void freezeDuring(String kind, List<Long> instanceIds, UndoLog.Action action) throws IOException {
    injectFault(
        kind,
        () -> {
          try (var _ = fleet.freezeInstances(instanceIds)) {
            action.run();
          }
        });
  }

  /** Starts a phase that takes {@code 1 / divisor} of the run, and returns its end time. */
  long beginPhase(String name, int divisor) {
    phases.beginPhase(name);
    return System.nanoTime() + duration.toNanos() / divisor;
  }

  static double getMillis(Operation operation) {
    return (operation.endNanos() - operation.startNanos()) / 1e6;
  }
}
