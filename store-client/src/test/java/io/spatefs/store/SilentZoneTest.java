package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.Commit;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.ShardRoute;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Zone a has lost power. A new client assumes that its nodes have all replicas of the shard. */
class SilentZoneTest implements Network {
  private static final ShardRoute ROUTE =
      ShardRoute.newBuilder()
          .setEndPartition(1)
          .setTerm(2)
          .setLeader("c1:1")
          .addAllReplicas(List.of("a1:1", "b1:1", "c1:1"))
          .build();

  private final VirtualTimeLoop loop = new VirtualTimeLoop();

  @Override
  public Connection connect(String address, Handler handler) {
    return new Connection() {
      @Override
      public void send(Envelope envelope) {
        if (!address.startsWith("a")) {
          loop.execute(() -> handler.onMessage(this, createReply(address, envelope)));
        }
      }

      @Override
      public Principal getPrincipal() {
        return Principal.SERVER;
      }

      @Override
      public void close() {
        loop.execute(() -> handler.onClose(this));
      }
    };
  }

  private static Envelope createReply(String address, Envelope request) {
    Envelope.Builder reply = Envelope.newBuilder();
    for (StoreOperation operation : request.getStore().getRequest().getOperationsList()) {
      StoreResult.Builder result =
          reply.getStoreBuilder().getReplyBuilder().addResultsBuilder().setId(operation.getId());
      if (operation.hasLocate() || !address.equals(ROUTE.getLeader())) {
        result.setRedirect(ROUTE);
      }
    }
    return reply.build();
  }

  @Override
  public void listen(String address, Handler handler) {}

  @ParameterizedTest(name = "commit={0}")
  @ValueSource(booleans = {false, true})
  void newClientFindsTheLeaderWithinAnElectionTimeout(boolean commit) {
    var store =
        new RemoteStore(
            loop,
            this,
            Settings.DEFAULTS
                .with(Setting.STORE_ADDRESSES, "a1:1,a2:1,a3:1,b1:1,b2:1,b3:1,c1:1,c2:1,c3:1")
                .with(Setting.PARTITION_COUNT, 1)
                .with(Setting.SHARD_COUNT, 1));
    var answered = new AtomicBoolean();
    if (commit) {
      store.commit(Commit.getDefaultInstance(), _ -> answered.set(true));
    } else {
      store.readState(0, _ -> answered.set(true));
    }

    assertThat(loop.runUntil(answered::get, Duration.ofMinutes(1).toNanos())).isTrue();
    assertThat(Duration.ofNanos(loop.getMonotonicNanos()))
        .isLessThan(Settings.DEFAULTS.getDuration(Setting.STORE_ELECTION_TIMEOUT));
  }
}
