package io.spatefs.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.StoreMember;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HeartbeatSenderTest {
  private static final Set<StoreMember> PEERS =
      Set.of(StoreMember.newBuilder().setAddress("follower:1").build());

  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private final List<RaftMessage> requests = new ArrayList<>();
  private final HeartbeatSender sender =
      new HeartbeatSender(loop, new AnsweringNetwork(), new Timing(Duration.ofMillis(500)));
  private Duration roundTrip = Duration.ofMillis(2);
  private long pauseEndNanos;
  private int connectionCount;

  private final class AnsweringNetwork implements Network {
    @Override
    public Connection connect(String address, Handler handler) {
      connectionCount++;
      return new Connection() {
        @Override
        public void send(Envelope request) {
          requests.add(request.getStore().getRaft());
          Envelope reply =
              RaftTransport.wrapMessage(
                      HeartbeatSender.createResponse(requests.getLast()).toBuilder())
                  .build();
          loop.schedule(
              roundTrip.plusNanos(Math.max(0, pauseEndNanos - loop.getMonotonicNanos())),
              () -> handler.onMessage(this, reply));
        }

        @Override
        public Principal getPrincipal() {
          return Principal.SERVER;
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public void listen(String address, Handler handler) {
      throw new UnsupportedOperationException();
    }
  }

  private void renewHeartbeat() {
    sender.renewHeartbeat(RaftMessage.getDefaultInstance(), PEERS);
  }

  private void advanceTime(long millis) {
    loop.runUntil(() -> false, Duration.ofMillis(millis).toNanos());
  }

  @Test
  void nodeWhoseReplicationHangsFallsSilentAfterItsLease() {
    renewHeartbeat();
    advanceTime(5000);
    assertThat(requests).hasSize(20);
  }

  @Test
  void deposedLeaderStopsAnnouncingItsTermAtOnce() {
    RaftMessage.Builder leading = RaftMessage.newBuilder();
    leading.getHeartbeatBuilder().putLedTerms(0, 3);
    sender.renewHeartbeat(leading.build(), PEERS);
    advanceTime(250);
    renewHeartbeat();
    advanceTime(500);
    assertThat(requests)
        .filteredOn(request -> request.getHeartbeat().containsLedTerms(0))
        .hasSize(2);
  }

  @Test
  void reportsALastingDelayButNotOnePause() {
    loop.scheduleRepeating(Timing.TICK, this::renewHeartbeat);
    advanceTime(2000);
    pauseEndNanos = loop.getMonotonicNanos() + Duration.ofMillis(900).toNanos();
    advanceTime(2000);
    assertThat(requests)
        .extracting(request -> request.getHeartbeat().getRoundTripMicros())
        .containsOnly(0, 2000);
    roundTrip = Duration.ofMillis(50);
    advanceTime(800);
    assertThat(requests.getLast().getHeartbeat().getRoundTripMicros()).isEqualTo(50_000);
    assertThat(connectionCount).isOne();
  }

  @Test
  void replacesASilentConnection() {
    loop.scheduleRepeating(Timing.TICK, this::renewHeartbeat);
    roundTrip = Duration.ofHours(1);
    advanceTime(1500);
    assertThat(connectionCount).isEqualTo(2);
  }
}
