package io.spatefs.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  @TempDir private Path directory;

  private static String getMode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  private static Path setMode(Path path, String mode) throws IOException {
    return Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
  }

  @Test
  void createsOnlyTheLastDirectoryAsOwnerOnly() throws IOException {
    String defaultMode = getMode(Files.createDirectory(directory.resolve("default")));
    Path created = PrivateFiles.createDirectory(directory.resolve("parent/child"));
    assertThat(getMode(created)).isEqualTo("rwx------");
    assertThat(getMode(directory.resolve("parent"))).isEqualTo(defaultMode);

    Path shared = setMode(directory.resolve("default"), "rwxr-xr-x");
    assertThat(getMode(PrivateFiles.createDirectory(shared))).isEqualTo("rwxr-xr-x");
  }

  @Test
  void restrictsAnExistingFileAndKeepsItsContent() throws IOException {
    assertThat(getMode(PrivateFiles.createFile(directory.resolve("new")))).isEqualTo("rw-------");
    Path file = setMode(Files.writeString(directory.resolve("old"), "text"), "rw-r--r--");
    assertThat(getMode(PrivateFiles.createFile(file))).isEqualTo("rw-------");
    assertThat(file).hasContent("text");
  }

  @Test
  void restrictsATreeWithoutFollowingItsLinks() throws IOException {
    Path outside = setMode(Files.createFile(directory.resolve("outside")), "rw-r--r--");
    Path child = setMode(Files.createDirectories(directory.resolve("tree/child")), "rwxrwxr-x");
    Path file = setMode(Files.createFile(child.resolve(".file")), "r--r--r--");
    Files.createSymbolicLink(child.resolve("link"), outside);

    PrivateFiles.restrictTree(
        Files.createSymbolicLink(directory.resolve("root"), directory.resolve("tree")));
    assertThat(getMode(directory.resolve("tree"))).isEqualTo("rwx------");
    assertThat(getMode(child)).isEqualTo("rwx------");
    assertThat(getMode(file)).isEqualTo("r--------");
    assertThat(getMode(outside)).isEqualTo("rw-r--r--");
  }
}
