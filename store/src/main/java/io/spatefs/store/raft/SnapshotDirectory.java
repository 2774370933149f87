package io.spatefs.store.raft;

import com.google.common.io.MoreFiles;
import com.google.protobuf.UnsafeByteOperations;
import io.spatefs.protocol.wire.RaftEntry;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.SnapshotManifest;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.disk.DirectFiles;
import io.spatefs.store.disk.DurableFiles;
import io.spatefs.store.disk.StoredFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** A replica's latest snapshot, in a subdirectory that appears complete or not at all. */
final class SnapshotDirectory implements SnapshotStorage {
  static final String MANIFEST_FILE = "__raft_snapshot_meta";

  private static final String PREFIX = "snapshot_";
  private static final String DOWNLOAD_DIRECTORY = "temp";
  private static final int CHUNK_BYTES = 1 << 20;

  private final Path root;
  private final AppliedEntriesFile.Writer entryWriter;
  private final SnapshotDownloader downloader;
  private final SnapshotVerifier verifier;
  private volatile SnapshotManifest manifest;
  private volatile long downloadBytes;

  SnapshotDirectory(
      Path root,
      SnapshotVerifier verifier,
      SnapshotDownloader.Source source,
      AppliedEntriesFile.Writer entryWriter)
      throws IOException {
    this.root = root;
    this.entryWriter = entryWriter;
    this.verifier = verifier;
    downloader = new SnapshotDownloader(root.resolve(DOWNLOAD_DIRECTORY), verifier, source);
    DurableFiles.createDirectory(root);
    manifest = readLatestManifest(root);
    deleteObsoleteDirectories();
    measureDownload();
  }

  private void measureDownload() throws IOException {
    long byteCount = 0;
    if (Files.exists(downloader.directory())) {
      for (Path file : MoreFiles.listFiles(downloader.directory())) {
        byteCount += Files.size(file);
      }
    }
    downloadBytes = byteCount;
  }

  /** Returns the size of what the last interrupted download has left. Thread-safe. */
  long getDownloadBytes() {
    return downloadBytes;
  }

  /** Returns an empty manifest if {@code root} has no snapshot. */
  static SnapshotManifest readLatestManifest(Path root) throws IOException {
    OptionalLong latestIndex = findLatestIndex(root);
    return latestIndex.isEmpty()
        ? SnapshotManifest.getDefaultInstance()
        : MessageFile.readMessage(
            root.resolve(PREFIX + latestIndex.getAsLong(), MANIFEST_FILE),
            SnapshotManifest.parser());
  }

  private static OptionalLong findLatestIndex(Path root) throws IOException {
    return MoreFiles.listFiles(root).stream()
        .map(directory -> directory.getFileName().toString())
        .filter(name -> name.matches(PREFIX + "\\d+"))
        .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
        .max();
  }

  /** Returns 0 if {@code root} has no snapshot. */
  static long readLatestIndex(Path root) throws IOException {
    return findLatestIndex(root).orElse(0);
  }

  /** Makes a download the snapshot of a closed replica. {@code index} must exceed its latest. */
  static void adoptSnapshot(Path root, Path download, long index) throws IOException {
    DurableFiles.renamePath(download, root.resolve(PREFIX + index));
  }

  /** Thread-safe. */
  List<StoredFile> listFiles() {
    SnapshotManifest latest = manifest;
    Path directory = getDirectory(latest.getPosition().getIndex());
    List<StoredFile> files = new ArrayList<>();
    for (SnapshotManifest.File entry : latest.getFilesList()) {
      Path file = directory.resolve(entry.getName());
      files.add(
          SnapshotVerifier.isTableFile(entry.getName())
              ? StoredFile.forTableFile(file)
              : createSmallFile(file, _ -> verifier.verifyFile(file, entry)));
    }
    if (latest.hasPosition()) {
      files.add(
          createSmallFile(
              directory.resolve(MANIFEST_FILE),
              file -> MessageFile.readMessage(file, SnapshotManifest.parser())));
    }
    return files;
  }

  private static StoredFile createSmallFile(Path file, SnapshotVerifier.FileCheck check) {
    return new StoredFile(
        file,
        /* repairable= */ true,
        () -> {
          long byteCount = DirectFiles.verifyCachedCopy(file);
          check.verifyFile(file);
          return byteCount;
        });
  }

  private Path getDirectory(long index) {
    return root.resolve(PREFIX + index);
  }

  private void deleteObsoleteDirectories() throws IOException {
    for (Path directory : MoreFiles.listFiles(root)) {
      if (!directory.equals(getDirectory(getPosition().getIndex()))
          && !directory.endsWith(DOWNLOAD_DIRECTORY)) {
        DurableFiles.deleteDirectory(directory);
      }
    }
  }

  @Override
  public SnapshotManifest.Position getPosition() {
    return manifest.getPosition();
  }

