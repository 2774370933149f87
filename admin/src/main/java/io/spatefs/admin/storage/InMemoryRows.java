package io.spatefs.admin.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Rows held in memory, for checking a namespace that has no store nodes. */
public final class InMemoryRows implements NamespaceRows {
  private final List<NavigableMap<ByteString, ByteString>> partitions = new ArrayList<>();
  private final Map<Integer, ByteString> headers = new HashMap<>();

  public InMemoryRows(int partitionCount) {
    for (int partition = 0; partition < partitionCount; partition++) {
      partitions.add(new TreeMap<>(ByteString.unsignedLexicographicalComparator()));
    }
  }

  /** Returns the modifiable rows of {@code partition}. */
  public NavigableMap<ByteString, ByteString> getRows(int partition) {
    return partitions.get(partition);
  }

  public void setHeader(int partition, ByteString header) {
    headers.put(partition, header);
  }

  @Override
  public int getPartitionCount() {
    return partitions.size();
  }

  @Override
  public ByteString readHeader(int partition) {
    return headers.getOrDefault(partition, ByteString.EMPTY);
  }

  @Override
  public void scanRows(int partition, KeyRange range, BiConsumer<ByteString, ByteString> visitor) {
    getRows(partition).subMap(range.start(), range.end()).forEach(visitor);
  }
}
