package io.spatefs.store.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.InvokeTimeoutException;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.ShardView;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of a shard's Raft group: a JRaft node behind its {@link RecoveryGate}. */
public final class RaftNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);
  private static final int SEGMENT_BYTES = 16 << 20;

  static {
    // JRaft grows a snapshot chunk's buffer by this much at a time, by default 1 KiB.
    System.setProperty("jraft.byte_buf.size", String.valueOf(GroupOptions.SNAPSHOT_CHUNK_BYTES));
    // Its buffer pools are per thread, and each would retain thousands of such buffers.
    System.setProperty("jraft.recyclers.maxCapacityPerThread", "0");
    // Protobuf warns that JRaft's generated code is slow on crafted input. It only ever parses
    // this node's files and messages from holders of the cluster secret.
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
  }

  private final NodeContext context;
  private final int shard;
  private final RecoveryGate gate;
  private final LostVoterTracker lostVoterTracker;
  private final StopMarker stopMarker;
  private final AtomicLong refusedPreVoteCount = new AtomicLong();
  private final PreVoteArbiter arbiter = new PreVoteArbiter();
  private final SegmentLogStorage logStorage;
  private final NodeImpl node;
  private final NodeInternals internals;
  private final HeartbeatSender heartbeats;

  /** Loads the shard's last snapshot into {@code stateMachine} and starts recovering. */
  public RaftNode(
      NodeContext context, int shard, StateMachine stateMachine, Consumer<String> failureListener)
      throws IOException {
    Path directory = context.directory().getShardDirectory(shard);
    PeerId self = RaftCodec.toPeer(context.getMember());
    this.context = context;
    this.shard = shard;
    this.gate = new RecoveryGate(context.getMember());
    this.lostVoterTracker = new LostVoterTracker(context.getMember());
    this.stopMarker = new StopMarker(directory);
    long stoppedStartId = stopMarker.consumeMarker();
    if (stoppedStartId != 0) {
      gate.expectStart(
          context.directory().getStart().toBuilder().setPreviousStartId(stoppedStartId).build());
    }
    this.logStorage =
        new SegmentLogStorage(directory.resolve("log"), SEGMENT_BYTES, failureListener);
    NodeOptions options =
        new GroupOptions(context, shard, logStorage, stateMachine, this::sendRequest);
    this.node = new NodeImpl("shard-" + shard, self);
    Duration electionTimeout = context.tuning().electionTimeout();
    this.heartbeats =
        new HeartbeatSender(
            context.heartbeatTransport(),
            electionTimeout.dividedBy(GroupOptions.HEARTBEATS_PER_TIMEOUT),
            electionTimeout.multipliedBy(GroupOptions.TIMEOUTS_PER_LEASE),
            this::isElected,
            this::encodeRequest);
    GroupExecutor.registerGroup(node.getGroupId());
    NodeManager.getInstance().addAddress(self.getEndpoint());
    if (!node.init(options)) {
      close();
      throw new IOException("cannot load the Raft state in " + directory);
    }
    DurableFiles.syncPath(directory);
    this.internals = new NodeInternals(node);
    internals.setVoteTimeout(node.getOptions().getElectionTimeoutMs() / 2);
    internals.startElectionTimer(GroupOptions.ELECTION_CHECK_MILLIS);
    heartbeats.scheduleHeartbeats();
  }

  private boolean admitRequest(Message request) {
    if (!gate.allowsRequest(request)) {
      return false;
    }
    return !(request instanceof RequestVoteRequest vote && vote.getPreVote())
        || (!isElected() && arbiter.admitPreVote(vote));
  }

  private void sendRequest(
      String address, Message request, InvokeCallback callback, Duration timeout) {
    if (!admitRequest(request)) {
      context
          .blockingExecutor()
          .execute(
              () ->
                  callback.complete(
                      RaftCodec.createRefusal("this replica may not campaign yet"), null));
      return;
    }
    if (request instanceof AppendEntriesRequest append) {
      heartbeats.recordRequest(address, append);
    }
    RaftMessage message = encodeRequest(request);
    long sentNanos = context.loop().getMonotonicNanos();
    Executor executor = selectExecutor(request);
    context
        .transport()
        .sendRequest(
            address,
            message,
            timeout,
            directReply -> {
              Envelope reply =
                  directReply != null
                      ? directReply
                      : heartbeats.findReply(address, request, sentNanos);
              executor.execute(() -> completeRequest(address, request, callback, reply));
            });
  }

  private void completeRequest(
      String address, Message request, InvokeCallback callback, @Nullable Envelope reply) {
    if (reply == null) {
      callback.complete(null, new InvokeTimeoutException("no reply from " + address));
      return;
    }
    Message response = RaftCodec.decodeMessage(reply.getStore().getRaft());
    if (request instanceof RequestVoteRequest vote
        && vote.getPreVote()
        && !(response instanceof RequestVoteResponse answer && answer.getGranted())) {
      refusedPreVoteCount.incrementAndGet();
    }
    callback.complete(response, null);
  }

  private RaftMessage encodeRequest(Message request) {
    return RaftCodec.encodeMessage(request)
        .setClusterId(context.getClusterId())
        .setShard(shard)
        .build();
  }

  /** Appends must stay in order and only enqueue work. Every other message waits for the disk. */
  private Executor selectExecutor(Message request) {
    return request instanceof AppendEntriesRequest ? Runnable::run : context.blockingExecutor();
  }

  /** Handles a request from another replica. {@code responder} is called on any thread. */
  public void handleRequest(RaftMessage message, Consumer<RaftMessage> responder) {
    Message request = RaftCodec.decodeMessage(message);
    RpcRequestClosure done =
        new RpcRequestClosure(null) {
          @Override
          public void sendResponse(Message response) {
            responder.accept(RaftCodec.encodeMessage(response).build());
          }
        };
    selectExecutor(request)
        .execute(
            () -> {
              Message response;
              try {
                response =
                    admitRequest(request)
                        ? dispatchRequest(request, done)
                        : RaftCodec.createRefusal(
                            "the replica is recovering or prefers another candidate");
              } catch (RuntimeException e) {
                LOG.warn("Shard {}: cannot handle a Raft request", shard, e);
                response = RaftCodec.createRefusal(e.toString());
              }
              if (response != null) {
                done.sendResponse(response);
              }
            });
  }

  private @Nullable Message dispatchRequest(Message request, RpcRequestClosure done) {
    String self = node.getServerId().toString();
    return switch (request) {
      case AppendEntriesRequest append when append.getPeerId().equals(self) ->
          node.handleAppendEntriesRequest(append, done);
      case RequestVoteRequest vote when vote.getPeerId().equals(self) ->
          vote.getPreVote() ? handlePreVote(vote) : node.handleRequestVoteRequest(vote);
      case TimeoutNowRequest transfer when transfer.getPeerId().equals(self) ->
          node.handleTimeoutNowRequest(transfer, done);
      case InstallSnapshotRequest install when install.getPeerId().equals(self) ->
          node.handleInstallSnapshot(install, done);
      case GetFileRequest download -> readSnapshotChunk(download, done);
      default -> RaftCodec.createRefusal("the request is not for peer " + self);
    };
  }

  /** JRaft grants a pre-vote for the term in which it is a candidate, which splits the vote. */
  private Message handlePreVote(RequestVoteRequest request) {
    if (internals.getConfiguration().isEmpty() && node.getLeaderId() == null) {
      // JRaft refuses unknown candidates, and the new replicas of a salvaged shard know none.
      return RequestVoteResponse.newBuilder().setTerm(internals.getTerm()).setGranted(true).build();
    }
    Message response = node.handlePreVoteRequest(request);
    return node.getNodeState() == State.STATE_CANDIDATE && request.getTerm() == internals.getTerm()
        ? RaftCodec.createRefusal("this replica is a candidate in term " + request.getTerm())
        : response;
  }

  /** Cancels the download of a released snapshot, which JRaft would retry for 2 s per file. */
  private static Message readSnapshotChunk(GetFileRequest request, RpcRequestClosure done) {
    Message response = FileService.getInstance().handleGetFile(request, done);
    return response instanceof ErrorResponse error
            && error.getErrorCode() == RaftError.ENOENT.getNumber()
        ? error.toBuilder().setErrorCode(RaftError.ECANCELED.getNumber()).build()
        : response;
  }

  /** Learns from statuses that were requested after this replica started. */
  public void observeShard(ShardView view) {
    if (!gate.hasFloor()) {
      // After a restart of all replicas the preferred leader campaigns first, which spreads the
      // leaders' replay over the nodes.
      boolean preferred =
          internals.getConfiguration().getConf().getPeers().indexOf(node.getServerId()) == 0;
      internals.expireElectionTimeout(preferred ? 0 : 5 * GroupOptions.ELECTION_CHECK_MILLIS);
    }
    gate.observeShard(view);
  }

  /** {@code view} must have been requested after the previous one had returned. */
  public void trackLostVoter(ShardView view) {
    lostVoterTracker.observeShard(view);
  }

  /** Makes this replica's log the shard's, with {@code voters}. Commits that it lacks are lost. */
  public void forceVoters(List<StoreMember> voters) {
    gate.forceRecovery();
    Configuration configuration = new Configuration(RaftCodec.toPeers(voters));
    LOG.warn(
        "Shard {}: forced the voters to {}: {}",
        shard,
        configuration,
        node.resetPeers(configuration));
  }

  public void forceRecovery() {
    gate.forceRecovery();
  }

  /** Is true from the election on, so before the log has been applied. Takes no lock. */
  public boolean isElected() {
    return node.isLeader(false);
  }

  /** Returns whether the state machine is in a batch of committed entries. */
  public boolean isApplying() {
    return internals.isApplying();
  }

  public boolean isRecovered() {
    if (!gate.isRecovered()) {
      gate.observeProgress(internals.getLastLogId(), internals.getAppliedIndex());
    }
    return gate.isRecovered();
  }

  /**
   * Appends on the transport's loop, which also sends the entry. {@code done} runs on any thread.
   */
  public void proposeEntry(byte[] payload, Closure done) {
    context
        .transport()
        .getLoop()
        .execute(() -> GroupExecutor.runWithTasks(() -> internals.appendEntry(payload, done)));
  }

  /** Starts a snapshot, unless one is running. The log is truncated up to the previous one. */
  public void requestSnapshot() {
    node.snapshot(null);
  }

  /**
   * Starts a change of voters, which takes effect once new ones have caught up. It may fail, so the
   * caller observes the status and repeats.
   */
  public void requestVoters(List<StoreMember> voters) {
    Configuration configuration = new Configuration(RaftCodec.toPeers(voters));
    node.changePeers(
        configuration,
        status -> {
          if (status.getRaftError() != RaftError.EBUSY) {
            LOG.info("Shard {}: change of voters to {}: {}", shard, configuration, status);
          }
        });
  }

  public void transferLeadership(StoreMember successor) {
    node.transferLeadershipTo(RaftCodec.toPeer(successor));
  }

  public ReplicaStatus.Builder getStatus() {
    LogId lastLogId = internals.getLastLogId();
    ConfigurationEntry configuration = internals.getConfiguration();
    ReplicaStatus.Builder status =
        ReplicaStatus.newBuilder()
            .setShard(shard)
            .setTerm(internals.getTerm())
            .setLastLogTerm(lastLogId.getTerm())
            .setLastLogIndex(lastLogId.getIndex())
            .setAppliedIndex(internals.getAppliedIndex())
            .setConfigurationIndex(configuration.getId().getIndex())
            .addAllVoters(RaftCodec.toMembers(configuration.getConf().getPeers()))
            .addAllOldVoters(RaftCodec.toMembers(configuration.getOldConf().getPeers()))
            .setRefusedPreVoteCount(refusedPreVoteCount.get())
            .setLogBytes(logStorage.getUsedBytes());
    lostVoterTracker.updateStatus(status);
    if (!isRecovered()) {
      return status.setRole(ReplicaStatus.Role.RECOVERING).setDetail(gate.getWaitReason());
    }
    return status.setRole(
        node.isLeader() ? ReplicaStatus.Role.LEADER : ReplicaStatus.Role.FOLLOWER);
  }

  /** Leaves a {@link StopMarker}. The replica must be closed for the rest of the node's start. */
  public void recordCleanStop() throws IOException {
    if (gate.isRecovered()) {
      stopMarker.writeMarker(context.directory().getStart().getStartId());
    }
  }

  @Override
  public void close() {
    heartbeats.close();
    node.shutdown();
    try {
      node.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    logStorage.shutdown();
  }
}
