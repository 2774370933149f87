package io.spatefs.namenode.fragment;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.BaseFilter;
import io.spatefs.protocol.Fragments;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Collects a superset of the names of a directory that is about to be split (F2). */
public final class NameCollector {
  /** At this count a fifth of the new names are false positives, which stay in the base. */
  public static final int MAX_NAME_COUNT = 1 << 22;

  /** Every instance that uses the directory fetches the filter from one owner. */
  private static final int MAX_FILTER_BYTES = 2 << 20;

  /** Up to this count the filter is sized at the end, and from then on it has the largest size. */
  private static final int MAX_HASH_COUNT = 1 << 20;

  private final LongArrayList nameHashes = new LongArrayList();
  private byte @Nullable [] largestFilter;
  private int nameCount;
  private boolean complete;

  public void addName(Name name) {
    nameHashes.add(Fragments.hashName(name.bytes()));
    if (++nameCount > MAX_HASH_COUNT) {
      if (largestFilter == null) {
        largestFilter = new byte[MAX_FILTER_BYTES];
      }
      while (!nameHashes.isEmpty()) {
        BaseFilter.addName(largestFilter, nameHashes.popLong());
      }
    }
  }

  public int getNameCount() {
    return nameCount;
  }

  /** Records that the stored names have been added. Each later write adds its own. */
  public void markComplete() {
    complete = true;
  }

  public boolean isComplete() {
    return complete;
  }

  public ByteString encodeFilter() {
    return largestFilter == null
        ? BaseFilter.encode(nameHashes.toLongArray())
        : ByteString.copyFrom(largestFilter);
  }
}
