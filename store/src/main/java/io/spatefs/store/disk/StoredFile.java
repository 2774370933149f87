package io.spatefs.store.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file with checksums, for the background scan.
 *
 * @param repairable whether a peer's snapshot can replace it
 */
public record StoredFile(Path path, boolean repairable, Check check) {
  /** Reads a file from the disk. */
  public interface Check {
    /** Returns the size of the file. Throws if it is damaged, or has been deleted or replaced. */
    long verifyFile() throws IOException;
  }

  public static StoredFile forTableFile(Path file) {
    return new StoredFile(
        file,
        /* repairable= */ true,
        () -> {
          long byteCount = Files.size(file);
          TableFileReader.verifyFile(file);
          return byteCount;
        });
  }

  /** The name is unique in its replica, and stays the same in each snapshot that has the file. */
  public String getName() {
    return String.valueOf(path.getFileName());
  }
}
