package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.protocol.wire.Holder;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.function.Consumer;

/** A step of another task, or of background work, that runs at a partition's owner. */
abstract class PeerTask extends Task<PartitionReply.Builder> {
  /** Long, because resending to a peer that is merely slow amplifies its overload. */
  static final Duration TIMEOUT = Duration.ofMillis(1500);

  final PartitionRequest request;

  /** A request, and where its reply goes. */
  record Call(
      Driver driver, PartitionRequest request, Consumer<PartitionReply.Builder> responder) {}

  PeerTask(Call call) {
    super(call.driver, call.request.getPartition(), call.responder);
    this.request = call.request;
  }

  static PeerTask create(
      Driver driver, PartitionRequest request, Consumer<PartitionReply.Builder> responder) {
    Call call = new Call(driver, request, responder);
    return switch (request.getKindCase()) {
      case SHARE_ENTRY_WITH -> new ShareEntry(call);
      case SHARE_PAGE_WITH -> new SharePage(call);
      case WOUND -> new WoundHolder(call);
      case PREPARE_RENAME -> new PrepareIntent(call);
      case RESOLVE_RENAME -> new ResolveIntent(call);
      case QUERY_RENAME -> new QueryRename(call);
      case INSPECT_DIRECTORY -> new InspectDirectory(call);
      case RECLAIM_DIRECTORY -> new ReclaimDirectory(call);
      case CLEAR_REMOVABLE_FLAG -> new ClearRemovableFlag(call);
      case UPDATE_WATCH, ANNOUNCE_CHANGE -> new UpdateWatch(call);
      case PROVE_OBSTACLE -> new ProveObstacle(call);
      case RELAYED, KIND_NOT_SET ->
          throw new IllegalArgumentException("unexpected kind " + request.getKindCase());
    };
  }

  final EntryKey getKey() {
    return new EntryKey(request.getDirectory().getId(), Name.decode(request.getName()));
  }

  /** Suspends while an entry of {@code page}, which begins at the request's name, is locked. */
  final void awaitUnlocked(Page page) {
    Lock lock =
        getPartition()
            .getLocks()
            .findInRange(page.directoryId(), getKey().name(), page.end(), Lock.Mode.WRITE);
    if (lock != null) {
      throw suspendOn(lock);
    }
  }

  /** Records that {@code sharer} has {@code key}, once no invalidation of it is in progress. */
  final void registerSharer(EntryKey key, Holder sharer) {
    awaitIfPresent(getPartition().getSharers().findFetchQueue(key));
    // This instance's own fetch was voided when it became the owner.
    if (sharer.getInstanceId() != instance.id) {
      getPartition().getSharers().register(key, sharer, Duration.ofMillis(request.getPinMillis()));
      instance.meter.recordShare(partitionIndex);
    }
  }

  @Override
  public final long getPriority() {
    return request.hasPriority() ? request.getPriority() : NO_PRIORITY;
  }

  @Override
  final long getWaitPriority() {
    return getPriority();
  }

  @Override
  final Duration getTimeout() {
    return Duration.ofMillis(request.getTimeoutMillis());
  }

  @Override
  final PartitionReply.Builder createError(Status status, String message) {
    return PartitionReply.newBuilder().setStatus(status);
  }

  @Override
  final PartitionRequest.Builder encodeRequest() {
    return request.toBuilder();
  }

  @Override
  final PartitionReply.Builder decodeReply(PartitionReply reply) {
    return reply.toBuilder();
  }
}
