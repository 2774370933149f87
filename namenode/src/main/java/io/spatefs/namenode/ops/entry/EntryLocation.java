package io.spatefs.namenode.ops.entry;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryRow;
import org.jspecify.annotations.Nullable;

/** A name in a directory, and the reads and writes of its entry. */
public record EntryLocation(EntryRow directory, Name name) {
  /** Replaces a split {@code directory} by its fragment that holds {@code name}. */
  public EntryLocation {
    directory = Fragments.selectFragment(directory, name.bytes());
  }

  /** Returns the location that a client's {@code locator} names in {@code partition}. */
  public static EntryLocation decode(EntryLocator locator, int partition) {
    return new EntryLocation(
        EntryRow.newBuilder().setId(locator.getDirectoryId()).setChildPartition(partition).build(),
        Arguments.decodeName(locator.getName()));
  }

  public EntryLocator toLocator() {
    return EntryLocator.newBuilder()
        .setPartition(directory.getChildPartition())
        .setDirectoryId(directory.getId())
        .setName(name.encode())
        .build();
  }

  /** Returns whether the entry is in the partition of {@code transaction}. */
  public boolean isLocal(Transaction transaction) {
    return directory.getChildPartition() == transaction.getPartitionIndex();
  }

  public @Nullable EntryRow findEntry(Transaction transaction) {
    return transaction.findEntry(directory, name);
  }

  public EntryRow getEntry(Transaction transaction) {
    return transaction.getEntry(directory, name);
  }

  /** Buffers a new version of the entry, and returns its encoding. */
  public ByteString putEntry(WriteSet writes, EntryRow entry) {
    Contents.putMarker(writes, this, entry.getContent());
    return writes.putEntry(directory, name, entry);
  }

  /** Like {@link #putEntry}, for an entry that is new at this name. */
  public ByteString addEntry(WriteSet writes, EntryRow entry) {
    writes.recordChildChange(directory);
    return putEntry(writes, entry);
  }

  /** Like {@link #addEntry}, in a directory that {@code writes} creates. */
  public ByteString addFirstEntry(WriteSet writes, EntryRow entry) {
    writes.recordNewDirectory(directory);
    return putEntry(writes, entry);
  }

  public void removeEntry(WriteSet writes) {
    writes.recordChildChange(directory);
    writes.removeEntry(directory, name);
  }
}
