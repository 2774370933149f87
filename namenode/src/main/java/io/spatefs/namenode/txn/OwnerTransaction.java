package io.spatefs.namenode.txn;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.resolve.RequestClass;
import io.spatefs.namenode.twophase.PrepareLimiter;
import io.spatefs.namenode.wait.Suspension;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.CacheRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Step;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A transaction at the owner of its partition, or at a read replica. Each run reads from cache,
 * under a valid lease, and either suspends or commits. The run that commits is the decision point.
 *
 * <p>Most transactions are one cached read, so the parts that others need are created on demand.
 */
public final class OwnerTransaction extends PartitionTransaction {
  private final Procedure<?> procedure;
  private final Runnable resume;

  private @Nullable OwnedPartition partition;
  private @Nullable WriteSet writes;
  private @Nullable LockSet locks;
  private @Nullable AwaitedResults results;
  private @Nullable PreparedSteps steps;
  private PrepareLimiter.@Nullable Permit preparePermit;
  private @Nullable SubtreePermission subtreePermission;
  private @Nullable FragmentReads fragmentReads;
  private @Nullable Runnable commitAction;
  private @Nullable Resumption resumption;
  private long[] ids = LongArrays.EMPTY_ARRAY;
  private int usedIdCount;
  private long timeMicros;

  private boolean progressed;

  /** {@code resume} schedules the next run of {@code procedure}. */
  public OwnerTransaction(TransactionServices services, Procedure<?> procedure, Runnable resume) {
    super(services);
    this.procedure = procedure;
    this.resume = resume;
  }

  /** Moves to {@code next}, or to no partition, and releases all that the transaction holds. */
  public void bind(@Nullable OwnedPartition next) {
    if (resumption != null) {
      resumption.cancelWaiter();
    }
    reads.unpinDirectories();
    if (partition != null) {
      releaseLocks();
      procedure.onUnbind();
    }
    if (preparePermit != null) {
      preparePermit.release();
      preparePermit = null;
    }
    endRun();
    partition = next;
    locks = null;
    results = null;
    fragmentReads = null;
    ids = LongArrays.EMPTY_ARRAY;
  }

  public void beginRun() {
    reads.beginRun();
    rollBack();
    if (steps == null || steps.isEmpty()) {
      timeMicros = 0;
    }
  }

  /** Discards what this run has buffered. */
  public void rollBack() {
    writes = null;
    commitAction = null;
    usedIdCount = 0;
    if (steps != null) {
      steps.rewind();
    }
  }

  /** Decides the writes and the steps of this run, or suspends until it may. */
  public void commit() {
    boolean distributed = steps != null && !steps.isEmpty();
    if (writes != null || distributed) {
      WriteSet decided = getWrites();
      awaitIfPresent(getPartition().findClaimQueue());
      prepareWrites();
      if (steps != null) {
        steps.commit(decided);
      }
      long nowMicros = distributed ? services.environment().clock().issueMicros() : getTimeMicros();
      reads.requireDurable(getPartition().apply(decided, nowMicros, /* recoverable= */ false));
    }
    if (commitAction != null) {
      commitAction.run();
    }
  }

  /** Returns only if the buffered writes may be applied in this run (C1). */
  public void prepareWrites() {
    if (writes != null && !writes.getEntries().isEmpty()) {
      getLocks().prepareWrites(writes, null);
      getPartition().getGrants().recordWrites(writes, getCacheRequest().getCacheId());
    }
  }

  /** Runs {@code action} right after the writes of this run are applied, if they are. */
  public void runAfterCommit(Runnable action) {
    checkState(commitAction == null, "the run already has a commit action");
    commitAction = action;
  }

  /** Pins what a run that has suspended read. Returns whether the transaction has made progress. */
  public boolean recordSuspension() {
    endRun();
    boolean result = reads.pinDirectories() || progressed;
    progressed = false;
    return result;
  }

  /** Postpones the timeout, because the caller has asked again. */
  public void recordProgress() {
    progressed = true;
  }

  /** Returns false only if the transaction has never asked for a lock or a permit. */
  public boolean mayBlockOthers() {
    return locks != null || preparePermit != null;
  }

  public boolean wasWounded() {
    return resumption != null && resumption.wasWounded();
  }

  /** Like {@link #readRows}, for several reads at once. */
  public List<ReadResult> readAllRows(List<Read> requested) {
    return getResults().awaitRows(requested);
  }

  /** Resumes after a short random delay, in which the winner of a conflict can proceed. */
  Suspension backOff() {
    return backOff(/* overloaded= */ false);
  }

  /** Like {@link #backOff()}. The delay doubles with each refusal by an overloaded peer. */
  Suspension backOff(boolean overloaded) {
    getResumption().scheduleAfterBackoff(overloaded);
    return new Suspension();
  }

  /** Resumes once the loop has written to its sockets. */
  Suspension yieldToNetwork() {
    // A timer, unlike a task, runs after the buffered sends are flushed.
    services.environment().loop().schedule(Duration.ofNanos(1), createWaiter()::wake);
    return new Suspension();
  }

  CacheRequest getCacheRequest() {
    return procedure.getCacheRequest();
  }

  boolean holdsLocks() {
    return (locks != null && !locks.isEmpty()) || (steps != null && !steps.isEmpty());
  }

  void releaseLocks() {
    if (!holdsLocks()) {
      return;
    }
    if (locks != null) {
      locks.releaseAll();
    }
    if (steps != null) {
      steps.abortAll();
    }
    if (results != null) {
      results.discardUnderLock();
    }
  }

  AwaitedResults getResults() {
    if (results == null) {
      results = new AwaitedResults(services, this);
    }
    return results;
  }

