package io.spatefs.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.admin.backup.RestoreCommand;
import io.spatefs.admin.fsck.FsckCommand;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.wire.EntryRow;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every later version must restore this backup, so never regenerate it. Its two generations have
 * blobs, an adopted file with two names, and an adopted file whose patches are in extent pages.
 */
class FormatVersion2Test {
  private static final Path FIXTURE = Path.of("src/test/resources/format-version-2.zip");

  @Test
  void restoresBackup(@TempDir Path directory) throws Exception {
    TestStore.extractZip(FIXTURE, directory);
    Path backup = directory.resolve("backup");
    try (TestStore store = new TestStore(directory.resolve("restored"))) {
      store.runCommand(new RestoreCommand(), "--verify-only", "--generation=1", backup);
      store.runCommand(new RestoreCommand(), "--keep-tokens", backup);
      assertThat(store.runCommand(new FsckCommand(), "--checksums")).endsWith("fsck: clean\n");
      assertThat(store.readNamespace())
          .containsOnlyKeys("/runs", "/runs/later", "/runs/linked", "/runs/other", "/runs/patched");
      assertThat(store.readFile("/runs/later")).isEqualTo("later\n");
      assertThat(store.readFile("/runs/other")).isEqualTo("adopted\n");
      assertThat(store.readNamespace().get("/runs/linked")).returns(2, EntryRow::getLinkCount);
      assertThat(store.readNamespace().get("/runs/patched"))
          .matches(file -> file.getContent().getExtents(0).hasPage());
      assertThat(store.readFile("/runs/patched"))
          .isEqualTo(("x" + "-".repeat((1 << 19) - 1)).repeat(10));
      assertThat(ClusterSecret.read(store.loadSettings().getPath(Setting.SECRET_FILE)).listKeyIds())
          .hasSize(2);
    }
  }
}
