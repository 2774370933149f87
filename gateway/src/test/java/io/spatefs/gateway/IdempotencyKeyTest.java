package io.spatefs.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.client.AsyncSpateClient;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class IdempotencyKeyTest {
  @Test
  void futureKeyIsRefusedIfTheGatewaysClockIsAsFarAhead() throws IOException {
    String address;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + socket.getLocalPort();
    }
    Settings settings =
        Settings.DEFAULTS
            .with(Setting.COORDINATOR_ADDRESSES, address)
            .with(Setting.CLIENT_MODE, "light");
    try (NettyRuntime runtime = NettyRuntime.createClient(settings, ClusterSecret.generate());
        SpateClient client = new SpateClient(AsyncSpateClient.connect(settings, runtime))) {
      long localMicros = runtime.getWallClockMicros();
      long serviceMicros = localMicros - TimeUnit.DAYS.toMicros(1);
      runtime.listen(
          address,
          (connection, call) -> {
            Envelope.Builder reply = Envelope.newBuilder();
            if (call.hasRoutingRequest()) {
              reply.getRoutingReplyBuilder().setPartitionCount(1).addAddresses(address);
            } else {
              reply.getClientReplyBuilder().setStatus(Status.OK).setTimestampMicros(serviceMicros);
            }
            connection.reply(call.getCallId(), reply);
          });

      new IdempotencyKey(1, serviceMicros).requireNotInFuture(client);
      assertThatThrownBy(() -> new IdempotencyKey(1, localMicros).requireNotInFuture(client))
          .hasMessageContaining("the service's time");
    }
  }
}