  private Resumption getResumption() {
    if (resumption == null) {
      resumption = new Resumption(services.environment().loop(), resume);
    }
    return resumption;
  }

  private LockSet getLocks() {
    if (locks == null) {
      locks = new LockSet(this, getPartition());
    }
    return locks;
  }

  private FragmentReads getFragmentReads() {
    if (fragmentReads == null) {
      fragmentReads = new FragmentReads(services.fragmentTimes(), this);
    }
    return fragmentReads;
  }

  private void endRun() {
    if (locks != null) {
      locks.endRun();
    }
  }

  @Override
  public RequestClass getRequestClass() {
    return procedure.getRequestClass();
  }

  @Override
  public @Nullable OwnedPartition findPartition() {
    return partition;
  }

  @Override
  public long getPriority() {
    return procedure.getPriority();
  }

  /** A peer's step waits on behalf of the locks that its sender holds. */
  @Override
  public long getWaitPriority() {
    return holdsLocks() || getRequestClass() == RequestClass.PEER ? getPriority() : NO_PRIORITY;
  }

  @Override
  public void wound() {
    releaseLocks();
    getResumption().scheduleAfterWound();
  }

  @Override
  public Waiter createWaiter() {
    return getResumption().createWaiter();
  }

  @Override
  public int getPartitionIndex() {
    return procedure.getPartitionIndex();
  }

  @Override
  public long getTimeMicros() {
    if (timeMicros == 0) {
      timeMicros = services.environment().clock().issueMicros();
    }
    return timeMicros;
  }

  @Override
  public long allocateId() {
    if (usedIdCount == ids.length) {
      ids = Arrays.copyOf(ids, usedIdCount + 1);
      ids[usedIdCount] = getPartition().getLog().allocateId();
    }
    return ids[usedIdCount++];
  }

  @Override
  public WriteSet getWrites() {
    if (writes == null) {
      writes = new WriteSet();
    }
    return writes;
  }

  @Override
  @Nullable WriteSet findWrites() {
    return writes;
  }

  @Override
  public void discardWrites() {
    writes = null;
  }

  @Override
  public CachedEntry lookUp(EntryRow parent, Name name) {
    EntryRow directory = services.resolver().selectFragment(this, parent, name);
    WriteSet.EntryWrite buffered =
        writes == null || directory.getChildPartition() != getPartitionIndex()
            ? null
            : writes.findEntry(directory.getId(), name);
    return buffered != null
        ? CachedEntry.createDurable(name, buffered.value())
        : services.resolver().lookUp(this, directory, name);
  }

  @Override
  public boolean hasDiscardedStepError() {
    return steps != null && steps.hasDiscardedError();
  }

  @Override
  public ByteString readEncodedPage(
      EntryRow directory, Name start, int limit, Function<Page, ByteString> encoder) {
    return Fragments.isSplit(directory)
        ? getFragmentReads().readEncodedPage(directory, start, limit, encoder)
        : services.resolver().readEncodedPage(this, directory, start, limit, encoder);
  }

  @Override
  public long readChildChangeMicros(EntryRow directory) {
    return Fragments.isSplit(directory)
        ? getFragmentReads().readChildChangeMicros(directory)
        : services.resolver().readChildChangeMicros(this, directory);
  }

  @Override
  public ReadResult readRows(Read.Builder read) {
    return readAllRows(List.of(read.build())).getFirst();
  }

  @Override
  public void lockEntry(EntryRow directory, Name name) {
    getLocks().lock(new EntryKey(directory.getId(), name), Lock.Mode.WRITE);
  }

  @Override
  public void lockSubtree(EntryRow directory, Name name) {
    getLocks().lock(new EntryKey(directory.getId(), name), Lock.Mode.BARRIER);
  }

  @Override
  public void beginSubtreeLock(EntryRow directory, Name name) {
    getLocks().beginLock(new EntryKey(directory.getId(), name), Lock.Mode.BARRIER);
  }

  @Override
  public List<PartitionReply> callAll(List<PartitionRequest> requests) {
    return getResults().awaitReplies(requests);
  }

  @Override
  public PartitionReply callWithoutLocks(PartitionRequest request) {
    if (!getResults().hasReply(request)) {
      releaseLocks();
    }
    return call(request);
  }

  @Override
  public Suspension repeatCall(PartitionRequest request) {
    releaseLocks();
    getResults().discardCall(request);
    return backOff();
  }

  @Override
  public void awaitStepCapacity(int otherPartition) {
    // A transaction with locks never waits here: the holders of the permits may be waiting for it.
    if (otherPartition != getPartitionIndex() && !holdsLocks()) {
      if (preparePermit == null) {
        preparePermit = services.prepareLimiter().requestPermit(otherPartition);
      }
      awaitIfPresent(preparePermit.findWaiters());
    }
  }

  @Override
  public PartitionReply prepareStep(int otherPartition, Step step) {
    checkState(
        otherPartition != getPartitionIndex(), "a step in the own partition needs no intent");
    awaitStepCapacity(otherPartition);
    getLocks().prepareWrites(getWrites(), Lock.Mode.WRITE);
    if (steps == null) {
      steps = new PreparedSteps(services.coordinator(), this);
    }
    return steps.awaitPrepared(otherPartition, step);
  }

  @Override
  public void requireRemovableSubtree(
      Principal remover, SpatePath path, EntryRow parent, EntryRow entry) {
    if (subtreePermission == null) {
      subtreePermission = new SubtreePermission(services.watches(), this);
    }
    subtreePermission.requireRemovable(remover, path, parent, entry);
  }
}
