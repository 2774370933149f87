package io.spatefs.namenode.cache;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.store.KeyFilter;
import java.util.function.Function;

/**
 * A background read of one range of names for a directory's filter. No operation waits for it. The
 * store hashes the names: on the loop of a new instance that took hundreds of milliseconds.
 */
public final class NameScan {
  private final CachedDirectory directory;
  private final DirectoryFilter filter;
  private final FilterBudget budget;
  private final Fetch fetch;
  private final Name end;

  NameScan(
      CachedDirectory directory,
      DirectoryFilter filter,
      FilterBudget budget,
      Fetch fetch,
      Name end) {
    this.directory = directory;
    this.filter = filter;
    this.budget = budget;
    this.fetch = fetch;
    this.end = end;
    budget.onScanStart();
  }

  /** {@code readFactory} returns a read from a key that includes all durable commits. */
  public Read.Builder createRead(Function<ByteString, Read.Builder> readFactory) {
    return readFactory
        .apply(RecordKeys.encodeEntryKey(directory.getId(), fetch.getKey().name().bytes()))
        .setEndKey(RecordKeys.encodeEntryKey(directory.getId(), end.bytes()))
        .setLimit(budget.getScanSize())
        .setFilterKeyOffset(RecordKeys.encodeEntryKey(directory.getId(), Name.MIN.bytes()).size());
  }

  /** Must be called once, with the result of {@link #createRead}. */
  public void applyResult(ReadResult rows) {
    budget.onScanEnd();
    directory.endFetch(fetch, rows.getFenced() ? () -> {} : () -> addRange(rows));
  }

  private void addRange(ReadResult rows) {
    Name scannedEnd =
        rows.getKeyCount() < budget.getScanSize()
            ? end
            : new Name(RecordKeys.decodeName(rows.getLastKey())).getSuccessor();
    filter.addScannedRange(fetch, scannedEnd, KeyFilter.decode(rows.getKeyFilter()));
  }
}
