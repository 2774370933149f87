package io.spatefs.bench.probe;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Futures;
import io.spatefs.bench.report.LatencyRecorder;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.report.Report;
import io.spatefs.bench.report.ServerUsage;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The floor of latency between machines: an open-loop echo over plain TCP. */
public final class RoundTripProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoundTripProbe.class);
  private static final int TIMEOUT_MILLIS = 10_000;

  private RoundTripProbe() {}

  /** Returns each connection's bytes to it, until {@code listener} is closed. */
  public static void serveEchoes(ServerSocket listener) throws IOException {
    while (!listener.isClosed()) {
      Socket socket = listener.accept();
      Thread.ofPlatform().daemon().start(() -> echoBytes(socket));
    }
  }

  /** Sends {@code rate} messages per second to each of {@code servers}. They count as reads. */
  public static Report measureRoundTrips(
      List<HostAndPort> servers, int rate, Duration warmup, Duration duration) throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (HostAndPort server : servers) {
        sockets.add(connectSocket(server));
      }
      long firstNanos = System.nanoTime();
      long messageCount = warmup.plus(duration).toMillis() * rate / 1000;
      LatencyRecorder recorder = new LatencyRecorder(firstNanos + warmup.toNanos());
      List<Future<?>> tasks = new ArrayList<>();
      for (Socket socket : sockets) {
        tasks.add(
            threads.submit(
                () -> {
                  sendMessages(socket, firstNanos, rate, messageCount);
                  return true;
                }));
        tasks.add(
            threads.submit(
                () -> {
                  receiveEchoes(socket, messageCount, recorder);
                  return true;
                }));
      }
      for (Future<?> task : tasks) {
        Futures.getChecked(task, IOException.class);
      }
      return Report.create(
          recorder.getTimeline(), duration.toNanos() / 1e9, ServerUsage.UNKNOWN, Map.of());
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static void echoBytes(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      socket.getInputStream().transferTo(socket.getOutputStream());
    } catch (IOException e) {
      LOGGER.debug("An echo connection failed", e);
    }
  }

  private static Socket connectSocket(HostAndPort server) throws IOException {
    Socket socket = new Socket();
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.connect(new InetSocketAddress(server.getHost(), server.getPort()), TIMEOUT_MILLIS);
      return socket;
    } catch (IOException e) {
      socket.close();
      throw new IOException("cannot connect to " + server + ": " + e.getMessage(), e);
    }
  }

  /** Each message is its own scheduled time. */
  private static void sendMessages(Socket socket, long firstNanos, int rate, long messageCount)
      throws IOException {
    for (long index = 0; index < messageCount; index++) {
      long scheduledNanos = firstNanos + (long) (index * 1e9 / rate);
      while (scheduledNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      socket.getOutputStream().write(Longs.toByteArray(scheduledNanos));
    }
  }

  private static void receiveEchoes(Socket socket, long messageCount, LatencyRecorder recorder)
      throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    for (long index = 0; index < messageCount; index++) {
      recorder.recordCompletion(OperationKind.STAT, input.readLong(), System.nanoTime());
    }
  }
}
