package io.spatefs.admin.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The headers and the NAMESPACE table of all partitions. Thread-safe. */
public interface NamespaceRows {
  int getPartitionCount();

  /** Returns the encoded {@code PartitionHeader}. */
  ByteString readHeader(int partition);

  /** Passes the key and value of each row in {@code range} to {@code visitor}, in key order. */
  void scanRows(int partition, KeyRange range, BiConsumer<ByteString, ByteString> visitor);

  default @Nullable ByteString readRow(int partition, ByteString key) {
    List<ByteString> values = new ArrayList<>();
    scanRows(partition, KeyRange.ofKey(key), (_, value) -> values.add(value));
    return values.isEmpty() ? null : values.getFirst();
  }
}
