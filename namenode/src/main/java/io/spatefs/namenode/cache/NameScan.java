package io.spatefs.namenode.cache;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import java.util.List;
import java.util.function.Function;

/** A background read of one range of names for a directory's filter. No operation waits for it. */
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
        .setKeysOnly(true);
  }

  /** Must be called once, with the result of {@link #createRead}. */
  public void applyResult(ReadResult rows) {
    budget.onScanEnd();
    directory.endFetch(fetch, rows.getFenced() ? () -> {} : () -> addRows(rows));
  }

  private void addRows(ReadResult rows) {
    List<Name> names =
        rows.getKeysList().stream().map(key -> new Name(RecordKeys.decodeName(key))).toList();
    filter.addScannedRange(
        fetch.getKey().name(),
        names.size() < budget.getScanSize() ? end : names.getLast().getSuccessor(),
        names);
  }
}
