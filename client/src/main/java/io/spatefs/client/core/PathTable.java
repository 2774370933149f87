package io.spatefs.client.core;

import io.spatefs.protocol.SpatePath;
import org.jspecify.annotations.Nullable;

/**
 * A set-associative LRU cache for advice about paths. It stores only their checksums, so a lookup
 * follows no pointer to a key, and two paths in four billion share a value.
 */
final class PathTable<V> {
  private static final int WAY_COUNT = 8;

  private final int maxSlotCount;

  /** Per slot, a checksum in the high half and the time of its last use in the low half. */
  private long[] tags = new long[WAY_COUNT];

  private @Nullable Object[] values = new Object[WAY_COUNT];

  /** Counts insertions from 1, so that the tag of a used slot is never 0. */
  private int time = 1;

  /** {@code maxSlotCount} is a power of two. */
  PathTable(int maxSlotCount) {
    this.maxSlotCount = maxSlotCount;
  }

  @SuppressWarnings("unchecked") // Only put stores values.
  @Nullable V get(SpatePath path) {
    int checksum = path.hashCode();
    int slot = findSlot(checksum);
    if (slot < 0) {
      return null;
    }
    tags[slot] = createTag(checksum);
    return (V) values[slot];
  }

  /** Adds a {@code path} that has no value. */
  void put(SpatePath path, V value) {
    time = Math.max(1, time + 1);
    insert(createTag(path.hashCode()), value);
  }

  void remove(SpatePath path) {
    int slot = findSlot(path.hashCode());
    if (slot >= 0) {
      tags[slot] = 0;
      values[slot] = null;
    }
  }

  private long createTag(int checksum) {
    return (long) checksum << Integer.SIZE | time;
  }

  private int getFirstSlot(int checksum) {
    return (checksum * WAY_COUNT) & (tags.length - 1);
  }

  private int findSlot(int checksum) {
    int firstSlot = getFirstSlot(checksum);
    for (int slot = firstSlot; slot < firstSlot + WAY_COUNT; slot++) {
      if (tags[slot] >> Integer.SIZE == checksum && tags[slot] != 0) {
        return slot;
      }
    }
    return -1;
  }

  private void insert(long tag, @Nullable Object value) {
    int firstSlot = getFirstSlot((int) (tag >> Integer.SIZE));
    int oldestSlot = firstSlot;
    for (int slot = firstSlot + 1; slot < firstSlot + WAY_COUNT; slot++) {
      if ((int) tags[slot] < (int) tags[oldestSlot]) {
        oldestSlot = slot;
      }
    }
    if (tags[oldestSlot] != 0 && tags.length < maxSlotCount) {
      grow();
      insert(tag, value);
    } else {
      tags[oldestSlot] = tag;
      values[oldestSlot] = value;
    }
  }

  private void grow() {
    long[] previousTags = tags;
    @Nullable Object[] previousValues = values;
    tags = new long[2 * previousTags.length];
    values = new Object[tags.length];
    for (int slot = 0; slot < previousTags.length; slot++) {
      if (previousTags[slot] != 0) {
        insert(previousTags[slot], previousValues[slot]);
      }
    }
  }
}
