package io.spatefs.namenode.txn;

import static com.google.common.base.Preconditions.checkState;

import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.resolve.RequestClass;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionHeaderOrBuilder;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.SessionState;
import io.spatefs.protocol.wire.Status;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a transaction that uses its partition's state directly: the header, confirmations,
 * and the statistics for placement and splits. Nothing here is rolled back with a run.
 */
abstract class PartitionTransaction extends ResolvingTransaction {
  private boolean loadRecorded;
  private boolean additionRecorded;
  private boolean groupRecorded;

  PartitionTransaction(TransactionServices services) {
    super(services);
  }

  /** Returns null unless this run has asked for its write buffer. */
  abstract @Nullable WriteSet findWrites();

  public OwnedPartition getPartition() {
    OwnedPartition partition = findPartition();
    checkState(partition != null, "a read replica has no partition to lock or write");
    return Objects.requireNonNull(partition);
  }

  @Override
  public int getPartitionCount() {
    return services.environment().options().partitionCount();
  }

  @Override
  public PartitionHeaderOrBuilder getHeader() {
    return getPartition().getLog().getHeader();
  }

  @Override
  public long getEpoch() {
    return getPartition().getLog().getEpoch();
  }

  @Override
  public void recordRenewal(long sessionId) {
    getPartition().getRenewals().recordRenewal(sessionId, getTimeMicros());
  }

  @Override
  public long getSilentSinceMicros(long sessionId, SessionState session) {
    return getPartition().getRenewals().getSilentSinceMicros(sessionId, session);
  }

  @Override
  public @Nullable Page findUnlockedChildren(EntryRow directory, int limit) {
    return getPartition().findUnlockedChildren(directory, limit);
  }

  @Override
  public void recordPossibleRemoval(EntryRow directory) {
    getPartition().recordPossibleRemoval(directory);
  }

  @Override
  public void requireLatestEpoch() {
    reads.requireDurable(getPartition().getLog().appendFence());
  }

  @Override
  public void confirmDirectory(EntryRow directory, Supplier<EntryLocator> locator) {
    CachedDirectory cached = getPartition().openDirectory(directory);
    if (!cached.isConfirmed(directory.getFragment()) && getPartition().mayBeRemoved(directory)) {
      PartitionRequest.Builder request =
          PeerClient.createConfirmation(
              locator.get(), directory.getId(), cached.getConfirmationSequence());
      request.getConfirmDirectoryBuilder().setExpectedSplit(directory.getFragment());
      if (call(request.setPriority(getWaitPriority()).build()).getStatus() != Status.OK) {
        throw new OperationException(
            Status.UNAVAILABLE, "directory " + directory.getId() + " was just moved or removed");
      }
    }
    cached.markConfirmed(directory.getFragment());
  }

  @Override
  public void recordAddition(EntryRow directory, Supplier<EntryLocator> locator) {
    if (!additionRecorded) {
      additionRecorded = true;
      WriteSet writes = findWrites();
      boolean internalRename = writes != null && writes.removesChildOf(directory.getId());
      services.splitter().recordAddition(getPartition(), directory, internalRename, locator);
    }
  }

  @Override
  public void recordGroup(EntryRow directory) {
    if (!groupRecorded) {
      groupRecorded = true;
      services.splitter().recordGroup(directory.getId());
    }
  }

  @Override
  public void recordLoad(EntryRow directory, SpatePath path, int depth) {
    if (!loadRecorded) {
      loadRecorded = true;
      // A split does not spread the operations on a whole directory.
      if (depth < path.getDepth()) {
        services.splitter().recordOperation(directory.getId());
      }
      services
          .environment()
          .meter()
          .recordOperation(
              getPartitionIndex(), getRequestClass() == RequestClass.CLIENT_MUTATION, path, depth);
    }
  }

  @Override
  public int getAddedSubdirectoryCount(EntryRow directory) {
    return getPartition().openDirectory(directory).getAddedSubdirectoryCount();
  }

  @Override
  public void prefetchPath(EntryRow directory, SpatePath path) {
    services
        .peers()
        .call(
            PartitionRequest.newBuilder()
                .setPartition(directory.getChildPartition())
                .setPrefetchPath(path.encode()),
            _ -> {});
  }

  @Override
  public void recordPath(EntryRow directory, SpatePath path) {
    getPartition().openDirectory(directory).setPathHash(path.hashCode());
  }
}
