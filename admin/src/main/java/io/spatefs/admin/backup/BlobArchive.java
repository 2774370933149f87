package io.spatefs.admin.backup;

import io.spatefs.client.content.ContentException;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/** The copies of blobs and adopted sources in the backup directory {@code root}, by bucket. */
record BlobArchive(Path root) {
  static final int FILE_MODE = 0400;

  private static final String PACKS_NAME = "packs";
  private static final String OBJECTS_NAME = "blobs";

  /** Several buckets share a subdirectory of {@link ObjectFile}s, as format 2 has laid them out. */
  private static final int OBJECT_SUBDIRECTORY_COUNT = 1024;

  static ContentException createDamageError(Path file) {
    return new ContentException(ContentException.Kind.DAMAGED, file + " is truncated or corrupt");
  }

  boolean exists() {
    return Files.exists(root.resolve(PACKS_NAME)) || Files.exists(root.resolve(OBJECTS_NAME));
  }

  ArchiveBucket openBucket(int index) {
    return new ArchiveBucket(
        index,
        root.resolve(PACKS_NAME, HexFormat.of().toHexDigits(index, 3)),
        root.resolve(
            OBJECTS_NAME, HexFormat.of().toHexDigits(index % OBJECT_SUBDIRECTORY_COUNT, 3)));
  }

  /** Makes the names of the buckets' directories durable. */
  void syncDirectories() throws IOException {
    syncExistingPaths(root.resolve(PACKS_NAME), root.resolve(OBJECTS_NAME), root);
  }

  static void syncExistingPaths(Path... paths) throws IOException {
    for (Path path : paths) {
      if (Files.exists(path)) {
        DurableFiles.syncPath(path);
      }
    }
  }
}
