package io.spatefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.HandshakeFrame;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client reaches this test's server through a TCP relay on another loopback port. */
class RelayTest extends TransportFixture {
  private final ExecutorService copiers = Executors.newCachedThreadPool();
  private final List<Socket> sockets = new ArrayList<>();
  private Socket clientSide;
  private Socket serverSide;

  @AfterEach
  void closeRelay() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    copiers.shutdownNow();
  }

  @Test
  void defaultSettingsRefuseRelay() throws Exception {
    TestClient client = connectToRelay(Settings.DEFAULTS);
    startForwarding();
    client.assertRefused("the connection is relayed");
    assertThat(accepted).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void proofsCoverEndpoints(boolean removesEndpoints) throws Exception {
    TestClient client = connectToRelay(Settings.DEFAULTS);
    var input = new DataInputStream(clientSide.getInputStream());
    String endpoints = "127.0.0.1:%d to 127.0.0.1:%d".formatted(serverSide.getLocalPort(), port);
    byte[] hello =
        HandshakeFrame.parseFrom(input.readNBytes(input.readInt())).toBuilder()
            .setEndpoints(removesEndpoints ? "" : endpoints)
            .build()
            .toByteArray();
    var output = new DataOutputStream(serverSide.getOutputStream());
    output.writeInt(hello.length);
    output.write(hello);
    startForwarding();
    client.assertRefused("the server's proof is invalid");
    assertThat(accepted).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"always", "off"})
  void proxyWorksInOtherModes(String tlsMode) throws Exception {
    TestClient client = connectToRelay(Settings.DEFAULTS.with(Setting.TLS_MODE, tlsMode));
    startForwarding();
    client.assertEchoes(REQUEST);
  }

  /** A dual-stack listener sees an IPv4 client at a mapped IPv6 address. */
  @ParameterizedTest
  @ValueSource(strings = {"localhost", "127.0.0.2", "0.0.0.0"})
  void directConnectionToWildcardListenerWorks(String host) throws Exception {
    startServer(Settings.DEFAULTS.with(Setting.BIND_HOST, "0.0.0.0"));
    new TestClient(
            registerRuntime(NettyRuntime.createClient(Settings.DEFAULTS, secret)),
            host + ":" + port)
        .assertEchoes(REQUEST);
  }

  private TestClient connectToRelay(Settings settings) throws IOException {
    startServer(settings);
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      listener.setSoTimeout(TIMEOUT_SECONDS * 1000);
      var client =
          new TestClient(
              registerRuntime(NettyRuntime.createClient(settings, issueToken())),
              "127.0.0.1:" + listener.getLocalPort());
      clientSide = listener.accept();
      sockets.add(clientSide);
      serverSide = new Socket(InetAddress.getLoopbackAddress(), port);
      sockets.add(serverSide);
      return client;
    }
  }

  private void startForwarding() {
    copiers.submit(createCopier(clientSide, serverSide));
    copiers.submit(createCopier(serverSide, clientSide));
  }

  private static Callable<Long> createCopier(Socket source, Socket destination) {
    return () -> source.getInputStream().transferTo(destination.getOutputStream());
  }
}