  @Override
  public void saveSnapshot(SnapshotManifest.Position position, StateMachine.SnapshotWriter writer)
      throws IOException {
    DurableFiles.deleteDirectory(root.resolve(DOWNLOAD_DIRECTORY));
    Path staging = Files.createDirectory(root.resolve("saving"));
    String databaseId = writer.writeFiles(staging);
    entryWriter.writeEntries(staging, position.getIndex());
    SnapshotManifest.Builder saved = SnapshotManifest.newBuilder().setPosition(position);
    for (Path file : MoreFiles.listFiles(staging)) {
      var entry = saved.addFilesBuilder().setName(file.getFileName().toString());
      if (SnapshotVerifier.isTableFile(entry.getName())) {
        entry.getMetadataBuilder().setContentId(databaseId + ":" + Files.size(file));
      }
    }
    SnapshotManifest complete = SnapshotVerifier.addChecksums(staging, saved.build());
    MessageFile.writeMessage(staging.resolve(MANIFEST_FILE), complete);
    publishSnapshot(staging, complete);
  }

  @Override
  public boolean downloadSnapshot(StoreMember source, long minIndex) throws IOException {
    SnapshotManifest downloaded = downloader.downloadFiles(source, minIndex);
    if (downloaded == null) {
      measureDownload();
    } else {
      publishSnapshot(root.resolve(DOWNLOAD_DIRECTORY), downloaded);
    }
    return downloaded != null;
  }

  private void publishSnapshot(Path staging, SnapshotManifest published) throws IOException {
    DurableFiles.renamePath(staging, getDirectory(published.getPosition().getIndex()));
    manifest = published;
    downloadBytes = 0;
    deleteObsoleteDirectories();
  }

  @Override
  public void loadSnapshot(StateMachine stateMachine) throws IOException {
    long index = getPosition().getIndex();
    Path directory = getDirectory(index);
    for (SnapshotManifest.File file : manifest.getFilesList()) {
      // Each block of a table file is verified when it is read.
      if (!SnapshotVerifier.isTableFile(file.getName())) {
        verifier.verifyFile(directory.resolve(file.getName()), file);
      }
    }
    stateMachine.loadSnapshot(
        index,
        manifest.getFilesList().stream()
            .map(SnapshotManifest.File::getName)
            .filter(name -> !name.equals(AppliedEntriesFile.NAME))
            .map(directory::resolve)
            .toList());
    SnapshotManifest upgraded = SnapshotVerifier.addChecksums(directory, manifest);
    if (!upgraded.equals(manifest)) {
      MessageFile.writeMessage(directory.resolve(MANIFEST_FILE), upgraded);
      manifest = upgraded;
    }
  }

  /**
   * Returns the {@link AppliedEntriesFile} of the snapshot at {@code index}, if it is the latest.
   */
  List<RaftEntry> readAppliedEntries(long index) throws IOException {
    SnapshotManifest latest = manifest;
    for (SnapshotManifest.File entry : latest.getFilesList()) {
      if (entry.getName().equals(AppliedEntriesFile.NAME)
          && latest.getPosition().getIndex() == index) {
        Path file = getDirectory(index).resolve(entry.getName());
        verifier.verifyFile(file, entry);
        return AppliedEntriesFile.readEntries(file);
      }
    }
    return List.of();
  }

  /** Answers a peer's download. The response has no body if that snapshot is gone. Thread-safe. */
  RaftMessage readSnapshot(RaftMessage.SnapshotRead read) throws IOException {
    SnapshotManifest latest = manifest;
    RaftMessage.Builder response = RaftMessage.newBuilder();
    if (read.getFileName().isEmpty()) {
      return response.setSnapshotManifest(latest).build();
    }
    Optional<SnapshotManifest.File> entry =
        latest.getFilesList().stream()
            .filter(file -> file.getName().equals(read.getFileName()))
            .findAny();
    if (entry.isEmpty() || read.getSnapshotIndex() != latest.getPosition().getIndex()) {
      return response.build();
    }
    Path file = getDirectory(read.getSnapshotIndex()).resolve(read.getFileName());
    try {
      if (read.getVerify()) {
        verifier.verifyFile(file, entry.get());
      } else {
        response.setSnapshotChunk(readChunk(file, read.getOffset()));
      }
    } catch (IOException e) {
      // Otherwise a later snapshot has just replaced the requested one.
      if (read.getSnapshotIndex() == getPosition().getIndex()) {
        throw e;
      }
    }
    return response.build();
  }

  private static RaftMessage.SnapshotChunk readChunk(Path file, long offset) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(offset);
      byte[] data = input.readNBytes(CHUNK_BYTES);
      return RaftMessage.SnapshotChunk.newBuilder()
          .setData(UnsafeByteOperations.unsafeWrap(data))
          .setLast(data.length < CHUNK_BYTES)
          .build();
    }
  }
}
