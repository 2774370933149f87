package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Decision;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.PrepareRename;
import io.spatefs.protocol.wire.RenameId;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves an entry, and with it any subtree. The source's owner drives: across partitions it has the
 * destination store an intent, then commits the removal with a decision record.
 *
 * <p>Both paths are valid at the decision point, so comparing them is the whole cycle check.
 */
final class Rename extends MutationTask {

  private final SpatePath destination;
  private final DirectoryCheck check = new DirectoryCheck(this);
  private @Nullable Preparation preparation;

  /** Fixed by the first run that needs it, so that later runs ask for the same intent. */
  private long changeMicros;

  /** One request for an intent. */
  private static final class Preparation {
    final RenameId id;
    final PartitionRequest request;
    final List<CachedEntry> pathEntries;
    final WaitList waiters = new WaitList();
    PartitionReply.@Nullable Builder reply;

    Preparation(RenameId id, PartitionRequest request, List<CachedEntry> pathEntries) {
      this.id = id;
      this.request = request;
      this.pathEntries = List.copyOf(pathEntries);
    }
  }

  Rename(ClientCall call) {
    super(call);
    destination = decodePath(request.getDestination());
    requireArgument(
        !path.isRoot() && !destination.isRoot(), "the root cannot be moved or replaced");
  }

  @Override
  ByteString apply() {
    Attributes sourceParent = resolveParent();
    Name sourceName = getEntryName(path);
    Attributes source = driver.reader.getExisting(this, sourceParent, sourceName);
    Attributes targetParent =
        resolveExpectedParent(destination, request.getExpectedDestinationParentId());
    Name targetName = getEntryName(destination);
    if (path.equals(destination)) {
      Replacement.requireCompatible(source.getType(), source, request.getReplace());
      return source.toByteString();
    }
    requireArgument(!destination.startsWith(path), "a directory cannot be moved into itself");
    Permissions.requireRemovable(principal, sourceParent, source);
    Permissions.requireAccess(principal, targetParent, Permissions.WRITE);
    if (path.startsWith(destination)) {
      Attributes ancestor = driver.reader.getExisting(this, targetParent, targetName);
      Replacement.requireCompatible(source.getType(), ancestor, request.getReplace());
      Permissions.requireRemovable(principal, targetParent, ancestor);
      throw new OperationException(Status.NOT_EMPTY);
    }
    if (changeMicros == 0) {
      changeMicros = instance.clock.issueMicros();
    }
    Attributes moved =
        source.toBuilder()
            .clearWatchId()
            .setCtimeMicros(Math.max(changeMicros, source.getCtimeMicros() + 1))
            .build();
    guard.prepareMove(path, destination, targetParent, moved);
    PartitionRequest target =
        PeerClient.createRequest(targetParent, targetName)
            .setRequiredOwner(Permissions.getRequiredOwner(principal, targetParent))
            .setPrepareRename(
                PrepareRename.newBuilder().setAttributes(moved).setReplace(request.getReplace()))
            .build();

    OwnedPartition partition = getPartition();
    if (target.getPartition() == partitionIndex) {
      abortPreparation();
      Attributes replaced = Replacement.prepareDestination(this, check, target);
      driver.writer.prepare(this, sourceParent, sourceName);
      driver.writer.put(this, targetParent, targetName, moved);
      driver.writer.recordChildChange(partition, targetParent, instance.clock.issueMicros());
      if (replaced != null) {
        driver.writer.dispose(partition, replaced);
      }
    } else {
      driver.writer.lock(this, sourceParent, sourceName, Lock.Mode.WRITE);
      driver.records.add(
          partition, PendingRecord.newBuilder().setDecision(awaitIntent(target)).build());
    }
    if (source.hasContent()) {
      Contents.appendForwardingRecords(
          partition,
          source,
          Contents.locateEntry(sourceParent, sourceName),
          Contents.locateEntry(targetParent, targetName),
          destination);
    }
    driver.writer.remove(this, sourceParent, sourceName);
    driver.writer.recordChildChange(partition, sourceParent, instance.clock.issueMicros());
    return moved.toByteString();
  }

  /**
   * Returns the decision to commit once the destination has stored an intent for {@code target}.
   */
  private Decision awaitIntent(PartitionRequest target) {
    Preparation current =
        preparation != null && preparation.request.equals(target)
            ? preparation
            : startPreparation(target);
    PartitionReply.Builder reply = current.reply;
    if (reply == null) {
      throw suspendOn(current.waiters);
    }
    if (reply.getStatus() == Status.OK) {
      driver.undecidedRenames.remove(current.id);
      preparation = null;
      return Decision.newBuilder()
          .setRenameId(current.id)
          .setDestinationPartition(target.getPartition())
          .setIntentId(reply.getIntentId())
          .build();
    }
    // The destination's error holds only if both paths were valid at the moment that it was found.
    if (!Statuses.isRetryable(reply.getStatus())
        && current.pathEntries.equals(driver.reader.getUsedEntries())) {
      throw new OperationException(reply.getStatus());
    }
    abortPreparation();
    backOff();
    throw new Suspension();
  }

  private Preparation startPreparation(PartitionRequest target) {
    abortPreparation();
    RenameId id =
        RenameId.newBuilder()
            .setSourcePartition(partitionIndex)
            .setSourceEpoch(getPartition().getLog().getEpoch())
            .setSequence(getPartition().getLog().allocateId())
            .build();
    Preparation started = new Preparation(id, target, driver.reader.getUsedEntries());
    preparation = started;
    driver.undecidedRenames.put(id, this);
    driver.call(
        target.toBuilder().setRenameId(id).setPriority(getPriority()),
        reply -> {
          started.reply = reply;
          started.waiters.wakeAll();
          if (preparation != started) {
            sendAbort(started);
          }
        });
    return started;
  }

  private void abortPreparation() {
    if (preparation != null) {
      driver.undecidedRenames.remove(preparation.id);
      sendAbort(preparation);
      preparation = null;
    }
  }

  /** Sent once: if it is lost, the destination queries the source. */
  private void sendAbort(Preparation aborted) {
    Status status = aborted.reply == null ? Status.OK : aborted.reply.getStatus();
    if (status == Status.OK || Statuses.isRetryable(status)) {
      driver.call(
          PartitionRequest.newBuilder()
              .setPartition(aborted.request.getPartition())
              .setRenameId(aborted.id)
              .setResolveRename(0),
          _ -> {});
    }
  }

  @Override
  void onLocksReleased() {
    check.reset();
    abortPreparation();
  }
}
