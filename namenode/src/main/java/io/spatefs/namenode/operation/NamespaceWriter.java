package io.spatefs.namenode.operation;

import com.google.common.cache.Cache;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.coherence.SharerTable;
import io.spatefs.namenode.ownership.Instance;
import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.Intent;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Reclamation;
import org.jspecify.annotations.Nullable;

/** Prepares writes, by locking and invalidating (C1), and applies decided ones. */
final class NamespaceWriter {
  final Cache<ByteString, ExtentPage> pageCache = PageReads.createCache();

  private final Instance instance;
  private final PendingRecords records;

  NamespaceWriter(Instance instance, PendingRecords records) {
    this.instance = instance;
    this.records = records;
  }

  /**
   * Returns only if {@code task} may write the entry in this run: no one else holds its lock, and
   * no sharer has it or a listing of its directory. Locks it only if that requires waiting.
   */
  void prepare(Task<?> task, Attributes directory, Name name) {
    prepare(task, new EntryKey(directory.getId(), name), null);
  }

  /** Like {@link #prepare(Task, Attributes, Name)}, for a task that will wait with the lock. */
  void lock(Task<?> task, Attributes directory, Name name, Lock.Mode mode) {
    prepare(task, new EntryKey(directory.getId(), name), mode);
  }

  private void prepare(Task<?> task, EntryKey key, Lock.@Nullable Mode mode) {
    SharerTable sharers = task.getPartition().getSharers();
    task.awaitIfPresent(sharers.findTakeoverQueue());
    Lock lock = task.getPartition().getLocks().find(key.directoryId(), key.name());
    if (lock != null && lock.blocks(task, Lock.Mode.WRITE)) {
      throw task.suspendOn(lock);
    }
    task.awaitIfPresent(sharers.ping(key));
    WaitList entryInvalidation = sharers.invalidate(key);
    WaitList listingInvalidation =
        sharers.invalidate(new EntryKey(key.directoryId(), Name.LISTING));
    if (mode != null || entryInvalidation != null || listingInvalidation != null) {
      task.acquireLock(key, mode == null ? Lock.Mode.WRITE : mode);
    }
    task.awaitIfPresent(entryInvalidation);
    task.awaitIfPresent(listingInvalidation);
  }

  /** Decides a prepared write. Returns the encoded attributes. */
  ByteString put(Task<?> task, Attributes directory, Name name, Attributes attributes) {
    ByteString encoded = attributes.toByteString();
    Contents.appendMarker(
        task.getPartition().getLog(), directory.getId(), name, attributes.getContent());
    task.requireDurable(write(task.getPartition(), directory, name, encoded, false));
    return encoded;
  }

  /** Decides a prepared removal. */
  void remove(Task<?> task, Attributes directory, Name name) {
    OwnedPartition partition = task.getPartition();
    long sequence = write(partition, directory, name, ByteString.EMPTY, false);
    task.requireDurable(sequence);
    CachedDirectory cached = partition.openDirectory(directory);
    partition.getLog().awaitDurable(sequence, _ -> cached.purgeTombstone(name));
  }

  /** Turns a decided intent into its entry. Its records are durable, so readers need not wait. */
  void commitIntent(OwnedPartition partition, Intent intent) {
    Attributes directory = Attributes.newBuilder().setId(intent.getDirectoryId()).build();
    write(
        partition,
        directory,
        Name.decode(intent.getName()),
        intent.getAttributes().toByteString(),
        true);
    Contents.appendMarker(
        partition.getLog(),
        directory.getId(),
        Name.decode(intent.getName()),
        intent.getAttributes().getContent());
    recordChildChange(partition, directory, instance.clock.issueMicros());
    if (intent.hasReplaced()) {
      dispose(partition, intent.getReplaced());
    }
  }

  void recordChildChange(OwnedPartition partition, Attributes directory, long micros) {
    partition.openDirectory(directory).setChildChangeMicros(micros);
    partition.getLog().appendChildChange(directory.getId(), micros);
  }

  /** Schedules the reclamation of what belongs to an entry that this commit unlinks for good. */
  void dispose(OwnedPartition partition, Attributes unlinked) {
    if (unlinked.hasContent()) {
      Contents.disposeBlobs(partition, unlinked, instance.clock.readMicros());
    } else if (unlinked.getType() == EntryType.DIRECTORY) {
      records.add(
          partition,
          PendingRecord.newBuilder()
              .setReclamation(
                  Reclamation.newBuilder()
                      .setDirectoryId(unlinked.getId())
                      .setChildPartition(unlinked.getChildPartition()))
              .build());
    }
  }

  /** Records that {@code directory} can no longer be assumed empty on a cache miss. */
  static void markWritten(OwnedPartition partition, Attributes directory) {
    PartitionHeader.Builder header = partition.getLog().getHeader();
    header.setBirthWatermarkMicros(
        Math.max(header.getBirthWatermarkMicros(), directory.getBirthMicros()));
  }

  private static long write(
      OwnedPartition partition,
      Attributes directory,
      Name name,
      ByteString encoded,
      boolean recoverable) {
    CachedDirectory cached = partition.openDirectory(directory);
    markWritten(partition, directory);
    long sequence =
        partition
            .getLog()
            .append(RecordKeys.encodeEntryKey(directory.getId(), name.bytes()), encoded);
    cached.write(
        name,
        recoverable
            ? CachedEntry.createRecoverable(name, encoded, sequence)
            : CachedEntry.createDecided(name, encoded, sequence));
    return sequence;
  }
}
