package io.spatefs.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.store.PartitionRules;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RaftTransportTest {
  /** 20 Mbit/s. */
  private static final long NANOS_PER_BYTE = 400;

  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private final RaftTransport transport = new RaftTransport(loop, new SlowNetwork());
  private long busyUntilNanos;
  private int closeCount;

  /** Answers each request once it and all earlier ones have been transmitted. */
  private final class SlowNetwork implements Network {
    @Override
    public Connection connect(String address, Handler handler) {
      return new Connection() {
        @Override
        public void send(Envelope request) {
          long nowNanos = loop.getMonotonicNanos();
          busyUntilNanos =
              Math.max(busyUntilNanos, nowNanos) + NANOS_PER_BYTE * request.getSerializedSize();
          loop.schedule(
              Duration.ofNanos(busyUntilNanos - nowNanos),
              () -> handler.onMessage(this, Envelope.getDefaultInstance()));
        }

        @Override
        public Principal getPrincipal() {
          return Principal.SERVER;
        }

        @Override
        public void close() {
          closeCount++;
        }
      };
    }

    @Override
    public void listen(String address, Handler handler) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void largeEntryExtendsTheReconnectTimeoutOnlyUntilItIsAnswered() {
    RaftMessage.Builder largeRequest = RaftMessage.newBuilder();
    largeRequest
        .getAppendBuilder()
        .addEntriesBuilder()
        .setData(ByteString.copyFrom(new byte[PartitionRules.MAX_OPERATION_BYTES]));
    transport.sendRequest(RaftMessage.newBuilder());
    transport.sendRequest(largeRequest);
    loop.scheduleRepeating(Timing.TICK, () -> transport.sendRequest(RaftMessage.newBuilder()));
    loop.runUntil(() -> false, Duration.ofSeconds(6).toNanos());
    assertThat(closeCount).isZero();

    busyUntilNanos += Duration.ofHours(1).toNanos();
    loop.runUntil(() -> false, Duration.ofMillis(1_200).toNanos());
    assertThat(closeCount).isOne();
  }
}
