package io.spatefs.store.replica;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.common.io.MoreFiles;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.StoreLogEntry;
import io.spatefs.protocol.wire.StoreSnapshot;
import io.spatefs.store.ShardLayout;
import io.spatefs.store.disk.DurableFiles;
import io.spatefs.store.disk.RowDatabase;
import io.spatefs.store.raft.NodeContext;
import io.spatefs.store.raft.ResumableSnapshotStorage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects JRaft's callbacks to a {@link ShardState}.
 *
 * <p>A snapshot does not pause the log, so its rows may be newer than its index. Mutations never
 * depend on rows, so replaying the log over them gives the same state.
 */
final class ShardStateMachine extends StateMachineAdapter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardStateMachine.class);

  /** A {@link StoreSnapshot}. The gzip format adds a checksum. */
  private static final String STATES_FILE = "partitions.gz";

  /** The leader's {@code address} is empty if unknown. */
  record Leadership(long term, String address, boolean local) {}

  private final NodeContext context;
  private final int shard;
  private final Runnable applyThrottle;
  private volatile @Nullable ShardState state;
  private volatile Leadership leadership = new Leadership(0, "", false);
  private volatile @Nullable String failure;
  private volatile boolean corrupt;
  private volatile long snapshotIndex;
  private volatile UUID databaseId = UUID.randomUUID();
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();

  ShardStateMachine(NodeContext context, int shard, Runnable applyThrottle) {
    this.applyThrottle = applyThrottle;
    this.context = context;
    this.shard = shard;
  }

  /** Opens an empty state unless a snapshot has been loaded. */
  void ensureOpen() throws IOException, RocksDBException {
    if (state == null) {
      ShardLayout layout = context.getLayout();
      int partitionCount = layout.getFirstPartition(shard + 1) - layout.getFirstPartition(shard);
      openState(
          StoreSnapshot.newBuilder()
              .addAllStates(
                  Collections.nCopies(partitionCount, PartitionState.getDefaultInstance()))
              .build(),
          List.of());
    }
  }

  private void openState(StoreSnapshot snapshot, List<Path> checkpointFiles)
      throws IOException, RocksDBException {
    close();
    databaseId = UUID.randomUUID();
    state =
        new ShardState(
            new RowDatabase(
                context.rocksOptions(),
                context.getLayout(),
                shard,
                getRowsDirectory(),
                checkpointFiles),
            context.getLayout().getFirstPartition(shard),
            snapshot,
            snapshotIndex);
    bytesSinceSnapshot.set(0);
  }

  @Override
  public void onApply(Iterator entries) {
    try {
      for (; entries.hasNext(); entries.next()) {
        applyThrottle.run();
        bytesSinceSnapshot.addAndGet(entries.getData().remaining());
        if (entries.done() instanceof ProposalBatcher.Proposal proposal) {
          proposal.complete(getState().applyEntry(entries.getIndex(), proposal.getEntry()));
        } else {
          getState().applyEntry(entries.getIndex(), StoreLogEntry.parseFrom(entries.getData()));
        }
      }
    } catch (IOException | RocksDBException e) {
      recordFailure("cannot apply log entry " + entries.getIndex(), e);
      entries.setErrorAndRollback(1, new Status(RaftError.EIO, "%s", e));
    }
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    StoreSnapshot.Builder snapshot =
        StoreSnapshot.newBuilder().addAllStates(getState().copyStates());
    snapshotIndex = writer.getCurrentMeta().getLastIncludedIndex();
    bytesSinceSnapshot.set(0);
    context
        .blockingExecutor()
        .execute(
            () -> {
              try {
                writeSnapshot(snapshot, writer);
                done.run(Status.OK());
              } catch (IOException | RocksDBException e) {
                recordFailure("cannot save a snapshot", e);
                done.run(new Status(RaftError.EIO, "%s", e));
              }
            });
  }

  private void writeSnapshot(StoreSnapshot.Builder snapshot, SnapshotWriter writer)
      throws IOException, RocksDBException {
    Path directory = Path.of(writer.getPath());
    snapshot.setReadableIndex(getState().saveCheckpoint(directory));
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      snapshot.build().writeTo(output);
    }
    DurableFiles.replaceFile(directory.resolve(STATES_FILE), compressed.toByteArray());
    MoreFiles.listFiles(directory)
        .forEach(file -> ResumableSnapshotStorage.addFile(writer, file, databaseId));
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    Path directory = Path.of(reader.getPath());
    snapshotIndex = reader.load().getLastIncludedIndex();
    try (var input = new GZIPInputStream(Files.newInputStream(directory.resolve(STATES_FILE)))) {
      openState(
          StoreSnapshot.parseFrom(input),
          reader.listFiles().stream()
              .filter(name -> !name.equals(STATES_FILE))
              .map(directory::resolve)
              .toList());
      LOG.info("Shard {}: loaded the snapshot at log index {}", shard, snapshotIndex);
      return true;
    } catch (IOException | RocksDBException e) {
      recordFailure("cannot load snapshot " + directory, e);
      return false;
    }
  }

  @Override
  public void onLeaderStart(long term) {
    LOG.info("Shard {}: leading in term {}", shard, term);
    leadership = new Leadership(term, context.getMember().getAddress(), true);
    context.ledShards().add(shard);
  }

  @Override
  public void onLeaderStop(Status status) {
    LOG.info("Shard {}: stopped leading: {}", shard, status.getErrorMsg());
    leadership = new Leadership(leadership.term, "", false);
    context.ledShards().remove(shard);
  }

  @Override
  public void onStartFollowing(LeaderChangeContext change) {
    leadership =
        new Leadership(change.getTerm(), change.getLeaderId().getEndpoint().toString(), false);
  }

  @Override
  public void onStopFollowing(LeaderChangeContext change) {
    leadership = new Leadership(change.getTerm(), "", false);
  }

  @Override
  public void onError(RaftException error) {
    recordFailure(error.getStatus().toString());
  }

  /** Takes the replica out of service until the node reopens it. The first reason is kept. */
  synchronized void recordFailure(String reason) {
    if (failure == null) {
      failure = reason;
    }
  }

  void recordFailure(String description, Exception cause) {
    if (cause instanceof RocksDBException error
        && error.getStatus() != null
        && error.getStatus().getCode() == org.rocksdb.Status.Code.Corruption) {
      corrupt = true;
    }
    recordFailure(description + ": " + cause.getMessage());
  }

  boolean isCorrupt() {
    return corrupt;
  }

  @Nullable String getFailure() {
    return failure;
  }

  /** Returns the database directory, which is replaced at every start. */
  Path getRowsDirectory() {
    return context.directory().getShardDirectory(shard).resolve("rows");
  }

  ShardState getState() {
    return Objects.requireNonNull(state);
  }

  Leadership getLeadership() {
    return leadership;
  }

  long getSnapshotIndex() {
    return snapshotIndex;
  }

  long getBytesSinceSnapshot() {
    return bytesSinceSnapshot.get();
  }

  @Override
  public void close() {
    if (state != null) {
      state.close();
    }
  }
}
