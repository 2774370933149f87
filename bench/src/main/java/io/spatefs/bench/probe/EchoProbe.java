package io.spatefs.bench.probe;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.report.Latencies;
import io.spatefs.bench.report.LatencyRecorder;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.client.Requests;
import io.spatefs.platform.local.FreeAddresses;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Envelope;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The bound on one namenode's rate: a server that decodes a stat request and sends it back. */
public final class EchoProbe {
  private static final ClientRequest REQUEST =
      Requests.stat(SpatePath.parse("/bench/project/batch-1/sample-100/reads-10.fastq.gz")).build();

  /** The CPU time is that of the server's thread. */
  public record Measurement(double repliesPerSecond, double cpuMicrosPerReply, double p50Millis) {}

  private EchoProbe() {}

  public static Measurement measure(int connectionCount, int depth, Duration duration)
      throws IOException {
    ClusterSecret secret = ClusterSecret.generate();
    String address = FreeAddresses.findLoopbackAddress();
    LatencyRecorder recorder = new LatencyRecorder(System.nanoTime());
    List<NettyRuntime> clients =
        Stream.generate(() -> NettyRuntime.createClient(Settings.DEFAULTS, secret))
            .limit(ClientPlan.DEFAULT.threadCount())
            .toList();
    try (NettyRuntime server = NettyRuntime.createClient(Settings.DEFAULTS, secret)) {
      server.listen(address, (connection, envelope) -> connection.send(envelope));
      for (int index = 0; index < connectionCount; index++) {
        NettyRuntime client = clients.get(index % clients.size());
        client.execute(() -> startConnection(client, address, depth, recorder));
      }
      Supplier<Long> readCpuNanos = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
      Uninterruptibles.sleepUninterruptibly(duration);
      long startCpuNanos = server.callAndWait(readCpuNanos);
      recorder.takeRecent();
      long startNanos = System.nanoTime();
      Uninterruptibles.sleepUninterruptibly(duration);
      Latencies latencies = recorder.takeRecent().reads();
      return new Measurement(
          latencies.getCount() * 1e9 / (System.nanoTime() - startNanos),
          (server.callAndWait(readCpuNanos) - startCpuNanos) / 1e3 / latencies.getCount(),
          latencies.getPercentileMillis(50));
    } finally {
      clients.forEach(NettyRuntime::close);
    }
  }

  private static void startConnection(
      Network network, String address, int depth, LatencyRecorder recorder) {
    Connection connection =
        network.connect(
            address,
            (source, echo) -> {
              recorder.recordCompletion(OperationKind.STAT, echo.getCallId(), System.nanoTime());
              sendRequest(source);
            });
    for (int index = 0; index < depth; index++) {
      sendRequest(connection);
    }
  }

  /** The call id carries the start time. */
  private static void sendRequest(Connection connection) {
    connection.send(
        Envelope.newBuilder().setCallId(System.nanoTime()).setClientRequest(REQUEST).build());
  }
}
