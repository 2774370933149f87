package io.spatefs.namenode.txn;

import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import java.util.List;

/** Reads of a {@link Transaction} that go to the store and not to the cache. */
public interface StoreReads {
  /**
   * Reads rows of the transaction's partition from the store. The result has every write that was
   * decided before the first run that asked for it, and is not of this run's instant unless a lock
   * protects it.
   */
  ReadResult readRows(Read.Builder read);

  /** Like {@link #readRows}, for several reads at once. */
  default List<ReadResult> readAllRows(List<Read> requested) {
    return requested.stream().map(read -> readRows(read.toBuilder())).toList();
  }

  /** Like {@link #readRows}, for the entries of {@code directory} from {@code start} on. */
  ReadResult scanEntries(EntryRow directory, Name start, Read.Builder filter);
}
