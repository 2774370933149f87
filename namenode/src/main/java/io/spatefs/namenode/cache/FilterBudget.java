package io.spatefs.namenode.cache;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Bounds the memory and the concurrent scans of all {@link DirectoryFilter}s of one instance. */
final class FilterBudget {
  /** Only an idle segment is evicted, so a directory that does not fit is not scanned forever. */
  static final int IDLE_SECONDS = 15;

  private static final int MAX_SCAN_COUNT = 4;
  private static final int MAX_VISIT_COUNT = 16;

  private final long maxBytes;
  private final int scanSize;

  /** In the order in which eviction visits them. */
  private final SequencedSet<FilterSegment> segments = new LinkedHashSet<>();

  private long byteCount;
  private int scanCount;

  FilterBudget(long maxBytes, int scanSize) {
    this.maxBytes = maxBytes;
    this.scanSize = scanSize;
  }

  /** Returns the number of names that one scan reads. */
  int getScanSize() {
    return scanSize;
  }

  boolean canStartScan() {
    return scanCount < MAX_SCAN_COUNT;
  }

  void onScanStart() {
    scanCount++;
  }

  void onScanEnd() {
    scanCount--;
  }

  /** Returns whether another segment may be added, after evicting idle ones if necessary. */
  boolean reclaimSpace(int nowSeconds) {
    for (int visit = 0;
        visit < MAX_VISIT_COUNT && byteCount >= maxBytes && !segments.isEmpty();
        visit++) {
      FilterSegment segment = segments.getFirst();
      if (nowSeconds - segment.getLastUseSeconds() > IDLE_SECONDS) {
        segment.getOwner().removeSegment(segment);
      } else {
        segments.addLast(segment);
      }
    }
    return byteCount < maxBytes;
  }

  void onAdd(FilterSegment segment) {
    segments.add(segment);
    byteCount += segment.getByteCount();
  }

  void onRemove(FilterSegment segment) {
    segments.remove(segment);
    byteCount -= segment.getByteCount();
  }
}
