package io.spatefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.control.ControlClient;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.FleetStatus;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ControlClientTest extends TransportFixture {
  private static final Duration REPLY_DELAY = Duration.ofMillis(3_100);

  private boolean droppedRequest;

  @Test
  void waitsForASlowAssignerThatDropsTheFirstRequest() throws IOException {
    startServer(Settings.DEFAULTS);
    Settings settings =
        Settings.DEFAULTS
            .with(Setting.SECRET_FILE, getSecretFile())
            .with(Setting.COORDINATOR_ADDRESSES, "127.0.0.1:" + port);

    try (ControlClient control = new ControlClient(settings)) {
      assertThat(control.getStatus().getReady()).isTrue();
    }
  }

  @Test
  void reportsWhyAllCoordinatorsRefuse() throws IOException {
    startServer(Settings.DEFAULTS.with(Setting.TLS_MODE, "always"));
    Settings settings =
        Settings.DEFAULTS
            .with(Setting.SECRET_FILE, getSecretFile())
            .with(Setting.COORDINATOR_ADDRESSES, "127.0.0.1:" + port);
    try (ControlClient control = new ControlClient(settings)) {
      assertThatThrownBy(control::getStatus).hasMessageContaining("the server requires TLS");
    }
  }

  @Override
  void handleMessage(Connection connection, Envelope request) {
    if (!droppedRequest) {
      droppedRequest = true;
      return;
    }
    var status = CoordinatorMessage.newBuilder().setStatus(FleetStatus.newBuilder().setReady(true));
    server.schedule(
        REPLY_DELAY,
        () -> connection.reply(request.getCallId(), Envelope.newBuilder().setCoordinator(status)));
  }
}
