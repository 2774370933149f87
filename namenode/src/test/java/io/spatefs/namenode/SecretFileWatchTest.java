package io.spatefs.namenode;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.security.ClusterSecret;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init")
class SecretFileWatchTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;
  private Path secretFile;
  private ServerSocket servers;
  private Process namenode;

  @BeforeEach
  void startNamenode() throws IOException {
    secretFile = directory.resolve("secret");
    ClusterSecret.generate().write(secretFile);
    servers = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    servers.setSoTimeout((int) TIMEOUT.toMillis());
    String address = "127.0.0.1:" + servers.getLocalPort();
    Path configFile =
        Files.write(
            directory.resolve("namenode.properties"),
            List.of(
                Setting.SECRET_FILE.getKey() + "=" + secretFile,
                Setting.COORDINATOR_ADDRESSES.getKey() + "=" + address,
                Setting.STORE_ADDRESSES.getKey() + "=" + address));
    namenode =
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
    // It connects only after its first read of the secret.
    servers.accept().close();
  }

  @AfterEach
  void stopNamenode() throws IOException {
    namenode.destroyForcibly();
    servers.close();
  }

  @Test
  void namenodeExitsIfItsReadOfTheSecretHangs() throws Exception {
    Path fifo = directory.resolve("fifo");
    runCommand("mkfifo", "-m", "600", fifo.toString());

    Files.move(fifo, secretFile, StandardCopyOption.ATOMIC_MOVE);

    assertThat(namenode.waitFor(TIMEOUT)).isTrue();
    assertThat(namenode.exitValue()).isZero();
  }

  /** Each check runs at the end of a pause, before the next read. */
  @Test
  void namenodeOutlastsRepeatedPauses() throws Exception {
    for (int round = 0; round < 11; round++) {
      runCommand("sh", "-c", "kill -STOP $0 && sleep 2.1 && kill -CONT $0", "" + namenode.pid());
      assertThat(namenode.waitFor(Duration.ofMillis(300))).isFalse();
    }
  }

  private static void runCommand(String... command) throws Exception {
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }
}
