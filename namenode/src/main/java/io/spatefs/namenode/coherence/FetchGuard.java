package io.spatefs.namenode.coherence;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.lease.Lease;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.wire.CopyRequest;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Stops a replaced owner from giving out a copy that its successor would not invalidate, whatever
 * the clocks show (L11). A sharer that got the takeover's broadcast names the new epoch. One that
 * missed it has had a drop or a new generation since, so the owner needs a later renewal, which
 * reveals the takeover.
 */
public final class FetchGuard {
  /** A forgotten sharer only waits for one more renewal. */
  private static final int MAX_SHARER_COUNT = 4096;

  private final Lease lease;
  private final long[] minEpochs;
  private long dropCount;

  /** The owner's side: for each sharer, the first renewal that was sent after it was first seen. */
  private final SequencedMap<Sharer, Long> renewalSequences = new LinkedHashMap<>();

  private final WaitList renewalWaiters = new WaitList();

  private record Sharer(long instanceId, long generation, long dropCount) {}

  public FetchGuard(Lease lease, int partitionCount) {
    this.lease = lease;
    minEpochs = new long[partitionCount];
  }

  /** Records that the owners of {@code partition} before {@code epoch} have been revoked. */
  public void recordEpoch(int partition, long epoch) {
    minEpochs[partition] = Math.max(minEpochs[partition], epoch);
  }

  public void recordDrop() {
    dropCount++;
  }

  /** Adds what {@link #checkFetch} needs, if {@code request} can return a copy. */
  public void stampFetch(PartitionRequest.Builder request) {
    if (request.hasFetch()) {
      CopyRequest.Builder fetch = request.getFetchBuilder();
      fetch.setMinEpoch(minEpochs[request.getPartition()]).setSharerDropCount(dropCount);
      lease.getSendTimeVerifier().addResetTimes(fetch);
    }
  }

  /** Returns the list in which the owner of {@code epoch} waits, or null if it may share now. */
  public @Nullable WaitList checkFetch(CopyRequest request, long epoch) {
    if (epoch < request.getMinEpoch()) {
      throw new OperationException(
          Status.UNAVAILABLE, "epoch " + epoch + " of the partition has been replaced");
    }
    var verifier = lease.getSendTimeVerifier();
    if (!verifier.isEnforcing() || verifier.hasRenewedAfterReset(request)) {
      return null;
    }
    LeaseId sharer = request.getSharer();
    long sequence =
        renewalSequences.computeIfAbsent(
            new Sharer(
                sharer.getInstanceId(), sharer.getGeneration(), request.getSharerDropCount()),
            _ -> verifier.getNextSequence());
    if (renewalSequences.size() > MAX_SHARER_COUNT) {
      renewalSequences.pollFirstEntry();
    }
    if (sequence <= verifier.getConfirmedSequence()) {
      return null;
    }
    if (sequence == verifier.getNextSequence()) {
      lease.requestRenewal();
    }
    return renewalWaiters;
  }

  /** Must be called after each confirmed renewal. */
  public void wakeFetches() {
    renewalWaiters.wakeAll();
  }
}
