package io.spatefs.namenode.peer;

import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.ConfirmationBatch;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends the confirmations (L8) that arrive while one is in flight to their partition as one
 * request, so that the load on the owner of common ancestors does not grow with the rate of moves.
 * A batch is sent after all its callers have asked. See journal/confirmation-batches.md.
 */
public final class ConfirmationBatcher implements PeerClient {
  /** The request in flight may be waiting for a lock, or for a frozen owner. */
  private static final Duration MAX_DELAY = Duration.ofMillis(20);

  private static final int MAX_BATCH_SIZE = 256;

  private final EventLoop loop;
  private final PeerClient peers;

  /** The unsent batches. One follows its partition's request in flight, if there is one. */
  private final Map<Integer, Batch> nextBatches = new HashMap<>();

  /** {@code index} is that of the request in its batch. */
  private record Call(
      PartitionRequest.Builder request, Consumer<PartitionReply.Builder> callback, int index) {}

  private static final class Batch {
    final Map<PartitionRequest, Integer> requestIndexes = new LinkedHashMap<>();
    final List<Call> calls = new ArrayList<>();
  }

  public ConfirmationBatcher(EventLoop loop, PeerClient peers) {
    this.loop = loop;
    this.peers = peers;
  }

  @Override
  public void call(PartitionRequest.Builder request, Consumer<PartitionReply.Builder> callback) {
    if (!request.hasConfirmDirectory()) {
      peers.call(request, callback);
      return;
    }
    Batch batch = nextBatches.computeIfAbsent(request.getPartition(), this::scheduleBatch);
    int index =
        batch.requestIndexes.computeIfAbsent(
            request.clone().clearPriority().build(), _ -> batch.requestIndexes.size());
    batch.calls.add(new Call(request, callback, index));
    if (batch.requestIndexes.size() == MAX_BATCH_SIZE) {
      sendBatch(request.getPartition(), batch);
    }
  }

  /** The confirmations of one move arrive in one loop iteration. */
  private Batch scheduleBatch(int partition) {
    Batch batch = new Batch();
    loop.execute(() -> sendBatch(partition, batch));
    return batch;
  }

  private void sendRequest(
      PartitionRequest.Builder request, Consumer<PartitionReply.Builder> callback) {
    int partition = request.getPartition();
    Batch next = new Batch();
    nextBatches.put(partition, next);
    EventLoop.Timer timer = loop.schedule(MAX_DELAY, () -> sendBatch(partition, next));
    peers.call(
        request,
        reply -> {
          timer.cancel();
          sendBatch(partition, next);
          callback.accept(reply);
        });
  }

  private void sendBatch(int partition, Batch batch) {
    if (!nextBatches.remove(partition, batch) || batch.calls.isEmpty()) {
      return;
    }
    if (batch.calls.size() == 1) {
      sendRequest(batch.calls.getFirst().request, batch.calls.getFirst().callback);
    } else {
      sendRequest(
          PartitionRequest.newBuilder()
              .setPartition(partition)
              .setConfirmDirectories(
                  ConfirmationBatch.newBuilder().addAllRequests(batch.requestIndexes.keySet())),
          reply -> batch.calls.forEach(call -> completeCall(call, reply)));
    }
  }

  private void completeCall(Call call, PartitionReply.Builder batchReply) {
    if (batchReply.getStatus() == Status.OK
        && !batchReply.getConfirmations().getConfirmed(call.index)) {
      // A single request has its transaction's priority, so it may wait for a lock.
      peers.call(call.request, call.callback);
    } else {
      call.callback.accept(PartitionReply.newBuilder().setStatus(batchReply.getStatus()));
    }
  }
}
