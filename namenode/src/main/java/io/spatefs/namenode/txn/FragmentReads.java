package io.spatefs.namenode.txn;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.wire.EntryRow;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One transaction's reads that span the fragments of a split directory, from run to run. */
final class FragmentReads {

  private final FragmentTimes times;
  private final OwnerTransaction transaction;
  private @Nullable FragmentListing listing;
  private FragmentTimes.@Nullable Query timeQuery;

  FragmentReads(FragmentTimes times, OwnerTransaction transaction) {
    this.times = times;
    this.transaction = transaction;
  }

  ByteString readEncodedPage(
      EntryRow directory, Name start, int limit, Function<Page, ByteString> encoder) {
    if (listing == null || listing.getDirectoryId() != directory.getId()) {
      listing = new FragmentListing(transaction, directory.getId());
    }
    return listing.readEncodedPage(directory, start, limit, encoder);
  }

  /**
   * Returns {@link Fragments#TIME_LEAD_MICROS} after the last change, or the present if that is
   * earlier, so a fragment with a recent change need not ask the others (F4).
   */
  long readChildChangeMicros(EntryRow directory) {
    long nowMicros = transaction.getTimeMicros();
    if (timeQuery != null && timeQuery.isCompleteFor(directory)) {
      long lastChangeMicros = timeQuery.getLastChangeMicros();
      // An mtime that was set explicitly after the last change must not be overtaken.
      return lastChangeMicros <= directory.getMtimeSetMicros()
          ? lastChangeMicros
          : Math.clamp(nowMicros, lastChangeMicros, lastChangeMicros + Fragments.TIME_LEAD_MICROS);
    }
    long localMicros =
        transaction.readChildChangeMicros(
            Fragments.getFragment(directory, transaction.getPartitionIndex()));
    if (localMicros > directory.getMtimeSetMicros()
        && nowMicros <= localMicros + Fragments.TIME_LEAD_MICROS) {
      return Math.max(nowMicros, localMicros);
    }
    timeQuery = times.joinQuery(directory);
    throw transaction.suspendOn(timeQuery.getWaiters());
  }
}
