package io.spatefs.store.raft;

import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.google.protobuf.Message;
import java.nio.file.Path;
import java.time.Duration;

/** JRaft's options for one replica. {@link TransportRpcFactory} finds the replica's sender here. */
final class GroupOptions extends NodeOptions {
  static final int SNAPSHOT_CHUNK_BYTES = 1 << 20;
  static final int HEARTBEATS_PER_TIMEOUT = 5;

  /** No read relies on the leader's lease, so a leader need not resign over slow followers. */
  static final int TIMEOUTS_PER_LEASE = 4;

  /** A follower checks for a silent leader after one to two times this interval. */
  static final int ELECTION_CHECK_MILLIS = 50;

  interface Sender {
    void sendRequest(String address, Message request, InvokeCallback callback, Duration timeout);
  }

  private final Sender sender;

  GroupOptions(
      NodeContext context,
      int shard,
      SegmentLogStorage logStorage,
      StateMachine stateMachine,
      Sender sender) {
    this.sender = sender;
    Path directory = context.directory().getShardDirectory(shard);
    setServiceFactory(
        new DefaultJRaftServiceFactory() {
          @Override
          public SegmentLogStorage createLogStorage(String uri, RaftOptions raftOptions) {
            return logStorage;
          }

          @Override
          public SnapshotStorage createSnapshotStorage(NodeOptions nodeOptions) {
            return new ResumableSnapshotStorage(
                nodeOptions.getSnapshotUri(), nodeOptions.getRaftOptions());
          }
        });
    setFsm(stateMachine);
    setInitialConf(
        new Configuration(RaftCodec.toPeers(context.directory().getInitialVoters(shard))));
    setRaftMetaUri(directory.resolve("vote").toString());
    setSnapshotUri(directory.resolve("snapshot").toString());
    setSnapshotIntervalSecs(0);
    setFilterBeforeCopyRemote(true);
    setCatchupMargin(100);
    setElectionTimeoutMs((int) context.tuning().electionTimeout().toMillis());
    setRpcInstallSnapshotTimeout((int) Duration.ofHours(6).toMillis());
    setRpcProcessorThreadPoolSize(6);
    // Each private timer would be a thread that wakes every millisecond.
    setSharedElectionTimer(true);
    setSharedVoteTimer(true);
    setSharedStepDownTimer(true);
    setSharedSnapshotTimer(true);
    setTimerPoolSize(1);
    RaftOptions raftOptions = getRaftOptions();
    raftOptions.setSyncMeta(true);
    raftOptions.setElectionHeartbeatFactor(HEARTBEATS_PER_TIMEOUT);
    raftOptions.setMaxElectionDelayMs(ELECTION_CHECK_MILLIS);
    raftOptions.setMaxByteCountPerRpc(SNAPSHOT_CHUNK_BYTES);
    // Votes and other shards share the connection, so little may be queued ahead of them.
    raftOptions.setMaxReplicatorInflightMsgs(6);
    raftOptions.setDisruptorBufferSize(4096);
    raftOptions.setMaxLogsInMemoryBytes(64 << 20);
  }

  Sender getSender() {
    return sender;
  }

  @Override
  public int getLeaderLeaseTimeoutMs() {
    return TIMEOUTS_PER_LEASE * getElectionTimeoutMs();
  }
}
