package io.spatefs.testing;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Ports for servers that a test stops and restarts. They lie below the ephemeral range, and each
 * forked JVM of a build has its own, so that nothing takes the port of a stopped server.
 */
public final class TestPorts {
  private static final int FIRST_PORT = 20_000;
  private static final int BLOCK_SIZE = 16;
  private static final int BLOCK_COUNT = 750;

  // Maven numbers the concurrent forks of all modules from 1.
  private static final int INDEX_IN_BLOCK = Integer.getInteger("test.fork.number", 0) % BLOCK_SIZE;

  private static int blockIndex = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);

  private TestPorts() {}

  /** Returns {@code count} distinct loopback addresses that were unbound during the call. */
  public static synchronized List<String> findFreeAddresses(int count) throws IOException {
    List<String> addresses = new ArrayList<>();
    while (addresses.size() < count) {
      blockIndex = (blockIndex + 1) % BLOCK_COUNT;
      int port = FIRST_PORT + blockIndex * BLOCK_SIZE + INDEX_IN_BLOCK;
      try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        addresses.add("127.0.0.1:" + socket.getLocalPort());
      } catch (BindException e) {
        // Try the next port.
      }
    }
    return List.copyOf(addresses);
  }
}
