package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.platform.local.LocalCluster;
import io.spatefs.platform.local.Role;
import io.spatefs.protocol.control.ControlClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every listener of a real cluster names the fault of a bad frame, and keeps serving. */
class BadFrameIT {
  @ParameterizedTest
  @CsvSource({"7fffffff0000, frame has 2147483647 bytes", "00000003ffffff, frame is malformed"})
  void badFrameClosesOnlyItsConnection(String hexadecimalFrame, String expectedMessage)
      throws IOException {
    LocalCluster cluster = SharedCluster.get();
    String directory = SharedCluster.createDirectory();
    List<ProcessHandle> processes = cluster.findAllProcesses();
    List<String> addresses = new ArrayList<>();
    Role.SERVERS.forEach(
        role -> addresses.addAll(cluster.loadSettings().getAddresses(role.getAddressSetting())));
    try (ControlClient control = new ControlClient(cluster.loadSettings())) {
      control
          .getStatus()
          .getInstancesList()
          .forEach(instance -> addresses.add(instance.getAddress()));
    }
    for (String address : addresses) {
      try (Socket socket =
          new Socket(InetAddress.getLoopbackAddress(), URI.create("//" + address).getPort())) {
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(HexFormat.of().parseHex(hexadecimalFrame));
        assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .as(address)
            .contains(expectedMessage);
      }
    }
    Cli.runInProcess(cluster, "fs", "touch", directory + "/after").requireOutput();
    assertThat(cluster.findAllProcesses()).containsAll(processes);
  }
}
