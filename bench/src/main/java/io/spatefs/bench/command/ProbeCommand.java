package io.spatefs.bench.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.spatefs.bench.probe.EchoProbe;
import io.spatefs.bench.probe.FsyncProbe;
import io.spatefs.bench.probe.RoundTripProbe;
import io.spatefs.bench.probe.StartProbe;
import io.spatefs.bench.report.Latencies;
import io.spatefs.bench.report.Report;
import io.spatefs.bench.report.ReportFiles;
import io.spatefs.protocol.config.ConfigOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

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

  @Command(
      name = "echo-server",
      description = "Echoes plain TCP, without authentication, for `probe round-trip`.")
  void serveEchoes(
      @Parameters(paramLabel = "HOST:PORT", description = "The address to listen on.")
          String address)
      throws IOException {
    HostAndPort local = parseAddress(address);
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(new InetSocketAddress(local.getHost(), local.getPort()));
      RoundTripProbe.serveEchoes(listener);
    }
  }

  @Command(
      name = "round-trip",
      description = "Times open-loop messages to each `probe echo-server`.")
  void probeRoundTrip(
      @Parameters(paramLabel = "HOST:PORT", arity = "1..*", description = "The echo servers.")
          List<String> addresses,
      @Option(
              names = "--rate",
              paramLabel = "R",
              defaultValue = "500",
              description = "Messages per second and server. Default: ${DEFAULT-VALUE}.")
          int rate,
      @Option(
              names = "--duration",
              paramLabel = "DURATION",
              defaultValue = "60s",
              description = "Follows a warm-up of 2 s. Default: ${DEFAULT-VALUE}.")
          Duration duration,
      @Option(names = "--report", paramLabel = "FILE", description = "Receives a JSON report.")
          @Nullable Path reportFile)
      throws IOException {
    checkArgument(rate >= 1 && duration.isPositive(), "--rate and --duration must be above 0");
    Report report =
        RoundTripProbe.measureRoundTrips(
            addresses.stream().map(ProbeCommand::parseAddress).toList(),
            rate,
            Duration.ofSeconds(2),
            duration);
    System.out.printf(
        Locale.ROOT,
        "round trip: p50 %.3f ms, p99 %.3f ms, p99.9 %.3f ms, worst-window p99 %.3f ms%n",
        report.reads().p50Ms(),
        report.reads().p99Ms(),
        report.reads().p999Ms(),
        report.worstWindowReadP99Ms());
    if (reportFile != null) {
      ReportFiles.write(reportFile, report);
    }
  }

  private static HostAndPort parseAddress(String address) {
    HostAndPort parsed = HostAndPort.fromString(address);
    checkArgument(
        parsed.hasPort() && !parsed.getHost().isEmpty(),
        "the address is '%s'; expected HOST:PORT",
        address);
    return parsed;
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
