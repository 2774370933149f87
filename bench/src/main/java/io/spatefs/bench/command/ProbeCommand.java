package io.spatefs.bench.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.bench.probe.EchoProbe;
import io.spatefs.bench.probe.FsyncProbe;
import io.spatefs.bench.probe.StartProbe;
import io.spatefs.bench.report.Latencies;
import io.spatefs.protocol.config.ConfigOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "probe",
    description = "Measures the limits of this machine, or an instance's start.")
final class ProbeCommand {
  @Command(
      name = "start",
      description =
          "Adds one instance to a running cluster, times its first replies, and restores the configured fleet limits.")
  void probeStart(@Mixin ConfigOptions config) throws IOException {
    try (StartProbe probe = new StartProbe(config.loadSettings())) {
      StartProbe.Measurement measurement = probe.measureStart();
      System.out.printf(
          Locale.ROOT,
          "start: first reply after %d ms, as an owner after %d ms%n",
          measurement.firstReply().toMillis(),
          measurement.firstOwnerReply().toMillis());
    }
  }

  @Command(name = "fsync", description = "Times appends of 4 KiB, each followed by fdatasync.")
  void probeFsync(
      @Option(
              names = "--dir",
              paramLabel = "D",
              defaultValue = ".",
              description = "A directory on the disk to test.")
          Path directory,
      @Option(
              names = "--duration",
              paramLabel = "DURATION",
              defaultValue = "2s",
              description = "Default: ${DEFAULT-VALUE}.")
          Duration duration)
      throws IOException {
    Latencies latencies = FsyncProbe.measureLatencies(directory, duration);
    System.out.printf(
        Locale.ROOT,
        "fsync: p50 %.3f ms, p99 %.3f ms%n",
        latencies.getPercentileMillis(50),
        latencies.getPercentileMillis(99));
  }

  @Command(
      name = "echo",
      description = "Saturates a one-thread echo server on Spate's transport, over loopback.")
  void probeEcho(
      @Option(
              names = "--connections",
              paramLabel = "N",
              defaultValue = "64",
              description = "Default: ${DEFAULT-VALUE}.")
          int connectionCount,
      @Option(
              names = "--depth",
              paramLabel = "N",
              defaultValue = "1",
              description = "Requests in flight per connection. Default: ${DEFAULT-VALUE}.")
          int depth,
      @Option(
              names = "--duration",
              paramLabel = "DURATION",
              defaultValue = "3s",
              description = "Follows a warm-up of equal length. Default: ${DEFAULT-VALUE}.")
          Duration duration)
      throws IOException {
    checkArgument(
        connectionCount >= 1 && depth >= 1 && duration.isPositive(),
        "--connections, --depth and --duration must be above 0");
    EchoProbe.Measurement measurement = EchoProbe.measure(connectionCount, depth, duration);
    System.out.printf(
        Locale.ROOT,
        "echo, %d connections, depth %d: %,.0f/s, %.1f us of server CPU each, p50 %.3f ms%n",
        connectionCount,
        depth,
        measurement.repliesPerSecond(),
        measurement.cpuMicrosPerReply(),
        measurement.p50Millis());
  }
}
