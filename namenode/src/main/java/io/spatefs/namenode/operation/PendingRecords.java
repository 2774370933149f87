package io.spatefs.namenode.operation;

import io.spatefs.namenode.coherence.LockHolder;
import io.spatefs.namenode.ownership.Instance;
import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.protocol.wire.Decision;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;

/** Completes the background work that stored records stand for, whichever owner wrote them. */
final class PendingRecords {

  static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final Driver driver;
  private final Instance instance;
  private final Reclaimer reclaimer;

  PendingRecords(Driver driver, Instance instance) {
    this.driver = driver;
    this.instance = instance;
    this.reclaimer = new Reclaimer(driver, instance.loop);
  }

  Reclaimer getReclaimer() {
    return reclaimer;
  }

  /** Appends a decision or a reclamation, and starts its work once it is durable. */
  void add(OwnedPartition partition, PendingRecord record) {
    track(partition, record, partition.getLog().appendRecord(record));
  }

  /** Starts the work of {@code record} once commit {@code sequence} is durable. */
  void track(OwnedPartition partition, PendingRecord record, long sequence) {
    if (record.hasIntent()) {
      StoredIntent intent = StoredIntent.track(driver, partition, record, LockHolder.NO_PRIORITY);
      intent.markInDoubt();
      intent.wound();
      return;
    }
    if (record.hasDecision()) {
      partition.getDecisions().put(record.getDecision().getRenameId(), record.getDecision());
    }
    partition
        .getLog()
        .awaitDurable(
            sequence,
            durable -> {
              if (durable && record.hasDecision()) {
                sendDecision(partition, record);
              } else if (durable) {
                reclaimer.enqueue(partition, record);
              }
            });
  }

  private void sendDecision(OwnedPartition partition, PendingRecord record) {
    Decision decision = record.getDecision();
    driver.call(
        PartitionRequest.newBuilder()
            .setPartition(decision.getDestinationPartition())
            .setRenameId(decision.getRenameId())
            .setResolveRename(decision.getIntentId()),
        reply -> {
          if (!partition.isServing()) {
            return;
          }
          if (reply.getStatus() == Status.OK) {
            partition.getDecisions().remove(decision.getRenameId());
            partition.getLog().appendRecordRemoval(record);
          } else {
            instance.loop.schedule(RETRY_DELAY, () -> sendDecision(partition, record));
          }
        });
  }
}
