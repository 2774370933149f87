package io.spatefs.store.raft;

import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.MetadataStore;
import io.spatefs.store.ShardLayout;
import java.time.Duration;
import java.util.function.Consumer;

/** Reads peers' snapshots on a loop and connections that carry no log entries. Thread-safe. */
public final class SnapshotClient {
  private final EventLoop loop;
  private final RpcClient client;

  public SnapshotClient(EventLoop loop, Network network) {
    this.loop = loop;
    this.client = new RpcClient(loop, network);
  }

  /** Makes {@code leader} log an entry that changes nothing, so that an idle shard advances. */
  public void requestLogEntry(StoreMember leader, ShardLayout layout, int shard) {
    Envelope.Builder envelope = Envelope.newBuilder();
    envelope
        .getStoreBuilder()
        .getRequestBuilder()
        .setPartitionCount(layout.partitionCount())
        .addOperationsBuilder()
        .setId(1)
        .setPartition(layout.getFirstPartition(shard))
        .getClaimBuilder()
        .setExpectedEpoch(MetadataStore.IMPOSSIBLE_EPOCH);
    loop.execute(() -> client.send(leader.getAddress(), envelope));
  }

  /** After a failure, {@code callback} receives a message without a body. */
  void sendRequest(RaftMessage.Builder request, Duration timeout, Consumer<RaftMessage> callback) {
    loop.execute(
        () ->
            client.call(
                request.getReceiver().getAddress(),
                RaftTransport.wrapMessage(request),
                timeout,
                reply ->
                    callback.accept(
                        reply == null
                            ? RaftMessage.getDefaultInstance()
                            : reply.getStore().getRaft())));
  }
}
