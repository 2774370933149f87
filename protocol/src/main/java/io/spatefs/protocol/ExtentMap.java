package io.spatefs.protocol;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.Extent;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A mutable set of disjoint extents. Namenodes and clients apply a {@link ContentEdit} with it. */
public final class ExtentMap {
  /** Bounds the size of an entry, and the descriptors that an open file needs. */
  public static final int MAX_STORED_EXTENTS = 32;

  /** One pebibyte, so that sums of offsets and lengths cannot overflow. */
  public static final long MAX_FILE_SIZE = 1L << 50;

  public static final int KEY_BYTES = 16;

  private final NavigableMap<Long, Extent> extentsByOffset = new TreeMap<>();

  public ExtentMap(List<Extent> extents) {
    extents.forEach(this::put);
  }

  /** Applies {@code edit} to a file of {@code size} bytes, and returns the new size. */
  public long applyEdit(ContentEdit edit, long size) {
    long retainedSize = edit.hasTruncatedSize() ? Math.min(size, edit.getTruncatedSize()) : size;
    truncate(retainedSize);
    long shift = edit.getAppend() ? retainedSize : 0;
    for (Extent extent : edit.getExtentsList()) {
      put(extent.toBuilder().setFileOffset(extent.getFileOffset() + shift).build());
    }
    return Math.max(retainedSize, shift + edit.getMinSize());
  }

  /** Adds {@code extent} in place of whatever it overlaps. */
  public void put(Extent extent) {
    removeRange(extent.getFileOffset(), getEnd(extent));
    Map.Entry<Long, Extent> previous = extentsByOffset.lowerEntry(extent.getFileOffset());
    if (previous != null && isContiguous(previous.getValue(), extent)) {
      insert(previous.getValue().toBuilder().setLength(getEnd(extent) - previous.getKey()).build());
    } else {
      insert(extent);
    }
  }

  public void truncate(long size) {
    removeRange(size, Long.MAX_VALUE);
  }

  /** Returns the first extent that ends after {@code position}, or null. */
  public @Nullable Extent findNext(long position) {
    Map.Entry<Long, Extent> entry = extentsByOffset.floorEntry(position);
    if (entry == null || getEnd(entry.getValue()) <= position) {
      entry = extentsByOffset.higherEntry(position);
    }
    return entry == null ? null : entry.getValue();
  }

  public List<Extent> toList() {
    return List.copyOf(extentsByOffset.values());
  }

  public static long getEnd(Extent extent) {
    return extent.getFileOffset() + extent.getLength();
  }

  /** Returns the distinct blob keys of {@code extents}, in a mutable set. */
  public static Set<ByteString> collectKeys(List<Extent> extents) {
    Set<ByteString> keys = new LinkedHashSet<>();
    extents.forEach(extent -> keys.add(extent.getBlobKey()));
    return keys;
  }

  private void removeRange(long start, long end) {
    Extent extent;
    while ((extent = findNext(start)) != null && extent.getFileOffset() < end) {
      extentsByOffset.remove(extent.getFileOffset());
      if (extent.getFileOffset() < start) {
        insert(extent.toBuilder().setLength(start - extent.getFileOffset()).build());
      }
      if (getEnd(extent) > end) {
        insert(
            extent.toBuilder()
                .setFileOffset(end)
                .setLength(getEnd(extent) - end)
                .setBlobOffset(extent.getBlobOffset() + end - extent.getFileOffset())
                .build());
      }
    }
  }

  private void insert(Extent extent) {
    extentsByOffset.put(extent.getFileOffset(), extent);
  }

  private static boolean isContiguous(Extent first, Extent second) {
    return getEnd(first) == second.getFileOffset()
        && first.getBlobOffset() + first.getLength() == second.getBlobOffset()
        && first.getBlobKey().equals(second.getBlobKey());
  }
}
