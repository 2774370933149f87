package io.spatefs.bench.target;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/** Accumulates the pages of a listing, in constant memory unless it retains the entries. */
public final class Listing {
  /** A name with its encoded {@code Attributes}. */
  public record Entry(ByteString name, ByteString attributes) {}

  private final boolean retainEntries;
  private final List<Entry> entries = new ArrayList<>();
  private long entryCount;
  private long nameHashSum;

  public Listing(boolean retainEntries) {
    this.retainEntries = retainEntries;
  }

  /** Returns the term that {@code name} adds to {@link #getNameHashSum}. */
  public static long hashName(String name) {
    return hashName(ByteString.copyFromUtf8(name));
  }

  private static long hashName(ByteString name) {
    return HashCommon.murmurHash3((long) name.hashCode());
  }

  public void addEntry(ByteString name, ByteString attributes) {
    entryCount++;
    nameHashSum += hashName(name);
    if (retainEntries) {
      entries.add(new Entry(name, attributes));
    }
  }

  public long getEntryCount() {
    return entryCount;
  }

  public long getNameHashSum() {
    return nameHashSum;
  }

  public List<Entry> getEntries() {
    return entries;
  }
}
