package io.spatefs.namenode.twophase;

import static com.google.common.base.Preconditions.checkState;

import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.coherence.LockHolder;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Resolution;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.TransactionId;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Prepared writes. It holds their locks, and asks for the outcome if the coordinator is silent. */
public final class StoredIntent implements LockHolder {
  private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(250);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final Environment environment;
  private final PeerClient peers;
  private final OwnedPartition partition;
  private final PendingRecord record;
  private final WriteSet writes;
  private final long priority;
  private final long sequence;
  private final Consumer<StoredIntent> onEnd;

  /** Pinned, so that the cache has any child change time that is written after the prepare. */
  private final List<CachedDirectory> changedDirectories;

  private EventLoop.Timer silenceTimer;
  private State state = State.PREPARING;
  private boolean querying;

  private enum State {
    /** The coordinator has not been told of the intent, so readers need not wait. */
    PREPARING,
    /** The coordinator may commit at any time. */
    IN_DOUBT,
    COMMITTED,
    ABORTED,
    /** The partition has stopped serving. Its next owner recovers the intent if it is durable. */
    ABANDONED;

    boolean canBecome(State next) {
      return switch (this) {
        case PREPARING -> next == IN_DOUBT || next == ABORTED || next == ABANDONED;
        case IN_DOUBT -> next == COMMITTED || next == ABORTED || next == ABANDONED;
        case COMMITTED, ABORTED, ABANDONED -> false;
      };
    }
  }

  StoredIntent(
      Environment environment,
      PeerClient peers,
      OwnedPartition partition,
      PendingRecord record,
      WriteSet writes,
      long priority,
      long sequence,
      Consumer<StoredIntent> onEnd) {
    this.environment = environment;
    this.peers = peers;
    this.partition = partition;
    this.record = record;
    this.writes = writes;
    this.priority = priority;
    this.sequence = sequence;
    this.onEnd = onEnd;
    this.silenceTimer = environment.loop().schedule(PeerClient.TIMEOUT, this::queryOutcome);
    this.changedDirectories =
        writes.getChangedDirectories().stream().map(partition::openDirectory).toList();
    changedDirectories.forEach(CachedDirectory::pin);
    assignLocks(Lock.Mode.WRITE);
  }

  public long getId() {
    return record.getIntent().getIntentId();
  }

  public WriteSet getWrites() {
    return writes;
  }

  /** Returns the commit that stores the intent, or 0 if an earlier epoch did. */
  public long getSequence() {
    return sequence;
  }

  /** Returns the list in which to wait for listings that would otherwise starve, or null. */
  public @Nullable WaitList findListingQueue() {
    for (WriteSet.EntryWrite write : writes.getEntries()) {
      WaitList queue = partition.getLocks().findIntentQueue(write.directory().getId(), priority);
      if (queue != null) {
        return queue;
      }
    }
    return null;
  }

  /** Returns the directories whose child change times must be cached before a commit. */
  public List<EntryRow> listRecoveredDirectories() {
    return sequence != 0
        ? List.of()
        : writes.getChangedDirectories().stream()
            .map(directory -> directory.toBuilder().setChildPartition(partition.getIndex()).build())
            .toList();
  }

  /** Must be called before the coordinator learns the id. */
  public void markInDoubt() {
    checkState(sequence <= partition.getLog().getDurableSequence(), "the intent is not durable");
    transitionTo(State.IN_DOUBT);
    silenceTimer = environment.loop().schedule(SILENCE_TIMEOUT, this::queryOutcome);
    assignLocks(Lock.Mode.IN_DOUBT);
  }

  /** Applies the writes if {@code resolution} commits this intent, and otherwise drops them. */
  public void resolve(Resolution resolution) {
    checkState(
        resolution.getOutcomeCase() != Resolution.OutcomeCase.OUTCOME_NOT_SET,
        "the resolution has no outcome");
    if (!continueUnresolved()) {
      return;
    }
    // A duplicate of a prepare request stores another intent under the same transaction id.
    boolean committed =
        resolution.hasCommittedIntentId() && resolution.getCommittedIntentId() == getId();
    transitionTo(committed ? State.COMMITTED : State.ABORTED);
    partition.getLog().appendRecordRemoval(record);
    if (committed) {
      environment.clock().observePeer(resolution.getTimeMicros());
      long nowMicros = environment.clock().issueMicros();
      partition.apply(writes, nowMicros, /* recoverable= */ true);
      long decisionMicros =
          resolution.getTimeMicros() != 0 ? resolution.getTimeMicros() : nowMicros;
      for (CachedDirectory directory : changedDirectories) {
        partition.writeChildChangeMicros(
            directory, Math.max(decisionMicros, directory.getChildChangeMicros()));
      }
    }
    partition.getLog().endOperation();
    writes.getEntries().forEach(write -> partition.getLocks().release(write.getKey(), this));
    endIntent();
  }

  @Override
  public long getPriority() {
    return priority;
  }

  /** Only the coordinator can abort an intent, which it does when it is asked too early. */
  @Override
  public void wound() {
    queryOutcome();
  }

  OwnedPartition getPartition() {
    return partition;
  }

  void queryOutcome() {
    if (!querying) {
      querying = true;
      sendQuery();
    }
  }

  private void sendQuery() {
    if (!continueUnresolved()) {
      return;
    }
    TransactionId id = record.getIntent().getTransactionId();
    peers.call(
        TransactionCoordinator.createRequest(id.getSourcePartition(), id).setQueryOutcome(true),
        reply -> {
          if (reply.getStatus() == Status.OK) {
            // As a request, because a commit may have to read the store first.
            peers.call(
                TransactionCoordinator.createRequest(partition.getIndex(), id)
                    .setResolve(reply.getResolution()),
                _ -> scheduleQuery());
          } else {
            scheduleQuery();
          }
        });
  }

  private void scheduleQuery() {
    environment.loop().schedule(RETRY_DELAY, this::sendQuery);
  }

  /** Returns whether the intent still needs an outcome. Ends it if its partition has stopped. */
  private boolean continueUnresolved() {
    if (state != State.PREPARING && state != State.IN_DOUBT) {
      return false;
    }
    if (!partition.isServing()) {
      transitionTo(State.ABANDONED);
      endIntent();
      return false;
    }
    return true;
  }

  private void endIntent() {
    changedDirectories.forEach(CachedDirectory::unpin);
    onEnd.accept(this);
  }

  private void assignLocks(Lock.Mode mode) {
    writes.getEntries().forEach(write -> partition.getLocks().assign(write.getKey(), this, mode));
  }

  private void transitionTo(State next) {
    checkState(state.canBecome(next), "an intent cannot go from %s to %s", state, next);
    state = next;
    silenceTimer.cancel();
  }
}
