package io.spatefs.namenode.twophase;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.wire.Status;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A semaphore per participant partition, for this instance's transactions that prepare a step
 * there. The excess waits here without locks, instead of timing out in the participant's queue.
 */
public final class PrepareLimiter {
  private static final int WAITERS_PER_PERMIT = 4;

  private final int maxPendingCount;
  private final IntSupplier instanceCount;
  private final Map<Integer, Semaphore> semaphores = new HashMap<>();

  private static final class Semaphore {
    final SequencedSet<Permit> waiting = new LinkedHashSet<>();
    int grantedCount;
  }

  /** One transaction's request for a permit, which it must release whether granted or not. */
  public final class Permit {
    private final int partition;
    private final Semaphore semaphore;
    private @Nullable WaitList waiters;

    private Permit(int partition, Semaphore semaphore) {
      this.partition = partition;
      this.semaphore = semaphore;
    }

    /** Returns the list in which to wait for the grant, or null if the permit is granted. */
    public @Nullable WaitList findWaiters() {
      return waiters;
    }

    public void release() {
      if (waiters != null) {
        semaphore.waiting.remove(this);
      } else if (!semaphore.waiting.isEmpty()) {
        semaphore.waiting.removeFirst().grant();
      } else if (--semaphore.grantedCount == 0) {
        semaphores.remove(partition);
      }
    }

    private void grant() {
      WaitList woken = Objects.requireNonNull(waiters);
      waiters = null;
      woken.wakeAll();
    }
  }

  /** The fleet's permits for one partition add up to a quarter of {@code maxPendingCount}. */
  public PrepareLimiter(int maxPendingCount, IntSupplier instanceCount) {
    this.maxPendingCount = maxPendingCount;
    this.instanceCount = instanceCount;
  }

  /** Throws a retryable error if too many transactions wait for {@code partition}. */
  public Permit requestPermit(int partition) {
    int limit = Math.ceilDiv(maxPendingCount, 4 * Math.max(1, instanceCount.getAsInt()));
    Semaphore semaphore = semaphores.computeIfAbsent(partition, _ -> new Semaphore());
    Permit permit = new Permit(partition, semaphore);
    if (semaphore.grantedCount < limit) {
      semaphore.grantedCount++;
    } else if (semaphore.waiting.size() < WAITERS_PER_PERMIT * limit) {
      permit.waiters = new WaitList();
      semaphore.waiting.add(permit);
    } else {
      throw new OperationException(
          Status.OVERLOADED, "too many operations wait for partition " + partition);
    }
    return permit;
  }
}
