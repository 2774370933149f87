package io.spatefs.store.replica;

import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.Commit;
import io.spatefs.protocol.wire.RaftEntry;
import io.spatefs.protocol.wire.StoreLogEntry;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import io.spatefs.store.raft.NodeContext;
import io.spatefs.store.raft.SegmentLogStorage;
import io.spatefs.store.raft.Timing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A prototype that measures commits without a leader: one log and one sync for all shards of a
 * node. It is unsafe, because nothing recovers the log, fences a quorum or repairs a replica.
 */
final class QuorumLog {
  private record Write(
      ShardState state, Commit commit, Consumer<StoreResult.@Nullable Builder> callback) {}

  private final EventLoop loop;
  private final SegmentLogStorage storage;
  private final Executor writer = Executors.newSingleThreadExecutor();
  private final Executor applier = Executors.newSingleThreadExecutor();
  private List<Write> queuedWrites = new ArrayList<>();
  private List<Write> unappliedWrites = new ArrayList<>();
  private boolean syncing;

  QuorumLog(NodeContext context) {
    loop = context.loop();
    try {
      storage =
          new SegmentLogStorage(
              context.directory().getShardDirectory(0).resolveSibling("quorum-log"), 16 << 20);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    loop.scheduleRepeating(Timing.TICK, this::applyWrites);
  }

  void appendCommit(
      ShardState state, Commit commit, Consumer<StoreResult.@Nullable Builder> callback) {
    queuedWrites.add(new Write(state, commit, callback));
    if (!syncing) {
      syncing = true;
      loop.execute(this::syncWrites);
    }
  }

  private void syncWrites() {
    List<Write> writes = queuedWrites;
    queuedWrites = new ArrayList<>();
    syncing = !writes.isEmpty();
    if (!syncing) {
      return;
    }
    writer.execute(
        () -> {
          StoreLogEntry.Builder entry = StoreLogEntry.newBuilder();
          writes.forEach(
              write -> entry.addOperations(StoreOperation.newBuilder().setCommit(write.commit)));
          try {
            storage.appendEntries(
                List.of(
                    RaftEntry.newBuilder()
                        .setIndex(storage.getLastLogIndex() + 1)
                        .setData(entry.build().toByteString())
                        .build()));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          loop.execute(
              () -> {
                syncWrites();
                unappliedWrites.addAll(writes);
                writes.forEach(
                    write -> write.callback.accept(StoreResult.newBuilder().setDurable(true)));
              });
        });
  }

  private void applyWrites() {
    List<Write> writes = unappliedWrites;
    unappliedWrites = new ArrayList<>();
    applier.execute(
        () -> {
          try {
            for (Write write : writes) {
              write.state.applyCommit(write.commit);
            }
          } catch (RocksDBException e) {
            throw new IllegalStateException(e);
          }
        });
  }
}
