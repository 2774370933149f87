package io.spatefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

/** Time is counted in loop iterations. */
class ConnectQueueTest {
  private static final int CLIENT_COUNT = 1_000;
  private static final int TIMEOUT = 10;
  private static final int HANDSHAKE_DURATION = 3;

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ConnectQueue queue =
      new ConnectQueue(Sockets.MAX_NEW_CONNECTIONS_PER_ITERATION, tasks::add);
  private final BitSet connectedClients = new BitSet();
  private int iteration;

  @Test
  void connectsEveryClientWhenBacklogExceedsTimeout() {
    for (; iteration < CLIENT_COUNT; iteration++) {
      for (int client = iteration % TIMEOUT; client < CLIENT_COUNT; client += TIMEOUT) {
        if (!connectedClients.get(client)) {
          startAttempt(client, iteration + TIMEOUT);
        }
      }
      int previousCount = connectedClients.cardinality();
      if (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      assertThat(connectedClients.cardinality() - previousCount)
          .isLessThanOrEqualTo(Sockets.MAX_NEW_CONNECTIONS_PER_ITERATION);
    }
    assertThat(connectedClients.cardinality()).isEqualTo(CLIENT_COUNT);
    assertThat(tasks).isEmpty();
  }

  private void startAttempt(int client, int deadline) {
    queue.add(
        () -> iteration >= deadline,
        () -> {
          if (iteration + HANDSHAKE_DURATION < deadline) {
            connectedClients.set(client);
          }
        });
  }
}
