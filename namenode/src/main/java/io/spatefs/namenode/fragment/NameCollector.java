package io.spatefs.namenode.fragment;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.BaseFilter;
import io.spatefs.protocol.Fragments;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Collects a superset of the names of a directory that is about to be split (F2). */
public final class NameCollector {
  private final LongArrayList nameHashes = new LongArrayList();
  private boolean complete;

  public void addName(Name name) {
    nameHashes.add(Fragments.hashName(name.bytes()));
  }

  public int getNameCount() {
    return nameHashes.size();
  }

  /** Records that the stored names have been added. Each later write adds its own. */
  public void markComplete() {
    complete = true;
  }

  public boolean isComplete() {
    return complete;
  }

  public ByteString encodeFilter() {
    return BaseFilter.encode(nameHashes.toLongArray());
  }
}
