package io.spatefs.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.admin.backup.BackupCommand;
import io.spatefs.admin.backup.RestoreCommand;
import io.spatefs.admin.importer.ImportCommand;
import io.spatefs.protocol.security.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredTokensTest {
  private static final String TOKEN_ID = "0123456789abcdef";

  @TempDir Path directory = Path.of("");
  private Path backup;
  private Path sourceSecret;
  private Path targetSecret;
  private TestStore source;
  private TestStore target;

  @BeforeEach
  void startStores() throws IOException {
    backup = directory.resolve("backup");
    sourceSecret = directory.resolve("source/secret");
    targetSecret = directory.resolve("target/secret");
    source = new TestStore(directory.resolve("source"));
    target = new TestStore(directory.resolve("target"));
  }

  @AfterEach
  void stopStores() {
    source.close();
    target.close();
  }

  @Test
  void keepsRevocationsAfterABackupWithoutTheSecret() throws Exception {
    ClusterSecret installed = ClusterSecret.read(sourceSecret);
    ClusterSecret outdated = ClusterSecret.read(targetSecret).mergeSecret(installed);
    installed.revokeToken(TOKEN_ID).write(sourceSecret);
    source.runCommand(new BackupCommand(), "--no-secret", backup);

    outdated.write(targetSecret);
    target.runCommand(new RestoreCommand(), backup);
    assertThat(Files.readAllLines(targetSecret)).contains("revoked." + TOKEN_ID);

    outdated.write(targetSecret);
    Files.delete(sourceSecret);
    target.runCommand(new RestoreCommand(), "--no-secret", "--keep-tokens", backup);
    assertThat(Files.readAllLines(targetSecret)).contains("revoked." + TOKEN_ID);
  }

  @Test
  void keepsNoTokenIfRevocationsMayBeLost() throws Exception {
    ClusterSecret installed = ClusterSecret.read(sourceSecret);
    source.runCommand(new ImportCommand(), "--bulk", "--synthetic", "files=1", "/data");
    source.runCommand(new BackupCommand(), backup);
    List<String> targetLines = Files.readAllLines(targetSecret);

    ClusterSecret.parse(targetLines).mergeSecret(installed).write(targetSecret);
    Files.delete(sourceSecret);
    assertThatThrownBy(() -> target.runCommand(new RestoreCommand(), backup))
        .hasMessageContaining("--keep-tokens");
    assertThat(target.readNamespace()).isEmpty();

    ClusterSecret.parse(targetLines).write(targetSecret);
    // A reinstallation puts an outdated copy at the original's path.
    installed.write(sourceSecret);
    assertThat(target.runCommand(new RestoreCommand(), backup)).contains("--keep-tokens");
    assertThat(Files.readAllLines(targetSecret)).isEqualTo(targetLines);
    target.runCommand(new RestoreCommand(), "--keep-tokens", backup);
    assertThat(Files.readAllLines(targetSecret)).containsAll(installed.formatLines());
  }

  @Test
  void laterRevocationDoesNotProveTheSecretFileComplete() throws Exception {
    source.runCommand(new BackupCommand(), backup);
    ClusterSecret.read(sourceSecret).revokeToken(TOKEN_ID).write(sourceSecret);
    assertThatThrownBy(() -> source.runCommand(new RestoreCommand(), backup))
        .hasMessageContaining("--keep-tokens");
  }

  @Test
  void refusesACopyThatHasRetiredTheBackupsKeys() throws Exception {
    source.runCommand(new BackupCommand(), backup);
    ClusterSecret rotated = ClusterSecret.read(sourceSecret).addKey().retirePreviousKeys();
    ClusterSecret.read(targetSecret).mergeSecret(rotated).write(targetSecret);
    Files.delete(sourceSecret);
    assertThatThrownBy(() -> target.runCommand(new RestoreCommand(), backup))
        .hasMessageContaining("--keep-tokens");
  }
}
