package io.spatefs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spatefs.cli.SpateCommand;
import io.spatefs.platform.local.FreeAddresses;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.security.AuthenticationException;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.security.ExpiryClock;
import io.spatefs.protocol.security.Handshake;
import io.spatefs.protocol.security.Token;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.HandshakeFrame;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityCommandsTest {
  private final StringWriter output = new StringWriter();
  private Path secretFile;
  private Path tokenFile;
  private String secretOption;

  private int runCommand(String... arguments) {
    var writer = new PrintWriter(output, true);
    return SpateCommand.createCommandLine(arguments)
        .setOut(writer)
        .setErr(writer)
        .execute(arguments);
  }

  private Token issueToken() {
    assertThat(
            runCommand(
                "token",
                "issue",
                "ada",
                "--groups=lab,staff",
                "--output=" + tokenFile,
                secretOption))
        .isZero();
    return Token.read(tokenFile);
  }

  @BeforeEach
  void generateSecret(@TempDir Path directory) {
    secretFile = directory.resolve("cluster.secret");
    tokenFile = directory.resolve("ada.token");
    secretOption = "--set=secret.file=" + secretFile;
    assertThat(runCommand("secret", "generate", secretFile.toString())).isZero();
  }

  @Test
  void issuesAndRevokesTokenWithoutPrintingIt() {
    Token token = issueToken();
    assertThat(token.getPrincipal())
        .isEqualTo(new Principal("ada", List.of("lab", "staff"), false, false));
    assertThat(runCommand("token", "revoke", token.getClaims().getId(), secretOption)).isZero();
    assertThat(secretFile).content().contains("revoked." + token.getClaims().getId());
    assertThat(output.toString())
        .contains(token.getClaims().getId())
        .doesNotContain(token.encode());
  }

  @Test
  void rotatesInTwoSteps() throws IOException {
    String previousKey = Files.readString(secretFile);
    long previousKeyId = issueToken().getClaims().getKeyId();
    assertThat(runCommand("secret", "rotate", secretOption)).isZero();
    assertThat(secretFile).content().contains(previousKey).hasLineCount(2);
    assertThat(issueToken().getClaims().getKeyId()).isNotEqualTo(previousKeyId);
    assertThat(runCommand("secret", "rotate", "--retire", secretOption)).isZero();
    assertThat(secretFile)
        .content()
        .doesNotContain(previousKey)
        .hasLineCount(2)
        .endsWith("retired." + Long.toHexString(previousKeyId) + "\n");
  }

  @Test
  void badInputLeavesTheSecretUnchanged() throws IOException {
    String expected = Files.readString(secretFile);
    assertThat(runCommand("secret", "generate", secretFile.toString())).isNotZero();
    assertThat(runCommand("token", "issue", "ada", "--output=" + secretFile, secretOption))
        .isNotZero();
    assertThat(runCommand("token", "revoke", "ada", secretOption)).isNotZero();
    assertThat(secretFile).hasContent(expected);
  }

  /** Any account that can open the lock file could block all revocations. */
  @Test
  void updateLeavesOnlyOwnerOnlyFiles() throws IOException {
    assertThat(runCommand("secret", "rotate", secretOption)).isZero();
    try (var files = Files.newDirectoryStream(secretFile.resolveSibling(""))) {
      for (Path file : files) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .isEqualTo("rw-------");
      }
    }
  }

  @Test
  void clockThatIsAheadLengthensNoLifetimeWithoutCoordinators() throws AuthenticationException {
    Token token = issueToken();
    HandshakeFrame hello = new Handshake(token, ByteString.EMPTY).createHello();
    Handshake server = new Handshake(ClusterSecret.read(secretFile), ByteString.EMPTY);
    Instant now = Instant.now();
    try {
      ExpiryClock.synchronize(now.minusSeconds(5).toEpochMilli() * 1_000, 0);
      assertThat(server.answerHello(hello).getProof()).isNotEmpty();
      ExpiryClock.synchronize(now.minus(Duration.ofDays(365)).toEpochMilli() * 1_000, 0);
      assertThatThrownBy(() -> server.answerHello(hello))
          .hasMessageContaining("its issuer's clock was ahead");
    } finally {
      ExpiryClock.synchronize(System.currentTimeMillis() * 1_000, 0);
    }
  }

  @Test
  void lifetimeCountsFromTheCoordinatorsMedian() {
    Instant median = Instant.now().minus(Duration.ofDays(365));
    Envelope.Builder reply = Envelope.newBuilder();
    reply
        .getCoordinatorBuilder()
        .getHeartbeatBuilder()
        .setMinMedianMicros(median.toEpochMilli() * 1_000);
    String address = FreeAddresses.findLoopbackAddress();
    try (NettyRuntime coordinator =
        NettyRuntime.createOperator(Settings.DEFAULTS.with(Setting.SECRET_FILE, secretFile))) {
      coordinator.listen(address, (connection, call) -> connection.reply(call.getCallId(), reply));
      runCommand(
          "token",
          "issue",
          "ada",
          "--lifetime=1h",
          "--output=" + tokenFile,
          secretOption,
          "--set=coordinator.addresses=" + address);
    }
    assertThat(Instant.ofEpochMilli(Token.read(tokenFile).getClaims().getExpiryMillis()))
        .isBetween(median.plus(Duration.ofMinutes(59)), median.plus(Duration.ofMinutes(61)));
  }
}
