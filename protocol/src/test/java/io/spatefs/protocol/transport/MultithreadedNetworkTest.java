package io.spatefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MultithreadedNetworkTest extends TransportFixture {
  private final List<MultithreadedNetwork> networks = new ArrayList<>();

  @Override
  Network createNetwork(Settings settings) {
    MultithreadedNetwork network = new MultithreadedNetwork(server, settings, 2, envelope -> false);
    networks.add(network);
    return network;
  }

  @Test
  void acceptsMoreConnectionsThanMayBeNewAtOnce() throws Exception {
    startServer(Settings.DEFAULTS);
    try {
      NettyRuntime runtime =
          registerRuntime(NettyRuntime.createClient(Settings.DEFAULTS, issueToken()));
      List<TestClient> clients =
          Stream.generate(() -> new TestClient(runtime, "127.0.0.1:" + port)).limit(100).toList();

      for (TestClient client : clients) {
        client.assertEchoes(REQUEST);
      }
      assertThat(accepted).hasSize(100);
    } finally {
      networks.forEach(MultithreadedNetwork::close);
    }
  }
}
