package io.spatefs.namenode.cache;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cached entries of one directory in name order: a two-level B-tree. Unlike a {@code TreeMap}
 * it needs no node or key object per entry, which saves a third of the cache's memory.
 */
final class EntryIndex implements Iterable<CachedEntry> {
  private static final int MAX_LEAF_SIZE = 256;

  /** Never empty, and a leaf is empty only if it is the only one. */
  private final List<List<CachedEntry>> leaves = new ArrayList<>(1);

  private int size;

  EntryIndex() {
    clear();
  }

  int size() {
    return size;
  }

  void clear() {
    leaves.clear();
    leaves.add(new ArrayList<>(0));
    size = 0;
  }

  @Nullable CachedEntry get(Name name) {
    List<CachedEntry> leaf = leaves.get(findLeaf(name));
    int index = search(leaf, name);
    return index < 0 ? null : leaf.get(index);
  }

  /** Adds {@code entry}, which has {@code name}, and returns the one that it replaces. */
  @Nullable CachedEntry put(Name name, CachedEntry entry) {
    int leafIndex = findLeaf(name);
    List<CachedEntry> leaf = leaves.get(leafIndex);
    int index = search(leaf, name);
    if (index >= 0) {
      return leaf.set(index, entry);
    }
    leaf.add(~index, entry);
    size++;
    if (leaf.size() > MAX_LEAF_SIZE) {
      leaves.set(leafIndex, new ArrayList<>(leaf.subList(0, MAX_LEAF_SIZE / 2)));
      leaves.add(leafIndex + 1, new ArrayList<>(leaf.subList(MAX_LEAF_SIZE / 2, leaf.size())));
    }
    return null;
  }

  @Nullable CachedEntry remove(Name name) {
    int leafIndex = findLeaf(name);
    List<CachedEntry> leaf = leaves.get(leafIndex);
    int index = search(leaf, name);
    if (index < 0) {
      return null;
    }
    if (--size > 0 && leaf.size() == 1) {
      leaves.remove(leafIndex);
    }
    return leaf.remove(index);
  }

  @Override
  public Iterator<CachedEntry> iterator() {
    return iterateFrom(Name.MIN);
  }

  /** The index must not change during the iteration. */
  Iterator<CachedEntry> iterateFrom(Name start) {
    int firstLeaf = findLeaf(start);
    int found = search(leaves.get(firstLeaf), start);
    return new Iterator<>() {
      private int leafIndex = firstLeaf;
      private int index = found < 0 ? ~found : found;

      @Override
      public boolean hasNext() {
        return index < leaves.get(leafIndex).size() || leafIndex + 1 < leaves.size();
      }

      @Override
      public CachedEntry next() {
        if (index == leaves.get(leafIndex).size()) {
          leafIndex++;
          index = 0;
        }
        return leaves.get(leafIndex).get(index++);
      }
    };
  }

  /** Returns the last leaf whose first name is at most {@code name}, or else the first leaf. */
  private int findLeaf(Name name) {
    int low = 0;
    int high = leaves.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (leaves.get(middle).getFirst().compareName(name) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the index of {@code name}, or the complement of its insertion point. */
  private static int search(List<CachedEntry> leaf, Name name) {
    int low = 0;
    int high = leaf.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = leaf.get(middle).compareName(name);
      if (order == 0) {
        return middle;
      }
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return ~low;
  }
}
