package io.spatefs.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.Envelope;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeartbeatSenderTest {
  private static final String ADDRESS = "follower:1";
  private static final AppendEntriesRequest JRAFT_HEARTBEAT =
      AppendEntriesRequest.newBuilder().setTerm(3).buildPartial();

  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private int sentCount;
  private boolean leading = true;
  private final HeartbeatSender sender =
      new HeartbeatSender(
          new RaftTransport(loop, new AnsweringNetwork()),
          Duration.ofMillis(100),
          Duration.ofMillis(1050),
          () -> leading,
          request -> RaftCodec.encodeMessage(request).build());

  private final class AnsweringNetwork implements Network {
    @Override
    public Connection connect(String address, Handler handler) {
      return new Connection() {
        @Override
        public void send(Envelope request) {
          sentCount++;
          Envelope reply = Envelope.newBuilder().setReplyTo(request.getCallId()).build();
          loop.execute(() -> handler.onMessage(this, reply));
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

  @BeforeEach
  void startSender() {
    sender.recordRequest(ADDRESS, JRAFT_HEARTBEAT);
    sender.scheduleHeartbeats();
  }

  private void advanceTime(long millis) {
    loop.runUntil(() -> false, Duration.ofMillis(millis).toNanos());
  }

  @Test
  void leaderWhoseReplicationHangsFallsSilentAfterItsLease() {
    advanceTime(5000);
    assertThat(sentCount).isEqualTo(10);
  }

  @Test
  void deposedLeaderFallsSilentAtOnce() {
    advanceTime(250);
    leading = false;
    advanceTime(500);
    assertThat(sentCount).isEqualTo(2);
  }

  @Test
  void replyStandsInOnlyForAnEarlierHeartbeatOfItsTerm() {
    advanceTime(150);
    assertThat(sender.findReply(ADDRESS, JRAFT_HEARTBEAT, 0)).isNotNull();
    assertThat(sender.findReply(ADDRESS, JRAFT_HEARTBEAT, loop.getMonotonicNanos())).isNull();
    var laterTerm = JRAFT_HEARTBEAT.toBuilder().setTerm(4).buildPartial();
    var probe = JRAFT_HEARTBEAT.toBuilder().setData(ByteString.EMPTY).buildPartial();
    var append = JRAFT_HEARTBEAT.toBuilder();
    append.addEntriesBuilder();
    assertThat(sender.findReply(ADDRESS, laterTerm, 0)).isNull();
    assertThat(sender.findReply(ADDRESS, probe, 0)).isNull();
    assertThat(sender.findReply(ADDRESS, append.buildPartial(), 0)).isNull();
  }
}
