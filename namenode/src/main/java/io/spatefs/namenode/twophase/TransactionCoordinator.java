package io.spatefs.namenode.twophase;

import static com.google.common.base.Preconditions.checkState;

import io.spatefs.namenode.coherence.LockHolder;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.Decision;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Resolution;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import io.spatefs.protocol.wire.TransactionId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The deciding side of two-phase commit. A transaction's own commit stores a decision for each step
 * that it has prepared elsewhere. A step without a decision is aborted, so an abort stores nothing.
 */
public final class TransactionCoordinator {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final EventLoop loop;
  private final PeerClient peers;
  private final Map<TransactionId, LockHolder> undecided = new HashMap<>();

  /** The stored decisions that their participants have not acknowledged. */
  private final Map<TransactionId, StoredDecision> decisions = new HashMap<>();

  private record StoredDecision(OwnedPartition partition, PendingRecord record) {}

  public TransactionCoordinator(EventLoop loop, PeerClient peers) {
    this.loop = loop;
    this.peers = peers;
  }

  /**
   * Asks {@code participant} to prepare {@code step} for {@code holder}, which runs in {@code
   * source}.
   */
  public Preparation prepare(OwnedPartition source, LockHolder holder, int participant, Step step) {
    TransactionId id =
        TransactionId.newBuilder()
            .setSourcePartition(source.getIndex())
            .setSourceEpoch(source.getLog().getEpoch())
            .setSequence(source.getLog().allocateId())
            .build();
    Preparation preparation = new Preparation(id, participant, step);
    undecided.put(id, holder);
    peers.call(
        createRequest(participant, id).setPriority(holder.getPriority()).setPrepare(step),
        reply -> {
          if (preparation.getState() == Preparation.State.PREPARING) {
            preparation.recordReply(reply.build());
          } else if (mayHaveIntent(reply.getStatus())) {
            // The first abort may have overtaken the request.
            sendAbort(preparation);
          }
        });
    return preparation;
  }

  /** Returns the record that commits {@code preparation}. It must be applied in the same run. */
  public PendingRecord commit(Preparation preparation, long timeMicros) {
    preparation.transitionTo(Preparation.State.COMMITTED);
    undecided.remove(preparation.getId());
    return PendingRecord.newBuilder()
        .setDecision(
            Decision.newBuilder()
                .setTransactionId(preparation.getId())
                .setDestinationPartition(preparation.getPartition())
                .setIntentId(preparation.getReply().getIntentId())
                .setTimeMicros(timeMicros))
        .build();
  }

  public void abort(Preparation preparation) {
    boolean notify =
        preparation.getState() != Preparation.State.REFUSED
            || mayHaveIntent(preparation.getReply().getStatus());
    preparation.transitionTo(Preparation.State.ABORTED);
    undecided.remove(preparation.getId());
    if (notify) {
      sendAbort(preparation);
    }
  }

  /** Sends the decision in {@code record} once commit {@code sequence} is durable. */
  public void trackDecision(OwnedPartition partition, PendingRecord record, long sequence) {
    StoredDecision decision = new StoredDecision(partition, record);
    decisions.put(record.getDecision().getTransactionId(), decision);
    partition
        .getLog()
        .awaitDurable(
            sequence,
            durable -> {
              if (durable) {
                sendDecision(decision);
              } else {
                decisions.remove(record.getDecision().getTransactionId(), decision);
              }
            });
  }

  /**
   * Returns the outcome of {@code id}, whose source is {@code partition}. A commit counts once the
   * partition's last commit is durable. Without a decision the step is aborted for good: its
   * transaction is wounded if it runs here, and fenced if it ran in an earlier epoch. If {@code id}
   * has a later epoch, the caller must prove that this owner has not been replaced (L7).
   */
  public Resolution resolveQuery(OwnedPartition partition, TransactionId id) {
    StoredDecision decision = decisions.get(id);
    if (decision != null && decision.partition == partition) {
      return createResolution(decision.record.getDecision());
    }
    LockHolder holder = undecided.get(id);
    if (holder != null) {
      holder.wound();
    }
    checkState(!undecided.containsKey(id), "a wounded transaction has kept its preparation");
    return Resolution.newBuilder().setAborted(true).build();
  }

  private void sendDecision(StoredDecision stored) {
    Decision decision = stored.record.getDecision();
    peers.call(
        createRequest(decision.getDestinationPartition(), decision.getTransactionId())
            .setResolve(createResolution(decision)),
        reply -> {
          if (stored.partition.isServing() && reply.getStatus() != Status.OK) {
            loop.schedule(RETRY_DELAY, () -> sendDecision(stored));
            return;
          }
          decisions.remove(decision.getTransactionId(), stored);
          if (stored.partition.isServing()) {
            stored.partition.getLog().appendRecordRemoval(stored.record);
            stored.partition.getLog().endOperation();
          }
        });
  }

  /** Sent once: if it is lost, the participant asks. */
  private void sendAbort(Preparation aborted) {
    peers.call(
        createRequest(aborted.getPartition(), aborted.getId())
            .setResolve(Resolution.newBuilder().setAborted(true)),
        _ -> {});
  }

  private static Resolution createResolution(Decision decision) {
    return Resolution.newBuilder()
        .setCommittedIntentId(decision.getIntentId())
        .setTimeMicros(decision.getTimeMicros())
        .build();
  }

  private static boolean mayHaveIntent(Status status) {
    return status == Status.OK || Statuses.isRetryable(status);
  }

  static PartitionRequest.Builder createRequest(int partition, TransactionId id) {
    return PartitionRequest.newBuilder().setPartition(partition).setTransactionId(id);
  }
}
