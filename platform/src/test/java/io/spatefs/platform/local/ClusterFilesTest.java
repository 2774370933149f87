package io.spatefs.platform.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFilesTest {
  @ParameterizedTest
  @ValueSource(strings = {"password=s3cret", "sslpassword\\=s3cret", "password=\\\n  s3cret"})
  void databasePasswordIsOwnerOnly(String parameter, @TempDir Path directory) throws IOException {
    ClusterFiles files = new ClusterFiles(directory);
    files.writeConfig(
        "store.postgres.urls=jdbc:postgresql://db/spate?" + parameter + "&user=ada\n");

    assertThat(Settings.load(files.getServerConfig()).getString(Setting.POSTGRES_URLS))
        .endsWith("password=s3cret&user=ada");
    assertThat(Files.getPosixFilePermissions(files.getServerConfig()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(Settings.load(files.getClientConfig()).getString(Setting.POSTGRES_URLS))
        .endsWith("password=&user=ada");
  }
}
