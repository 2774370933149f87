package io.spatefs.namenode.twophase;

import io.spatefs.namenode.coherence.LockHolder;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.protocol.wire.Intent;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.TransactionId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The preparing side of two-phase commit: the intents in the partitions that this instance serves.
 */
public final class TransactionParticipant {
  private final Environment environment;
  private final PeerClient peers;
  private final Function<Intent, WriteSet> decoder;
  private final Map<TransactionId, StoredIntent> intents = new LinkedHashMap<>();

  /** {@code decoder} returns the writes of an intent that an earlier owner stored. */
  public TransactionParticipant(
      Environment environment, PeerClient peers, Function<Intent, WriteSet> decoder) {
    this.environment = environment;
    this.peers = peers;
    this.decoder = decoder;
  }

  /** Returns the unresolved intent of {@code id} in {@code partition}, if there is one. */
  public @Nullable StoredIntent findIntent(OwnedPartition partition, TransactionId id) {
    StoredIntent intent = intents.get(id);
    return intent != null && intent.getPartition() == partition ? intent : null;
  }

  /**
   * Appends an intent for {@code writes}, whose copies are invalidated, and passes their locks to
   * it.
   */
  public StoredIntent storeIntent(
      OwnedPartition partition, TransactionId id, WriteSet writes, long priority) {
    PendingRecord record =
        PendingRecord.newBuilder()
            .setIntent(
                Intent.newBuilder()
                    .setTransactionId(id)
                    .setIntentId(partition.getLog().allocateId())
                    .setWrites(writes.encode()))
            .build();
    for (WriteSet.EntryWrite write : writes.getEntries()) {
      // The intent lacks creation times, and the next owner may apply it.
      partition.markWritten(write.directory());
    }
    long sequence = partition.getLog().appendRecord(record);
    partition.getLog().endOperation();
    return track(partition, record, writes, priority, sequence);
  }

  /** Asks for the outcome of an intent that an earlier owner stored. */
  public void recoverIntent(OwnedPartition partition, PendingRecord record) {
    StoredIntent intent =
        track(partition, record, decoder.apply(record.getIntent()), LockHolder.NO_PRIORITY, 0);
    intent.markInDoubt();
    intent.queryOutcome();
  }

  /** Asks for the outcome of each intent whose source partition matches. */
  public void queryOutcomes(IntPredicate sourcePartitions) {
    for (Map.Entry<TransactionId, StoredIntent> intent : List.copyOf(intents.entrySet())) {
      if (sourcePartitions.test(intent.getKey().getSourcePartition())) {
        intent.getValue().queryOutcome();
      }
    }
  }

  private StoredIntent track(
      OwnedPartition partition,
      PendingRecord record,
      WriteSet writes,
      long priority,
      long sequence) {
    TransactionId id = record.getIntent().getTransactionId();
    StoredIntent intent =
        new StoredIntent(
            environment,
            peers,
            partition,
            record,
            writes,
            priority,
            sequence,
            ended -> intents.remove(id, ended));
    intents.put(id, intent);
    return intent;
  }
}
