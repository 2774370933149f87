package io.spatefs.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialFilesTest {
  private final ClusterSecret secret = ClusterSecret.generate().addKey();
  private Path file;

  @BeforeEach
  void writeSecret(@TempDir Path directory) {
    file = directory.resolve("cluster.secret");
    secret.write(file);
  }

  @Test
  void writesOwnerOnlyFileAndRefusesAnyOther() throws IOException {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    assertThatThrownBy(() -> ClusterSecret.read(file)).hasMessageContaining("chmod 600");
  }

  @Test
  void toleratesByteOrderMarkCrlfAndWhitespace() throws IOException {
    Files.writeString(file, "\uFEFF " + Files.readString(file).replace("\n", " \r\n\r\n"));
    assertThat(ClusterSecret.read(file).getKeys().keySet())
        .containsExactlyElementsOf(secret.getKeys().keySet());
  }

  @Test
  void errorOmitsTheContent() throws IOException {
    String key = Files.readAllLines(file).get(0);
    assertThatThrownBy(() -> Token.read(file))
        .hasMessageContaining("is malformed")
        .hasMessageNotContaining(key);
  }

  @Test
  void reloadKeepsCredentialsIfTheFileIsTruncated() throws IOException {
    var credentials = new ReloadingCredentials(() -> ClusterSecret.read(file));
    Credentials expected = credentials.get();
    Files.writeString(file, "");
    credentials.reload();
    assertThat(credentials.get()).isSameAs(expected);
  }
}
