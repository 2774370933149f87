package io.spatefs.namenode;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.security.ClusterSecret;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFileWatchTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void namenodeExitsIfItsReadOfTheSecretHangs(@TempDir Path directory) throws Exception {
    Path secretFile = directory.resolve("secret");
    ClusterSecret.generate().write(secretFile);
    Path fifo = directory.resolve("fifo");
    assertThat(new ProcessBuilder("mkfifo", "-m", "600", fifo.toString()).start().waitFor())
        .isZero();
    try (ServerSocket servers = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      servers.setSoTimeout((int) TIMEOUT.toMillis());
      String address = "127.0.0.1:" + servers.getLocalPort();
      Path configFile =
          Files.write(
              directory.resolve("namenode.properties"),
              List.of(
                  Setting.SECRET_FILE.getKey() + "=" + secretFile,
                  Setting.COORDINATOR_ADDRESSES.getKey() + "=" + address,
                  Setting.STORE_ADDRESSES.getKey() + "=" + address));
      Process namenode =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  NamenodeMain.class.getName(),
                  configFile.toString(),
                  "1",
                  "127.0.0.1:0")
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      try {
        // It connects only after its first read of the secret.
        servers.accept().close();
        Files.move(fifo, secretFile, StandardCopyOption.ATOMIC_MOVE);

        assertThat(namenode.waitFor(TIMEOUT)).isTrue();
        assertThat(namenode.exitValue()).isZero();
      } finally {
        namenode.destroyForcibly();
      }
    }
  }
}
