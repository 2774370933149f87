package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.coherence.LockHolder;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.ownership.Instance;
import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Symlink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request for the owner of one partition, with a result of type {@code R}.
 *
 * <p>{@link #execute} runs from cache, to completion, under a valid lease. If anything is missing
 * it throws a {@link Suspension}, and later runs again. The run that returns is the decision point.
 */
abstract class Task<R> implements LockHolder {
  /** A task that is woken again and again ends when it has made no progress for this long. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(10);

  final Driver driver;
  final Instance instance;
  final int partitionIndex;

  Consumer<R> responder;

  /** The partition of the last run. Null before it, and on a read replica. */
  @Nullable OwnedPartition boundPartition;

  /** The commit of the bound partition that must be durable before the result is sent (C2). */
  long requiredSequence;

  long deadlineNanos;
  int suspensionCount;
  int prefetchedPathHash;

  /** The depth of the missing ancestor that ended the last run, or 0. */
  int missingDepth;

  /** The symbolic link that ended the last run, if one did. */
  @Nullable Symlink symlink;

  boolean leaseConfirmed;
  boolean missedCache;
  boolean queued;
  boolean finished;

  private int woundCount;
  private @Nullable Waiter waiter;
  private List<CachedDirectory> pins = List.of();

  /** The working set of the run that got furthest. */
  private List<CachedDirectory> furthestPins = List.of();

  private long progressNanos;
  private int maxWorkingSetSize;
  private boolean lostCopies;
  private List<EntryKey> lockedKeys = List.of();

  Task(Driver driver, int partitionIndex, Consumer<R> responder) {
    this.driver = driver;
    this.instance = driver.instance;
    this.partitionIndex = partitionIndex;
    this.responder = responder;
  }

  abstract R execute();

  abstract R createError(Status status, String message);

  /** Returns this task as a request to another instance. */
  abstract PartitionRequest.Builder encodeRequest();

  abstract R decodeReply(PartitionReply reply);

  /** Returns how long the task may stay suspended without being woken. */
  abstract Duration getTimeout();

  /** Returns whether a read replica may execute the task. */
  boolean isReplicaRead() {
    return false;
  }

  /** Returns whether the result can wait for a commit that other writes cause. */
  boolean isDeferrable() {
    return false;
  }

  /** Discards whatever was learned under the locks, which have just been released. */
  void onLocksReleased() {}

  /** Discards whatever was learned from the partition that the task is leaving. */
  void onUnbind() {}

  /** Returns the priority with which to wound the holders of locks that this task waits for. */
  long getWaitPriority() {
    return lockedKeys.isEmpty() ? NO_PRIORITY : getPriority();
  }

  @Override
  public final void wound() {
    releaseLocks();
    // Repeated wounds mean that the winner needs longer, for example to fetch the rest of its path.
    resumeAfterRandomDelay(1 << Math.clamp(woundCount++ - 1L, 0, 6));
  }

  final OwnedPartition getPartition() {
    return Objects.requireNonNull(boundPartition);
  }

  /** Called when the task suspends. */
  final void updateDeadline() {
    long nowNanos = instance.loop.getMonotonicNanos();
    if (suspensionCount == 0) {
      progressNanos = nowNanos;
    }
    deadlineNanos =
        nowNanos
            + Math.min(
                getTimeout().toNanos(), progressNanos + PROGRESS_TIMEOUT.toNanos() - nowNanos);
  }

  /** Postpones the task's end, because it got further than before or its caller asked again. */
  final void recordProgress() {
    progressNanos = instance.loop.getMonotonicNanos();
  }

  /** Keeps the directories that the last run used, and those of the furthest run, cached. */
  final void recordWorkingSet(List<CachedDirectory> directories) {
    if (directories.size() < maxWorkingSetSize) {
      lostCopies = true;
      pins = replacePins(pins, directories);
      return;
    }
    if (directories.size() > maxWorkingSetSize) {
      maxWorkingSetSize = directories.size();
      recordProgress();
    }
    furthestPins = replacePins(furthestPins, directories);
  }

  /**
   * Returns how long owners should not evict what they share with this task. They evict sharer
   * records by age, and a long path can take longer than that to fetch.
   */
  final int getPinMillis() {
    return lostCopies ? (int) PROGRESS_TIMEOUT.toMillis() : 0;
  }

  /** Ends the run if {@code entry}, which is at {@code entryPath}, is a symbolic link. */
  final void stopAtSymlink(SpatePath entryPath, Attributes entry) {
    if (entry.getType() == EntryType.SYMLINK) {
      symlink =
          Symlink.newBuilder()
              .setPathBytes(entryPath.encode())
              .setTarget(entry.getSymlinkTarget())
              .setNamespaceTarget(entry.getNamespaceTarget())
              .setOwner(entry.getOwner())
              .build();
      throw new OperationException(Status.NOT_DIRECTORY);
    }
  }

  final void requireDurable(long sequence) {
    requiredSequence = Math.max(requiredSequence, sequence);
  }

  /** Returns the waiter that resumes this task. Earlier ones no longer do. */
  final Waiter createWaiter() {
    cancelWaiter();
    Waiter created = new Waiter(() -> driver.enqueue(this));
    waiter = created;
    return created;
  }

  final Suspension suspendOn(WaitList waiters) {
    waiters.add(createWaiter());
    return new Suspension();
  }

  final Suspension suspendOn(Lock lock) {
    lock.await(createWaiter(), getWaitPriority());
    return new Suspension();
  }

  /** Suspends on {@code waiters} unless it is null. */
  final void awaitIfPresent(@Nullable WaitList waiters) {
    if (waiters != null) {
      throw suspendOn(waiters);
    }
  }

  /** Suspends unless commit {@code sequence} of {@code log} is durable. */
  final void awaitDurable(CommitLog log, long sequence) {
    if (sequence > log.getDurableSequence()) {
      Waiter created = createWaiter();
      log.awaitDurable(sequence, _ -> created.wake());
      log.flush(sequence);
      throw new Suspension();
    }
  }

  /** Resumes after a short random delay, in which the winner of a conflict can proceed. */
  final void backOff() {
    resumeAfterRandomDelay(1);
  }

  private void resumeAfterRandomDelay(int delayFactor) {
    Duration delay = Duration.ofMillis(2 + instance.loop.getRandom().nextInt(10 * delayFactor));
    instance.loop.schedule(delay, createWaiter()::wake);
  }

  /** Requires that no other holder has the lock. */
  final void acquireLock(EntryKey key, Lock.Mode mode) {
    getPartition().getLocks().assign(key, this, mode);
    if (lockedKeys.isEmpty()) {
      lockedKeys = new ArrayList<>(2);
    }
    if (!lockedKeys.contains(key)) {
      lockedKeys.add(key);
    }
  }

  final void releaseLocks() {
    if (!lockedKeys.isEmpty()) {
      lockedKeys.forEach(key -> getPartition().getLocks().release(key, this));
      lockedKeys = List.of();
      onLocksReleased();
    }
  }

  private static List<CachedDirectory> replacePins(
      List<CachedDirectory> pinned, List<CachedDirectory> directories) {
    if (!pinned.isEmpty()) {
      pinned.forEach(CachedDirectory::unpin);
    }
    if (directories.isEmpty()) {
      return List.of();
    }
    directories.forEach(CachedDirectory::pin);
    return List.copyOf(directories);
  }

  /** Releases everything that the task holds. It has had no effect that it did not decide. */
  final void unbind() {
    cancelWaiter();
    pins = replacePins(pins, List.of());
    furthestPins = replacePins(furthestPins, List.of());
    if (boundPartition != null) {
      releaseLocks();
      onUnbind();
      boundPartition = null;
    }
  }

  private void cancelWaiter() {
    if (waiter != null) {
      waiter.cancel();
      waiter = null;
    }
  }
}
