package io.spatefs.store.raft;

import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.SnapshotManifest;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.disk.TableFileReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * One attempt to replace a replica's snapshot with a later one of {@code source}. A snapshot has
 * only committed entries, and the log and the vote stay, so the replica loses no promise (S3).
 */
public final class SnapshotReplacement {
  private final NodeContext context;
  private final int shard;
  private final StoreMember source;
  private final Path snapshotRoot;
  private long downloadedIndex;
  private boolean copyCorrupt;
  private volatile CompletableFuture<RaftMessage> pendingRead = new CompletableFuture<>();
  private volatile boolean cancelled;

  public SnapshotReplacement(NodeContext context, int shard, StoreMember source) {
    this.context = context;
    this.shard = shard;
    this.source = source;
    snapshotRoot =
        context.directory().getShardDirectory(shard).resolve(RaftRuntime.SNAPSHOT_DIRECTORY);
  }

  /** Copies and verifies the source's snapshot, while the replica may be open. Blocks. */
  public void downloadFiles() throws IOException {
    long minIndex = SnapshotDirectory.readLatestIndex(snapshotRoot) + 1;
    SnapshotManifest manifest =
        new SnapshotDownloader(
                context.directory().getRepairDirectory(),
                new SnapshotVerifier(TableFileReader::verifyFile),
                (_, read) -> readSnapshot(read.toBuilder().setMinIndex(minIndex)))
            .downloadFiles(source, minIndex);
    downloadedIndex = manifest == null ? 0 : manifest.getPosition().getIndex();
  }

  private RaftMessage readSnapshot(RaftMessage.SnapshotRead.Builder read) {
    // The next attempt uses another source, so this one need not verify its file.
    copyCorrupt |= read.getVerify();
    var response = new CompletableFuture<RaftMessage>();
    pendingRead = response;
    if (copyCorrupt || cancelled) {
      return RaftMessage.getDefaultInstance();
    }
    context
        .snapshotClient()
        .sendRequest(
            RaftMessage.newBuilder()
                .setClusterId(context.getClusterId())
                .setShard(shard)
                .setReceiver(source)
                .setSnapshotRead(read),
            RaftRuntime.SNAPSHOT_READ_TIMEOUT,
            response::complete);
    return response.join();
  }

  /** Ends a running download. Thread-safe. */
  public void cancelDownload() {
    cancelled = true;
    pendingRead.complete(RaftMessage.getDefaultInstance());
  }

  public int getShard() {
    return shard;
  }

  public StoreMember getSource() {
    return source;
  }

  public boolean isCopyCorrupt() {
    return copyCorrupt;
  }

  /** Returns whether the download is complete, and later than the replica's own snapshot. */
  public boolean isInstallable() throws IOException {
    return downloadedIndex > SnapshotDirectory.readLatestIndex(snapshotRoot);
  }

  /** The replica must be closed. Its next opening deletes the previous snapshot. */
  public void installFiles() throws IOException {
    if (isInstallable()) {
      SnapshotDirectory.adoptSnapshot(
          snapshotRoot, context.directory().getRepairDirectory(), downloadedIndex);
    }
  }
}
