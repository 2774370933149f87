package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.transport.NettyRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only the other store nodes reach node 0, which leads. */
class RelayTest {
  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        new TestCluster(
            directory, 3, "store.shard.count=1", "partition.count=" + CommitLoad.PARTITION_COUNT);
    cluster.startInProcess(0, 1, 2);
    cluster.waitUntilHealthy();
  }

  @Test
  void commitsContinueDuringAndAfterANetworkPartition() {
    CommitLoad load = new CommitLoad(cluster);
    load.awaitCommits(5);

    cluster.getAdmin().partitionFromClients(cluster.getAddress(0), Duration.ofHours(1));
    load.awaitCommits(100);
    cluster.getAdmin().partitionFromClients(cluster.getAddress(0), Duration.ZERO);
    load.awaitCommits(100);

    load.verifyReplicas();
  }

  @Test
  void commitBypassesALeaderWhoseAddressRefusesConnections() {
    try (NettyRuntime runtime = NettyRuntime.createOperator(cluster.getSettings())) {
      Network refusing =
          new Network() {
            @Override
            public Connection connect(String address, Handler handler) {
              // No node runs at the fourth address.
              return runtime.connect(
                  address.equals(cluster.getAddress(0)) ? cluster.getAddress(3) : address, handler);
            }

            @Override
            public void listen(String address, Handler handler) {}
          };
      var store =
          new BlockingStore(runtime, new RemoteStore(runtime, refusing, cluster.getSettings()));

      assertThat(store.claim(0, 0, 1).getEpoch()).isEqualTo(1);
      assertThat(store.commit(0, 1, 1, BlockingStore.createPut("a", "b")))
          .isEqualTo(MetadataStore.CommitResult.DURABLE);
    }
  }
}
