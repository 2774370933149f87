package io.spatefs.store.raft;

import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.SnapshotManifest;
import java.io.IOException;
import java.nio.file.Path;

/** Reads what a closed replica has promised, without writing to its disk, which may be full. */
public final class StoredReplica {
  private StoredReplica() {}

  /** Returns the term, the last log entry and the voters. Blocks. */
  public static ReplicaStatus readStatus(NodeContext context, int shard) throws IOException {
    Path directory = context.directory().getShardDirectory(shard);
    SnapshotManifest.Position snapshot =
        SnapshotDirectory.readLatestManifest(directory.resolve(RaftRuntime.SNAPSHOT_DIRECTORY))
            .getPosition();
    try (var storage =
        SegmentLogStorage.openReadOnly(directory.resolve(RaftRuntime.LOG_DIRECTORY))) {
      return new RaftLog(
              storage,
              new VoteFile(directory.resolve(RaftRuntime.VOTE_DIRECTORY)),
              new Workers(context.loop(), _ -> context.blockingExecutor(), _ -> {}),
              LogId.fromPosition(snapshot),
              Configuration.fromSnapshot(snapshot, context.directory().getInitialVoters(shard)))
          .getStatus()
          .build();
    }
  }
}
