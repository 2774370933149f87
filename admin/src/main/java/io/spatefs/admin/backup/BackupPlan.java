package io.spatefs.admin.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JacksonException;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * What the shares of an incomplete generation have in common. Its file's mtime is the time until
 * which a share may join although none is active.
 *
 * @param options the command's options on which the shares must agree
 */
record BackupPlan(int shareCount, String options, long holdId, Manifest manifest) {
  /** Returns the directory of the plan, the shares' results and the temporary files. */
  static Path getWorkDirectory(Path generationDirectory) {
    return generationDirectory.resolve("pending");
  }

  static Path getFile(Path generationDirectory) {
    return getWorkDirectory(generationDirectory).resolve("plan.json");
  }

  static @Nullable BackupPlan findIn(Path generationDirectory) throws IOException {
    try {
      return Manifest.MAPPER.readValue(
          Files.readAllBytes(getFile(generationDirectory)), BackupPlan.class);
    } catch (NoSuchFileException | JacksonException _) {
      // The next backup replaces a generation that has neither a plan nor a manifest.
      return null;
    }
  }

  static boolean hasExpired(Path generationDirectory) throws IOException {
    return Files.getLastModifiedTime(getFile(generationDirectory))
        .toInstant()
        .isBefore(Instant.now());
  }

  /** Throws unless a share with {@code shareOptions} and {@code shareOrigin} may join. */
  void requireSameCommand(String shareOptions, Manifest.Origin shareOrigin) {
    checkArgument(
        options.equals(shareOptions),
        "the options are '%s', but the incomplete generation has '%s'; match them, or omit --shard to replace it",
        shareOptions,
        options);
    checkArgument(
        manifest.origin().contentDirectory().equals(shareOrigin.contentDirectory())
            && !Collections.disjoint(manifest.origin().keyIds(), shareOrigin.keyIds()),
        "content.directory or secret.file differs from that of the share that began the incomplete generation");
  }

  void writeTo(Path generationDirectory) throws IOException {
    DurableFiles.createDirectory(getWorkDirectory(generationDirectory));
    DurableFiles.replaceFile(getFile(generationDirectory), Manifest.MAPPER.writeValueAsBytes(this));
  }

  ShareResults getResults(Path generationDirectory) {
    return new ShareResults(getWorkDirectory(generationDirectory), shareCount);
  }
}
