package io.spatefs.namenode.cache;

import io.spatefs.protocol.HardLinks;
import java.util.ArrayList;
import java.util.List;

/** Collects entries in name order, up to a limit and, for a large page, up to a size. */
public final class PageBuilder {
  /** A reply has a link's inode in its place, which can be as large as any entry. */
  private static final int LINK_BYTES = 16 << 10;

  private final long directoryId;
  private final int limit;
  private final List<CachedEntry> entries = new ArrayList<>();
  private long byteCount;
  private int measuredCount;
  private boolean truncated;

  public PageBuilder(long directoryId, int limit) {
    this.directoryId = directoryId;
    this.limit = limit;
  }

  /** Returns false, and ends the page before {@code entry}, if the page is full. */
  public boolean addEntry(CachedEntry entry) {
    truncated =
        entries.size() == limit
            || (entries.size() >= Page.MAX_ENTRY_COUNT && measureBytes() >= Page.LARGE_PAGE_BYTES);
    return !truncated && entries.add(entry);
  }

  /** {@code end} is that of the range whose entries were offered. */
  public Page build(Name end) {
    return new Page(
        directoryId, entries, truncated ? entries.getLast().getName().getSuccessor() : end);
  }

  private long measureBytes() {
    while (measuredCount < entries.size()) {
      CachedEntry entry = entries.get(measuredCount++);
      byteCount += HardLinks.isLink(entry.getEncoded()) ? LINK_BYTES : entry.getByteCount();
    }
    return byteCount;
  }
}
