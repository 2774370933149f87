package io.spatefs.admin.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.spatefs.admin.content.PageWriter;
import io.spatefs.admin.storage.ScratchTable;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.store.PartitionLoader;
import java.io.IOException;

/**
 * Builds the extent trees of converted files. The rows that an unfinished rename has of one file
 * must share a tree, because nothing collects the pages of the row that is dropped. Thread-safe.
 */
final class RestoredTrees implements AutoCloseable {
  /** Maps a tree's seed to the lowest partition that references it, which stores its pages. */
  private final ScratchTable partitions = new ScratchTable();

  private final ByteString keySeed;

  RestoredTrees(ByteString keySeed) {
    this.keySeed = keySeed;
  }

  synchronized void addReference(int partition, long fileId, FileContent flat) {
    ByteString seed = deriveSeed(fileId, flat);
    ByteString known = partitions.findValue(seed);
    if (known == null || partition < Ints.fromByteArray(known.toByteArray())) {
      partitions.putRow(seed, ByteString.copyFrom(Ints.toByteArray(partition)));
    }
  }

  /** Returns the stored form of {@code flat}. Valid after all calls of {@link #addReference}. */
  FileContent packContent(int partition, long fileId, FileContent flat, PartitionLoader loader) {
    ByteString seed = deriveSeed(fileId, flat);
    int pagePartition =
        Ints.fromByteArray(requireNonNull(partitions.findValue(seed)).toByteArray());
    return new PageWriter(seed, pagePartition, partition == pagePartition ? loader : null)
        .packContent(flat);
  }

  private ByteString deriveSeed(long fileId, FileContent flat) {
    FileContent items =
        FileContent.newBuilder()
            .addAllExtents(flat.getExtentsList())
            .addAllReferenceCounts(flat.getReferenceCountsList())
            .build();
    return ByteString.copyFrom(
        Hashing.hmacSha256(keySeed.toByteArray())
            .newHasher()
            .putLong(fileId)
            .putBytes(items.toByteArray())
            .hash()
            .asBytes());
  }

  @Override
  public void close() throws IOException {
    partitions.close();
  }
}
