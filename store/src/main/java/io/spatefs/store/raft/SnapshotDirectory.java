package io.spatefs.store.raft;

import com.google.common.io.MoreFiles;
import com.google.protobuf.UnsafeByteOperations;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.SnapshotManifest;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalLong;

/** A replica's latest snapshot, in a subdirectory that appears complete or not at all. */
final class SnapshotDirectory implements SnapshotStorage {
  static final String MANIFEST_FILE = "__raft_snapshot_meta";

  private static final String PREFIX = "snapshot_";
  private static final String DOWNLOAD_DIRECTORY = "temp";
  private static final int CHUNK_BYTES = 1 << 20;

  private final Path root;
  private final SnapshotDownloader downloader;
  private volatile SnapshotManifest manifest = SnapshotManifest.getDefaultInstance();

  SnapshotDirectory(Path root, SnapshotDownloader.Source source) throws IOException {
    this.root = root;
    downloader = new SnapshotDownloader(root.resolve(DOWNLOAD_DIRECTORY), source);
    DurableFiles.createDirectory(root);
    OptionalLong latestIndex =
        MoreFiles.listFiles(root).stream()
            .map(directory -> directory.getFileName().toString())
            .filter(name -> name.matches(PREFIX + "\\d+"))
            .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
            .max();
    if (latestIndex.isPresent()) {
      manifest =
          MessageFile.readMessage(
              getDirectory(latestIndex.getAsLong()).resolve(MANIFEST_FILE),
              SnapshotManifest.parser());
    }
    deleteObsoleteDirectories();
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
    SnapshotManifest.Builder saved = SnapshotManifest.newBuilder().setPosition(position);
    for (Path file : MoreFiles.listFiles(staging)) {
      var entry = saved.addFilesBuilder().setName(file.getFileName().toString());
      if (entry.getName().endsWith(".sst")) {
        entry.getMetadataBuilder().setContentId(databaseId + ":" + Files.size(file));
      }
    }
    MessageFile.writeMessage(staging.resolve(MANIFEST_FILE), saved.build());
    publishSnapshot(staging, saved.build());
  }

  @Override
  public boolean downloadSnapshot(StoreMember source, long minIndex) throws IOException {
    SnapshotManifest downloaded = downloader.downloadFiles(source, minIndex);
    if (downloaded != null) {
      publishSnapshot(root.resolve(DOWNLOAD_DIRECTORY), downloaded);
    }
    return downloaded != null;
  }

  private void publishSnapshot(Path staging, SnapshotManifest published) throws IOException {
    DurableFiles.renamePath(staging, getDirectory(published.getPosition().getIndex()));
    manifest = published;
    deleteObsoleteDirectories();
  }

  @Override
  public void loadSnapshot(StateMachine stateMachine) throws IOException {
    long index = getPosition().getIndex();
    stateMachine.loadSnapshot(
        index,
        manifest.getFilesList().stream()
            .map(file -> getDirectory(index).resolve(file.getName()))
            .toList());
  }

  /** Answers a peer's download. The response has no body if that snapshot is gone. Thread-safe. */
  RaftMessage readSnapshot(RaftMessage.SnapshotRead read) throws IOException {
    SnapshotManifest latest = manifest;
    RaftMessage.Builder response = RaftMessage.newBuilder();
    if (read.getFileName().isEmpty()) {
      response.setSnapshotManifest(latest);
    } else if (latest.getFilesList().stream()
        .anyMatch(file -> file.getName().equals(read.getFileName()))) {
      Path file = getDirectory(read.getSnapshotIndex()).resolve(read.getFileName());
      try (InputStream input = Files.newInputStream(file)) {
        input.skipNBytes(read.getOffset());
        byte[] data = input.readNBytes(CHUNK_BYTES);
        response
            .getSnapshotChunkBuilder()
            .setData(UnsafeByteOperations.unsafeWrap(data))
            .setLast(data.length < CHUNK_BYTES);
      } catch (NoSuchFileException _) {
        // A later snapshot has replaced the requested one.
      }
    }
    return response.build();
  }
}
