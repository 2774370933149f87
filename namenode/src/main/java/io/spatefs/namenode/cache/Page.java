package io.spatefs.namenode.cache;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.wire.ListingPage;
import java.util.List;
import java.util.function.UnaryOperator;

/** All existing entries of a range of names that ends before {@code end}. */
public record Page(long directoryId, List<CachedEntry> entries, Name end) {
  /** So many entries of any size fit in a frame. */
  public static final int MAX_ENTRY_COUNT = 1000;

  /** A listing may ask for a large page, because each page costs it sequential round trips. */
  public static final int LARGE_PAGE_ENTRY_COUNT = 10_000;

  /** A page grows past {@link #MAX_ENTRY_COUNT} only while it is smaller than this. */
  public static final int LARGE_PAGE_BYTES = 1 << 20;

  public boolean hasMore() {
    return !end.equals(Name.MAX);
  }

  public ListingPage encode() {
    return encode(UnaryOperator.identity());
  }

  public ListingPage encode(UnaryOperator<ByteString> attributeFilter) {
    var page = ListingPage.newBuilder().setDirectoryId(directoryId).setHasMore(hasMore());
    for (CachedEntry entry : entries) {
      ByteString encoded = entry.getEncoded();
      page.addNames(entry.getEncodedName()).addAttributes(attributeFilter.apply(encoded));
      if (EntryRows.isDirectory(encoded)) {
        page.setHasSubdirectory(true);
      }
    }
    return page.build();
  }
}
