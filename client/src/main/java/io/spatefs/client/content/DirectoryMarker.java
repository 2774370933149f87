package io.spatefs.client.content;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The file that tells a content directory from an empty mount point. A migration replaces it by one
 * that names the destination. It is read each time, because NFS revalidates a file only at its
 * open.
 */
public record DirectoryMarker(Path root) {
  static final String FILE_NAME = "spate-contents";
  static final String WRITABLE_TEXT = "format 2\n";
  private static final String MOVED_PREFIX = "moved to ";

  /** Returns the URL that replaces the directory, or null. Throws if the marker is missing. */
  public @Nullable String findDestination() throws IOException {
    String text;
    try {
      text = Files.readString(root.resolve(FILE_NAME));
    } catch (IOException e) {
      if (Files.isRegularFile(root.resolve(FILE_NAME))) {
        throw e;
      }
      throw new IOException(
          "content.directory %s has no file %s: mount the directory or, if it is new or from"
                  .formatted(root, FILE_NAME)
              + " version 0.1, run 'spate collector --init' once");
    }
    return text.startsWith(MOVED_PREFIX) ? text.substring(MOVED_PREFIX.length()).strip() : null;
  }

  /** Afterwards no blob that is not yet complete can be sealed. */
  public void writeDestination(String url) throws IOException {
    DirectoryBlobStore.replaceFile(root, FILE_NAME, unused -> MOVED_PREFIX + url + "\n");
  }

  void requireWritable() throws IOException {
    String destination = findDestination();
    if (destination != null) {
      throw new ForeignDirectoryException(
          "the blobs of content.directory %s have moved: once 'spate migrate-contents' has completed, restart with content.url=%s"
              .formatted(root, destination));
    }
  }
}
