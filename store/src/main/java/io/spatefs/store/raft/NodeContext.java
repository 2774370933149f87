package io.spatefs.store.raft;

import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.StoreAdminRequest;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.ShardLayout;
import io.spatefs.store.StoreTuning;
import io.spatefs.store.disk.DataDirectory;
import io.spatefs.store.disk.RocksOptions;
import io.spatefs.store.server.ReadPool;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * What the replicas of one store node share.
 *
 * @param loop the loop of the node's listener
 * @param heartbeatTransport has its own loop and connections, which never carry a log entry
 * @param readPool runs namenodes' reads
 * @param scanExecutor a bounded pool for reads of a cut, which must not delay namenodes
 * @param blockingExecutor an unbounded pool for elections, snapshots and status requests
 * @param ledShards the shards that this node leads; thread-safe
 */
public record NodeContext(
    StoreTuning tuning,
    DataDirectory directory,
    RocksOptions rocksOptions,
    EventLoop loop,
    RaftTransport transport,
    RaftTransport heartbeatTransport,
    ReadPool readPool,
    Executor scanExecutor,
    Executor blockingExecutor,
    Set<Integer> ledShards) {
  public StoreMember getMember() {
    return directory.getIdentity().getMember();
  }

  public StoreAdminRequest.Builder createPollRequest() {
    return StoreAdminRequest.newBuilder().setSenderStart(directory.getStart());
  }

  public long getClusterId() {
    return directory.getIdentity().getCluster().getId();
  }

  public ShardLayout getLayout() {
    return ShardLayout.fromIdentity(directory.getIdentity());
  }
}
