package io.spatefs.protocol.security;

import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.config.FileErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Reads and writes files that only their owner may access. */
final class CredentialFiles {
  private CredentialFiles() {}

  /** Passes the lines of {@code file}, without comments and blank lines, to {@code parser}. */
  static <T> T read(Path file, String kind, Function<List<String>, T> parser) {
    try {
      String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
      if (!permissions.endsWith("------")) {
        throw new ConfigurationException(
            kind
                + " file "
                + file
                + " has permissions "
                + permissions
                + "; expected rw------- (chmod 600)");
      }
      List<String> lines = new ArrayList<>();
      for (String line : Files.readAllLines(file)) {
        String content = line.replace("\uFEFF", "").strip();
        if (!content.isEmpty() && !content.startsWith("#")) {
          lines.add(content);
        }
      }
      return parser.apply(lines);
    } catch (IOException e) {
      throw new ConfigurationException(
          "cannot read " + kind + " file " + file + ": " + FileErrors.getReason(e));
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(kind + " file " + file + " is malformed: " + e.getMessage());
    }
  }

  /** Replaces {@code file} atomically, because running servers reload it. */
  static void write(Path file, List<String> lines) {
    try {
      Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
      Path temporaryFile =
          Files.createTempFile(
              target.resolveSibling(""),
              ".spate",
              ".tmp",
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      try {
        Files.write(temporaryFile, lines, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        if (Files.exists(target)) {
          // The servers' account must still be able to read a file that root has rewritten.
          Files.setOwner(temporaryFile, Files.getOwner(target));
        }
        Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + FileErrors.getReason(e), e);
    }
  }
}
