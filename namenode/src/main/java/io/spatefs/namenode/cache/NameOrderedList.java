package io.spatefs.namenode.cache;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A list in name order with abbreviated keys: the 8 bytes of each name that follow the prefix
 * common to all. A search compares those, which are contiguous, and reads an element only on a tie.
 */
class NameOrderedList<T extends NameOrderedList.Named> {
  private static final Object[] NO_ELEMENTS = {};
  private static final long[] NO_KEYS = {};

  private @Nullable Object[] elements = NO_ELEMENTS;
  private long[] keys = NO_KEYS;
  private int size;

  /** Every name starts with the first {@link #prefixLength} of these bytes. */
  private byte[] prefix = Name.MIN.bytes();

  private int prefixLength;

  interface Named {
    Name getName();

    int compareName(Name other);
  }

  int size() {
    return size;
  }

  @SuppressWarnings({"unchecked", "NullAway"}) // The first size elements are of type T.
  T get(int index) {
    return (T) elements[index];
  }

  /** Returns the index of {@code name}, or the complement of its insertion point. */
  int search(Name name) {
    byte[] bytes = name.bytes();
    int prefixOrder =
        Arrays.compareUnsigned(
            bytes, 0, Math.min(bytes.length, prefixLength), prefix, 0, prefixLength);
    if (prefixOrder != 0) {
      return prefixOrder < 0 ? ~0 : ~size;
    }
    long key = abbreviateName(name);
    int low = 0;
    int high = size - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order =
          keys[middle] == key
              ? get(middle).compareName(name)
              : Long.compareUnsigned(keys[middle], key);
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

  /** Returns the element at {@code index}, and replaces it with one of the same name. */
  T set(int index, T element) {
    T previous = get(index);
    elements[index] = element;
    return previous;
  }

  /** Inserts {@code element}, which has {@code name}, at its insertion point {@code index}. */
  void add(int index, Name name, T element) {
    if (size == 0) {
      prefix = name.bytes();
      prefixLength = prefix.length;
    }
    int commonLength =
        Arrays.mismatch(prefix, 0, prefixLength, name.bytes(), 0, name.bytes().length);
    if (commonLength >= 0 && commonLength < prefixLength) {
      setPrefixLength(commonLength);
    }
    if (size == keys.length) {
      int capacity = size + size / 2 + 2;
      elements = Arrays.copyOf(elements, capacity);
      keys = Arrays.copyOf(keys, capacity);
    }
    moveTail(index, index + 1);
    size++;
    elements[index] = element;
    keys[index] = abbreviateName(name);
  }

  T remove(int index) {
    T removed = get(index);
    moveTail(index + 1, index);
    elements[--size] = null;
    return removed;
  }

  /** Moves the upper half of at least four elements to the empty list {@code upper}. */
  void moveUpperHalf(NameOrderedList<T> upper) {
    upper.assignRange(this, size / 2, size);
    assignRange(this, 0, size / 2);
  }

  private void assignRange(NameOrderedList<T> source, int startIndex, int endIndex) {
    elements = Arrays.copyOfRange(source.elements, startIndex, endIndex);
    keys = Arrays.copyOfRange(source.keys, startIndex, endIndex);
    size = keys.length;
    prefix = source.prefix;
    prefixLength = source.prefixLength;
    // New keys cost two cache misses per element, and help only where the old ones tie.
    if (IntStream.range(1, size).anyMatch(index -> keys[index - 1] == keys[index])) {
      prefix = get(0).getName().bytes();
      int commonLength = Arrays.mismatch(prefix, get(size - 1).getName().bytes());
      if (commonLength > prefixLength) {
        setPrefixLength(commonLength);
      }
    }
  }

  private void setPrefixLength(int length) {
    prefixLength = length;
    for (int index = 0; index < size; index++) {
      keys[index] = abbreviateName(get(index).getName());
    }
  }

  private void moveTail(int sourceIndex, int targetIndex) {
    System.arraycopy(elements, sourceIndex, elements, targetIndex, size - sourceIndex);
    System.arraycopy(keys, sourceIndex, keys, targetIndex, size - sourceIndex);
  }

  private long abbreviateName(Name name) {
    byte[] bytes = name.bytes();
    long key = 0;
    for (int index = prefixLength; index < prefixLength + Long.BYTES; index++) {
      key = key << Byte.SIZE | (index < bytes.length ? bytes[index] & 0xFF : 0);
    }
    return key;
  }
}
