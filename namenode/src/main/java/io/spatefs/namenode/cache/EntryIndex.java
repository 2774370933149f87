package io.spatefs.namenode.cache;

import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The cached entries of one directory in name order: a two-level B-tree. Unlike a {@code TreeMap}
 * it needs no node or key object per entry, which saves a third of the cache's memory.
 */
final class EntryIndex implements Iterable<CachedEntry> {
  private static final int MAX_LEAF_SIZE = 256;

  /** Leaf 0, the only one that may be empty. */
  private NameOrderedList<CachedEntry> firstLeaf = new NameOrderedList<>();

  /** Null until the first split, which most directories never have. */
  private @Nullable NameOrderedList<Leaf> laterLeaves;

  private int size;

  /** The entries from {@code start} up to the next leaf's start. */
  private record Leaf(Name start, NameOrderedList<CachedEntry> entries)
      implements NameOrderedList.Named {
    @Override
    public Name getName() {
      return start;
    }

    @Override
    public int compareName(Name other) {
      return start.compareTo(other);
    }
  }

  int size() {
    return size;
  }

  void clear() {
    firstLeaf = new NameOrderedList<>();
    laterLeaves = null;
    size = 0;
  }

  @Nullable CachedEntry get(Name name) {
    NameOrderedList<CachedEntry> leaf = getLeaf(findLeaf(name));
    int index = leaf.search(name);
    return index < 0 ? null : leaf.get(index);
  }

  /** Adds {@code entry}, which has {@code name}, and returns the one that it replaces. */
  @Nullable CachedEntry put(Name name, CachedEntry entry) {
    int leafIndex = findLeaf(name);
    NameOrderedList<CachedEntry> leaf = getLeaf(leafIndex);
    int index = leaf.search(name);
    if (index >= 0) {
      return leaf.set(index, entry);
    }
    leaf.add(~index, name, entry);
    size++;
    if (leaf.size() > MAX_LEAF_SIZE) {
      NameOrderedList<CachedEntry> upper = leaf.splitUpperHalf();
      Name start = upper.get(0).getName();
      laterLeaves = Objects.requireNonNullElseGet(laterLeaves, NameOrderedList::new);
      laterLeaves.add(leafIndex, start, new Leaf(start, upper));
    }
    return null;
  }

  @Nullable CachedEntry remove(Name name) {
    int leafIndex = findLeaf(name);
    NameOrderedList<CachedEntry> leaf = getLeaf(leafIndex);
    int index = leaf.search(name);
    if (index < 0) {
      return null;
    }
    size--;
    if (leafIndex > 0 && leaf.size() == 1) {
      Objects.requireNonNull(laterLeaves).remove(leafIndex - 1);
    }
    return leaf.remove(index);
  }

  @Override
  public Iterator<CachedEntry> iterator() {
    return iterateFrom(Name.MIN);
  }

  /** The index must not change during the iteration. */
  Iterator<CachedEntry> iterateFrom(Name start) {
    int startLeafIndex = findLeaf(start);
    int found = getLeaf(startLeafIndex).search(start);
    return new Iterator<>() {
      private int leafIndex = startLeafIndex;
      private NameOrderedList<CachedEntry> leaf = getLeaf(leafIndex);
      private int index = found < 0 ? ~found : found;

      @Override
      public boolean hasNext() {
        return index < leaf.size() || (laterLeaves != null && leafIndex < laterLeaves.size());
      }

      @Override
      public CachedEntry next() {
        if (index == leaf.size()) {
          leaf = getLeaf(++leafIndex);
          index = 0;
        }
        return leaf.get(index++);
      }
    };
  }

  private NameOrderedList<CachedEntry> getLeaf(int leafIndex) {
    return leafIndex == 0
        ? firstLeaf
        : Objects.requireNonNull(laterLeaves).get(leafIndex - 1).entries;
  }

  /** Returns the index of the last leaf whose start is at most {@code name}. */
  private int findLeaf(Name name) {
    int found = laterLeaves == null ? ~0 : laterLeaves.search(name);
    return found < 0 ? ~found : found + 1;
  }
}
