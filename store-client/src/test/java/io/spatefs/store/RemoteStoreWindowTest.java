package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.StoreOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RemoteStoreWindowTest {
  private final List<StoreOperation> sentOperations = new ArrayList<>();

  @Test
  void backlogDelaysNeitherUrgentReadsNorOtherShards() {
    VirtualTimeLoop loop = new VirtualTimeLoop();
    Settings settings =
        Settings.DEFAULTS
            .with(Setting.STORE_ADDRESSES, "a:1,b:1,c:1")
            .with(Setting.PARTITION_COUNT, 2)
            .with(Setting.SHARD_COUNT, 2);
    MetadataStore store = new RemoteStore(loop, new SilentNetwork(), settings);
    Read urgent = Read.newBuilder().setUrgent(true).build();
    Read ofOtherShard = Read.newBuilder().setPartition(1).build();

    IntStream.range(0, 1_000).forEach(_ -> store.read(Read.getDefaultInstance(), _ -> {}));
    store.read(urgent, _ -> {});
    store.read(ofOtherShard, _ -> {});
    loop.runUntil(() -> false, 1);

    assertThat(sentOperations)
        .extracting(StoreOperation::getRead)
        .hasSize(ReadWindow.MIN_SIZE + 2)
        .contains(urgent, ofOtherShard);
  }

  /** Records requests and answers none. */
  private final class SilentNetwork implements Network, Connection {
    @Override
    public Connection connect(String address, Handler handler) {
      return this;
    }

    @Override
    public void listen(String address, Handler handler) {}

    @Override
    public void send(Envelope envelope) {
      sentOperations.addAll(envelope.getStore().getRequest().getOperationsList());
    }

    @Override
    public Principal getPrincipal() {
      return Principal.SERVER;
    }

    @Override
    public void close() {}
  }
}
