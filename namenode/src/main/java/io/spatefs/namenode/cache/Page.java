package io.spatefs.namenode.cache;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.wire.ListingPage;
import java.util.List;
import java.util.function.UnaryOperator;

/** All existing entries of a range of names that ends before {@code end}. */
public record Page(long directoryId, List<CachedEntry> entries, Name end) {
  public static final int MAX_ENTRY_COUNT = 1000;

  public boolean hasMore() {
    return !end.equals(Name.MAX);
  }

  public long computeByteCount() {
    return entries.stream().mapToLong(CachedEntry::getByteCount).sum();
  }

  public ListingPage encode() {
    return encode(UnaryOperator.identity());
  }

  public ListingPage encode(UnaryOperator<ByteString> attributeFilter) {
    var page = ListingPage.newBuilder().setDirectoryId(directoryId).setHasMore(hasMore());
    for (CachedEntry entry : entries) {
      page.addNames(entry.getName().encode())
          .addAttributes(attributeFilter.apply(entry.getEncoded()));
      if (EntryRows.isDirectory(entry.getEncoded())) {
        page.setHasSubdirectory(true);
      }
    }
    return page.build();
  }
}
