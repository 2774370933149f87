package io.spatefs.admin.backup;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** {@link Files#exists} takes an unreadable file for a missing one, and a backup must not. */
final class BackupFiles {
  private BackupFiles() {}

  static boolean isPresent(Path path) throws IOException {
    try {
      path.getFileSystem().provider().checkAccess(path);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
