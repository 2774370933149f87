package io.spatefs.namenode.resolve;

import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.coherence.LockHolder;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.wait.Suspension;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.namenode.wait.Waiter;
import org.jspecify.annotations.Nullable;

/** The transaction for which a {@link Resolver} reads. */
public interface Reader extends LockHolder {
  ReadSet getReadSet();

  RequestClass getRequestClass();

  /** Returns the partition in which the transaction runs, or null on a read replica. */
  @Nullable OwnedPartition findPartition();

  /** Returns the priority with which to wound the holders of locks that it waits for. */
  long getWaitPriority();

  /** Returns the waiter that resumes the transaction. Earlier ones no longer do. */
  Waiter createWaiter();

  default Suspension suspendOn(WaitList waiters) {
    waiters.add(createWaiter());
    return new Suspension();
  }

  default Suspension suspendOn(Lock lock) {
    lock.await(createWaiter(), getWaitPriority());
    return new Suspension();
  }

  /** Suspends on {@code waiters} unless it is null. */
  default void awaitIfPresent(@Nullable WaitList waiters) {
    if (waiters != null) {
      throw suspendOn(waiters);
    }
  }

  /** Suspends unless commit {@code sequence} of {@code log} is durable. */
  default void awaitDurable(CommitLog log, long sequence) {
    if (sequence > log.getDurableSequence()) {
      Waiter waiter = createWaiter();
      log.awaitDurable(sequence, _ -> waiter.wake());
      log.flush(sequence);
      throw new Suspension();
    }
  }
}
