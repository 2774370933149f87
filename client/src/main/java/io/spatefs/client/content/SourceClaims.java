package io.spatefs.client.content;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotLinkException;
import java.nio.file.Path;

/**
 * A claim is a symbolic link in a source directory that names the import that owns its files. The
 * collector deletes a source only below its import's claim, and no import adopts a claimed
 * directory. See journal/adopted-sources.md.
 */
public final class SourceClaims {
  private SourceClaims() {}

  /** Returns the path that a claim of {@code directory} has. */
  public static Path getClaimPath(Path directory) {
    return directory.resolve(".spate-owner");
  }

  /** Fails if {@code directory} has a claim. */
  public static void createClaim(Path directory, long importId) throws IOException {
    Files.createSymbolicLink(getClaimPath(directory), formatTarget(importId));
  }

  /** Returns whether an ancestor of {@code source} has the claim of {@code importId}. */
  static boolean isClaimedBy(Path source, long importId) throws IOException {
    for (Path parent = source.getParent(); parent != null; parent = parent.getParent()) {
      try {
        return Files.readSymbolicLink(getClaimPath(parent)).equals(formatTarget(importId));
      } catch (NoSuchFileException | NotLinkException e) {
        // The claim may be further up.
      }
    }
    return false;
  }

  private static Path formatTarget(long importId) {
    return Path.of("import-" + Long.toHexString(importId));
  }
}
