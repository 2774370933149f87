package io.spatefs.namenode.cache;

import io.spatefs.protocol.wire.ListingPage;
import java.util.List;

/** All existing entries of a range of names that ends before {@code end}. */
public record Page(long directoryId, List<Name> names, List<CachedEntry> entries, Name end) {
  public static final int MAX_ENTRY_COUNT = 1000;

  public boolean hasMore() {
    return !end.equals(Name.MAX);
  }

  public ListingPage encode() {
    var page = ListingPage.newBuilder().setDirectoryId(directoryId).setHasMore(hasMore());
    for (int index = 0; index < names.size(); index++) {
      page.addNames(names.get(index).encode()).addAttributes(entries.get(index).getEncoded());
    }
    return page.build();
  }
}
