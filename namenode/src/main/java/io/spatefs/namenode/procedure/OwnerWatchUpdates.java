package io.spatefs.namenode.procedure;

import io.spatefs.namenode.ops.Operations;
import io.spatefs.namenode.txn.OwnerTransaction;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each change of the root's watch id for {@code hold_millis}, so that recursive deletes and
 * changes of inodes' owners take turns (D4). A hold that a takeover loses costs only time.
 */
final class OwnerWatchUpdates {
  private final EventLoop loop;
  private @Nullable Hold hold;

  private record Hold(boolean watched, WaitList waiters) {}

  OwnerWatchUpdates(EventLoop loop) {
    this.loop = loop;
  }

  PartitionReply.Builder updateWatchId(OwnerTransaction transaction, PartitionRequest request) {
    if (hold != null && hold.watched != request.getWatchInodeOwners()) {
      throw transaction.suspendOn(hold.waiters);
    }
    PartitionReply.Builder reply = Operations.createOperation(request).run(transaction);
    if (hold == null && !transaction.getWrites().isEmpty()) {
      transaction.runAfterCommit(() -> startHold(request));
    }
    return reply;
  }

  private void startHold(PartitionRequest request) {
    Hold started = new Hold(request.getWatchInodeOwners(), new WaitList());
    hold = started;
    loop.schedule(
        Duration.ofMillis(request.getHoldMillis()),
        () -> {
          hold = null;
          started.waiters.wakeAll();
        });
  }
}
