package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.RenameId;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;

/** Holds the lock of a rename's destination, and asks for the outcome if the source is silent. */
final class StoredIntent implements OwnedPartition.PendingIntent {
  private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(250);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final Driver driver;
  private final OwnedPartition partition;
  private final PendingRecord record;
  private final EntryKey key;
  private final long priority;
  private EventLoop.Timer silenceTimer;
  private boolean querying;

  private StoredIntent(
      Driver driver, OwnedPartition partition, PendingRecord record, long priority) {
    this.driver = driver;
    this.partition = partition;
    this.record = record;
    this.key =
        new EntryKey(
            record.getIntent().getDirectoryId(), Name.decode(record.getIntent().getName()));
    this.priority = priority;
    this.silenceTimer = driver.instance.loop.schedule(PeerTask.TIMEOUT, this::wound);
  }

  /** Registers the intent of {@code record} and passes the lock of its entry to it. */
  static StoredIntent track(
      Driver driver, OwnedPartition partition, PendingRecord record, long priority) {
    StoredIntent intent = new StoredIntent(driver, partition, record, priority);
    partition.getIntents().put(intent.getRenameId(), intent);
    partition.getLocks().assign(intent.key, intent, Lock.Mode.WRITE);
    return intent;
  }

  long getId() {
    return record.getIntent().getIntentId();
  }

  void markInDoubt() {
    silenceTimer.cancel();
    silenceTimer = driver.instance.loop.schedule(SILENCE_TIMEOUT, this::wound);
    partition.getLocks().assign(key, this, Lock.Mode.IN_DOUBT);
  }

  @Override
  public long getPriority() {
    return priority;
  }

  @Override
  public void wound() {
    if (!querying) {
      querying = true;
      sendQuery();
    }
  }

  @Override
  public void resolve(long decidedIntentId) {
    if (!isUnresolved()) {
      return;
    }
    silenceTimer.cancel();
    partition.getIntents().remove(getRenameId());
    partition.getLog().appendRecordRemoval(record);
    if (decidedIntentId == getId()) {
      driver.writer.commitIntent(partition, record.getIntent());
    }
    partition.getLocks().release(key, this);
  }

  private RenameId getRenameId() {
    return record.getIntent().getRenameId();
  }

  private boolean isUnresolved() {
    return partition.isServing() && partition.getIntents().get(getRenameId()) == this;
  }

  private void sendQuery() {
    if (!isUnresolved()) {
      return;
    }
    driver.call(
        PartitionRequest.newBuilder()
            .setPartition(getRenameId().getSourcePartition())
            .setRenameId(getRenameId())
            .setQueryRename(true),
        reply -> {
          if (reply.getStatus() == Status.OK) {
            resolve(reply.getIntentId());
          } else {
            driver.instance.loop.schedule(RETRY_DELAY, this::sendQuery);
          }
        });
  }
}
