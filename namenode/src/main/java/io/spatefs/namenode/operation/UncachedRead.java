package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One store read of a task. It includes every write that was decided before it was first awaited.
 */
final class UncachedRead {
  private final Task<?> task;
  private @Nullable Attempt attempt;

  private static final class Attempt {
    final OwnedPartition partition;
    final long sequence;
    final WaitList waiters = new WaitList();
    boolean sent;
    @Nullable ReadResult result;

    Attempt(OwnedPartition partition) {
      this.partition = partition;
      this.sequence = partition.getLog().getLastSequence();
    }
  }

  UncachedRead(Task<?> task) {
    this.task = task;
  }

  /** Returns the values of {@link #awaitRows}. */
  List<ByteString> awaitValues(Read.Builder read) {
    return awaitRows(read).getValuesList();
  }

  /** Suspends the task until {@code read}, which must be the same in every run, has returned. */
  ReadResult awaitRows(Read.Builder read) {
    Attempt current =
        attempt != null && attempt.partition == task.getPartition()
            ? attempt
            : new Attempt(task.getPartition());
    attempt = current;
    task.awaitDurable(current.partition.getLog(), current.sequence);
    if (!current.sent) {
      CacheLoader loader = task.driver.reader.getLoader();
      loader.requireStoreCapacity();
      current.sent = true;
      loader.readStore(
          current.partition,
          read,
          task instanceof MutationTask,
          result -> {
            current.result = result;
            current.waiters.wakeAll();
          });
    }
    if (current.result == null) {
      throw task.suspendOn(current.waiters);
    }
    if (current.result.getFenced()) {
      // Not an exception with a status: a mutation would store that as its outcome.
      reset();
      task.backOff();
      throw new Suspension();
    }
    return current.result;
  }

  void reset() {
    attempt = null;
  }
}
