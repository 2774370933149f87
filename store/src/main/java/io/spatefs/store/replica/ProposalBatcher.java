package io.spatefs.store.replica;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.StoreLogEntry;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreOperation.CutStep;
import io.spatefs.protocol.wire.StoreResult;
import io.spatefs.store.raft.NodeContext;
import io.spatefs.store.raft.RaftNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges a leader's concurrent writes into log entries. Confined to the listener's loop.
 *
 * <p>An entry costs three fsyncs and a dozen thread wake-ups whatever its size, so a busy node
 * proposes one per batch interval, over all its shards. The wait shrinks with the number of
 * concurrent writers, and a lone writer has none.
 */
final class ProposalBatcher {
  private static final int MAX_ENTRY_BYTES = 512 << 10;
  private static final int MAX_INFLIGHT_ENTRIES = 6;
  private static final int MAX_INFLIGHT_BYTES = 3 << 20;
  private static final int MAX_QUEUED_BYTES = 32 << 20;
  private static final Duration MAX_HOLD = Duration.ofMillis(500);
  private static final long DELAY_NANOS_PER_WRITER = Duration.ofMillis(1).toNanos();

  /** {@code callback} receives null if the outcome is unknown. */
  private record Write(StoreOperation operation, Consumer<StoreResult.@Nullable Builder> callback) {
    boolean isCutStep(CutStep step) {
      return operation.hasCutStep() && operation.getCutStep() == step;
    }
  }

  private final EventLoop loop;
  private final RaftNode raft;
  private final long intervalNanos;
  private final Set<Integer> ledShards;
  private final Deque<Write> queuedWrites = new ArrayDeque<>();
  private final List<Write> heldWrites = new ArrayList<>();
  private EventLoop.@Nullable Timer holdTimer;
  private long queuedBytes;
  private int inflightCount;
  private long inflightBytes;
  private long lastProposalNanos;
  private int lastWriteCount = 1;
  private boolean flushScheduled;

  ProposalBatcher(NodeContext context, RaftNode raft) {
    this.loop = context.loop();
    this.raft = raft;
    this.intervalNanos = context.tuning().batchInterval().toNanos();
    this.ledShards = context.ledShards();
    this.lastProposalNanos = loop.getMonotonicNanos();
  }

  void submitWrite(StoreOperation operation, Consumer<StoreResult.@Nullable Builder> callback) {
    if (queuedBytes > MAX_QUEUED_BYTES && !operation.hasCutStep()) {
      callback.accept(null);
      return;
    }
    Write write = new Write(operation, callback);
    queuedBytes += operation.getSerializedSize();
    if (holdTimer != null && !operation.hasCutStep()) {
      heldWrites.add(write);
      return;
    }
    queuedWrites.add(write);
    if (write.isCutStep(CutStep.HOLD) && holdTimer == null) {
      holdTimer = loop.schedule(MAX_HOLD, this::endHold);
    } else if (write.isCutStep(CutStep.RESUME)) {
      endHold();
    }
    scheduleFlush();
  }

  private void endHold() {
    if (holdTimer != null) {
      holdTimer.cancel();
      holdTimer = null;
      queuedWrites.addAll(heldWrites);
      heldWrites.clear();
      scheduleFlush();
    }
  }

  private void scheduleFlush() {
    if (flushScheduled
        || queuedWrites.isEmpty()
        || inflightCount >= MAX_INFLIGHT_ENTRIES
        || inflightBytes >= MAX_INFLIGHT_BYTES) {
      return;
    }
    flushScheduled = true;
    long delayNanos = computeNextProposalNanos() - loop.getMonotonicNanos();
    if (delayNanos > 0 && queuedBytes < MAX_ENTRY_BYTES) {
      loop.schedule(Duration.ofNanos(delayNanos), this::flushWrites);
    } else {
      loop.execute(this::flushWrites);
    }
  }

  private long computeNextProposalNanos() {
    long periodNanos = Math.max(1, intervalNanos * ledShards.size());
    long delayNanos = (lastWriteCount - 1 + inflightCount) * DELAY_NANOS_PER_WRITER;
    // Busy shards propose at the same instants, so that their messages share packets and wake-ups.
    return delayNanos < periodNanos
        ? lastProposalNanos + delayNanos
        : (Math.floorDiv(lastProposalNanos, periodNanos) + 1) * periodNanos;
  }

  private void flushWrites() {
    flushScheduled = false;
    List<Write> writes = new ArrayList<>();
    int entryBytes = 0;
    // A cut is named by its log index, so an entry has at most one HOLD.
    do {
      writes.add(queuedWrites.remove());
      entryBytes += writes.getLast().operation.getSerializedSize();
    } while (!queuedWrites.isEmpty()
        && entryBytes < MAX_ENTRY_BYTES
        && !writes.getLast().isCutStep(CutStep.HOLD));
    queuedBytes -= entryBytes;
    lastProposalNanos = loop.getMonotonicNanos();
    lastWriteCount = writes.size();
    Proposal proposal = new Proposal(writes);
    inflightCount++;
    inflightBytes += proposal.entry.getSerializedSize();
    raft.proposeEntry(proposal.entry.toByteArray(), proposal);
    scheduleFlush();
  }

  /** One proposed log entry. */
  final class Proposal implements Closure {
    private final List<Write> writes;
    private final StoreLogEntry entry;
    private boolean completed;

    private Proposal(List<Write> writes) {
      StoreLogEntry.Builder builder = StoreLogEntry.newBuilder();
      writes.forEach(write -> builder.addOperations(write.operation));
      this.writes = writes;
      this.entry = builder.build();
    }

    StoreLogEntry getEntry() {
      return entry;
    }

    /** JRaft calls this only if the entry was not applied. It may still commit later. */
    @Override
    public void run(Status status) {
      complete(List.of());
    }

    /** Reports one result per operation, or none if the outcome is unknown. Thread-safe. */
    void complete(List<StoreResult.Builder> results) {
      loop.execute(
          () -> {
            if (!completed) {
              completed = true;
              inflightCount--;
              inflightBytes -= entry.getSerializedSize();
              scheduleFlush();
              for (int i = 0; i < writes.size(); i++) {
                writes.get(i).callback.accept(results.isEmpty() ? null : results.get(i));
              }
            }
          });
    }
  }
}
