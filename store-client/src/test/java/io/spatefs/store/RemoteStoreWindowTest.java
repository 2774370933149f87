package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.StoreOperation;
import java.time.Duration;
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
        .hasSize(ReadWindow.INITIAL_SIZE + 2)
        .contains(urgent, ofOtherShard);
  }

  @Test
  void pageOfACutIsRequestedAgainOnlyAfterALongSilence() {
    VirtualTimeLoop loop = new VirtualTimeLoop();
    Settings settings = Settings.DEFAULTS.with(Setting.STORE_ADDRESSES, "a:1,b:1,c:1");
    new OperationRouter(loop, new SilentNetwork(), settings)
        .submitOperation(
            StoreOperation.newBuilder().setCutIndex(1).setRead(Read.getDefaultInstance()), _ -> {});

    loop.runUntil(() -> false, Duration.ofSeconds(10).toNanos());
    assertThat(sentOperations).filteredOn(StoreOperation::hasRead).hasSize(1);
    loop.runUntil(() -> false, Duration.ofSeconds(60).toNanos());
    assertThat(sentOperations).filteredOn(StoreOperation::hasRead).hasSizeGreaterThan(1);
  }

  @Test
  void followersShareABurstOfReadsButNoLoneRead() {
    VirtualTimeLoop loop = new VirtualTimeLoop();
    Settings settings =
        Settings.DEFAULTS
            .with(Setting.STORE_ADDRESSES, "a:1,b:1,c:1")
            .with(Setting.PARTITION_COUNT, 3)
            .with(Setting.SHARD_COUNT, 3);
    Multiset<String> readAddresses = HashMultiset.create();
    MetadataStore store =
        new RemoteStore(loop, new AnsweringNetwork(loop, readAddresses), settings);
    for (int partition = 0; partition < 3; partition++) {
      store.readState(partition, _ -> {});
    }
    for (int index = 0; index < 20; index++) {
      store.read(Read.getDefaultInstance(), _ -> {});
      loop.runUntil(() -> false, 1_000_000);
    }
    assertThat(readAddresses.elementSet()).hasSize(1);
    String leader = readAddresses.iterator().next();
    readAddresses.clear();

    IntStream.range(0, 60).forEach(_ -> store.read(Read.getDefaultInstance(), _ -> {}));
    loop.runUntil(() -> false, 1_000_000);

    assertThat(readAddresses).hasSize(60).contains("a:1", "b:1", "c:1");
    assertThat(readAddresses.count(leader)).isBetween(30, 40);
  }

  /** Answers every operation with an empty result, and records where the reads go. */
  private class AnsweringNetwork extends SilentNetwork {
    private final VirtualTimeLoop loop;
    private final Multiset<String> readAddresses;

    AnsweringNetwork(VirtualTimeLoop loop, Multiset<String> readAddresses) {
      this.loop = loop;
      this.readAddresses = readAddresses;
    }

    @Override
    public Connection connect(String address, Handler handler) {
      return new SilentNetwork() {
        @Override
        public void send(Envelope envelope) {
          Envelope.Builder reply = Envelope.newBuilder();
          for (StoreOperation operation : envelope.getStore().getRequest().getOperationsList()) {
            readAddresses.add(address, operation.hasRead() ? 1 : 0);
            reply.getStoreBuilder().getReplyBuilder().addResultsBuilder().setId(operation.getId());
          }
          loop.execute(() -> handler.onMessage(this, reply.build()));
        }
      };
    }
  }

  /** Records requests and answers none. */
  private class SilentNetwork implements Network, Connection {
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
