package io.spatefs.store.raft;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.SnapshotManifest;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a peer's snapshot into {@code directory}. An interrupted download leaves its complete
 * table files there, and the next one keeps those that its snapshot has too.
 */
record SnapshotDownloader(Path directory, SnapshotVerifier verifier, Source source) {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownloader.class);

  /** Reads from a peer. Blocks. The response has no body after any failure. */
  interface Source {
    RaftMessage readSnapshot(StoreMember member, RaftMessage.SnapshotRead read);
  }

  /**
   * Returns null if {@code member} stops answering, sends a corrupt file, or has no snapshot from
   * {@code minIndex} on.
   */
  @Nullable SnapshotManifest downloadFiles(StoreMember member, long minIndex) throws IOException {
    SnapshotManifest manifest =
        source
            .readSnapshot(member, RaftMessage.SnapshotRead.getDefaultInstance())
            .getSnapshotManifest();
    if (manifest.getPosition().getIndex() < minIndex) {
      return null;
    }
    adoptManifest(manifest);
    for (SnapshotManifest.File file : manifest.getFilesList()) {
      if (!Files.exists(directory.resolve(file.getName()))
          && !downloadFile(member, manifest.getPosition().getIndex(), file)) {
        return null;
      }
    }
    return manifest;
  }

  /** The directory's manifest describes all its complete files at any time, after a crash too. */
  private void adoptManifest(SnapshotManifest manifest) throws IOException {
    DurableFiles.createDirectory(directory);
    Path manifestFile = directory.resolve(SnapshotDirectory.MANIFEST_FILE);
    Set<Path> keptFiles = new HashSet<>(Set.of(manifestFile));
    // An earlier format's download has no marker, and its manifest may list truncated files.
    Path marker = directory.resolve("complete-files");
    if (Files.exists(marker)) {
      Set<SnapshotManifest.File> previousFiles =
          Set.copyOf(
              MessageFile.readMessage(manifestFile, SnapshotManifest.parser()).getFilesList());
      manifest.getFilesList().stream()
          .filter(file -> !file.getMetadata().getContentId().isEmpty())
          .filter(previousFiles::contains)
          .forEach(file -> keptFiles.add(directory.resolve(file.getName())));
    }
    for (Path file : MoreFiles.listFiles(directory)) {
      if (!keptFiles.contains(file)) {
        MoreFiles.deleteRecursively(file, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    DurableFiles.syncPath(directory);
    MessageFile.writeMessage(manifestFile, manifest);
    Files.createFile(marker);
  }

  private boolean downloadFile(StoreMember member, long snapshotIndex, SnapshotManifest.File file)
      throws IOException {
    Path partialFile = directory.resolve("partial");
    var read =
        RaftMessage.SnapshotRead.newBuilder()
            .setSnapshotIndex(snapshotIndex)
            .setFileName(file.getName());
    try (OutputStream output = Files.newOutputStream(partialFile)) {
      RaftMessage response;
      do {
        response = source.readSnapshot(member, read.build());
        if (!response.hasSnapshotChunk()) {
          return false;
        }
        response.getSnapshotChunk().getData().writeTo(output);
        read.setOffset(read.getOffset() + response.getSnapshotChunk().getData().size());
      } while (!response.getSnapshotChunk().getLast());
    }
    DurableFiles.syncPath(partialFile);
    try {
      verifier.verifyFile(partialFile, file);
    } catch (IOException e) {
      LOG.warn(
          "The copy of {} from {} is corrupt: {}",
          file.getName(),
          member.getAddress(),
          e.getMessage());
      // If its own file is corrupt, the source hands over to a leader that sends another one.
      source.readSnapshot(member, read.setVerify(true).build());
      return false;
    }
    DurableFiles.renamePath(partialFile, directory.resolve(file.getName()));
    return true;
  }
}
