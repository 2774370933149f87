package io.spatefs.namenode.twophase;

import static com.google.common.base.Preconditions.checkState;

import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import io.spatefs.protocol.wire.TransactionId;

/** The coordinator's side of one step that another partition prepares. */
public final class Preparation {
  private final TransactionId id;
  private final int partition;
  private final Step step;
  private final WaitList waiters = new WaitList();
  private State state = State.PREPARING;
  private PartitionReply reply = PartitionReply.getDefaultInstance();

  /** Where a preparation stands. */
  public enum State {
    PREPARING,
    /** The participant has a durable intent, and waits for the outcome. */
    PREPARED,
    /** The step failed, or the participant could not be reached. */
    REFUSED,
    COMMITTED,
    ABORTED;

    boolean canBecome(State next) {
      return switch (this) {
        case PREPARING -> next == PREPARED || next == REFUSED || next == ABORTED;
        case PREPARED -> next == COMMITTED || next == ABORTED;
        case REFUSED -> next == ABORTED;
        case COMMITTED, ABORTED -> false;
      };
    }
  }

  Preparation(TransactionId id, int partition, Step step) {
    this.id = id;
    this.partition = partition;
    this.step = step;
  }

  public boolean isFor(int otherPartition, Step otherStep) {
    return partition == otherPartition && step.equals(otherStep);
  }

  public State getState() {
    return state;
  }

  /** Returns the list that is woken when the state is no longer {@code PREPARING}. */
  public WaitList getWaiters() {
    return waiters;
  }

  public PartitionReply getReply() {
    checkState(state != State.PREPARING, "the participant has not replied");
    return reply;
  }

  TransactionId getId() {
    return id;
  }

  int getPartition() {
    return partition;
  }

  void recordReply(PartitionReply received) {
    reply = received;
    transitionTo(received.getStatus() == Status.OK ? State.PREPARED : State.REFUSED);
    waiters.wakeAll();
  }

  void transitionTo(State next) {
    checkState(state.canBecome(next), "a preparation cannot go from %s to %s", state, next);
    state = next;
  }
}
