package io.spatefs.admin.storage;

import com.google.protobuf.ByteString;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.wire.ClusterIdentity;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.StoreCut;
import java.util.List;
import java.util.function.BiConsumer;

/** The rows of a consistent cut. */
public record CutRows(StoreCut cut) implements NamespaceRows {
  @Override
  public int getPartitionCount() {
    return cut.getLayout().partitionCount();
  }

  @Override
  public ByteString readHeader(int partition) {
    return cut.readState(partition).getHeader();
  }

  public ClusterIdentity readClusterIdentity() {
    return Messages.parse(PartitionHeader.parser(), readHeader(Partitioning.ROOT_PARTITION))
        .getClusterIdentity();
  }

  @Override
  public void scanRows(int partition, KeyRange range, BiConsumer<ByteString, ByteString> visitor) {
    cut.scanRange(partition, Table.NAMESPACE, range.start(), range.end(), visitor);
  }

  /** Returns {@code PartitionHeader.id_count} by partition. */
  public List<Long> readIdCounts(int threadCount) {
    return readHeaders(threadCount).stream().map(PartitionHeader::getIdCount).toList();
  }

  public List<PartitionHeader> readHeaders(int threadCount) {
    PartitionHeader[] headers = new PartitionHeader[getPartitionCount()];
    TaskForker.runRange(
        threadCount,
        0,
        headers.length,
        partition -> headers[partition] = PartitionHeader.parseFrom(readHeader(partition)));
    return List.of(headers);
  }
}
