package io.spatefs.admin.storage;

import com.google.protobuf.ByteString;
import io.spatefs.admin.task.TaskForker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The headers and the NAMESPACE table of all partitions. Thread-safe. */
public interface NamespaceRows {
  interface RowVisitor {
    void visitRow(int partition, ByteString key, ByteString value);
  }

  int getPartitionCount();

  /** Returns the encoded {@code PartitionHeader}. */
  ByteString readHeader(int partition);

  /** Passes the key and value of each row in {@code range} to {@code visitor}, in key order. */
  void scanRows(int partition, KeyRange range, BiConsumer<ByteString, ByteString> visitor);

  /** Like {@link #scanRows} for each partition, on {@code threadCount} threads. */
  default void scanAllPartitions(int threadCount, KeyRange range, RowVisitor visitor) {
    TaskForker.runRange(
        threadCount,
        0,
        getPartitionCount(),
        partition ->
            scanRows(partition, range, (key, value) -> visitor.visitRow(partition, key, value)));
  }

  default @Nullable ByteString readRow(int partition, ByteString key) {
    List<ByteString> values = new ArrayList<>();
    scanRows(partition, KeyRange.ofKey(key), (_, value) -> values.add(value));
    return values.isEmpty() ? null : values.getFirst();
  }
}
