package io.spatefs.admin.backup;

import com.google.common.primitives.Ints;
import io.spatefs.protocol.wire.PackIndex;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file with the copies of many small objects: an index, their bytes, and the index
 * again, so that damage at either end loses only the objects that it hits. An index block is the
 * length of a {@link PackIndex}, that message, its CRC-32C, and the length again.
 */
final class PackFile implements Closeable {
  static final String SUFFIX = ".pack";

  private static final int FRAME_BYTES = 3 * Integer.BYTES;
  private static final int MAX_INDEX_BYTES = 16 << 20;

  private final Path path;
  private final FileChannel channel;
  private final List<Entry> entries = new ArrayList<>();
  private final boolean indexDamaged;

  record Entry(ObjectId id, long offset, int length, int checksum) {}

  /** Throws {@link ContentException} if both indexes are damaged. */
  PackFile(Path path) throws IOException {
    this.path = path;
    channel = FileChannel.open(path);
    try {
      byte[] first = readIndex(0);
      long end = channel.size();
      byte[] last = readIndex(end - FRAME_BYTES - readInt(end - Integer.BYTES));
      byte[] index = first != null ? first : last;
      if (index == null) {
        throw BlobArchive.createDamageError(path);
      }
      indexDamaged = !Arrays.equals(first, last);
      long offset = (long) index.length + FRAME_BYTES;
      for (PackIndex.Entry entry : PackIndex.parseFrom(index).getEntriesList()) {
        ObjectId id = new ObjectId(entry.getFileId(), entry.getKey());
        entries.add(new Entry(id, offset, entry.getLength(), entry.getChecksum()));
        offset += entry.getLength();
      }
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  static byte[] encodeIndexBlock(PackIndex index) {
    byte[] bytes = index.toByteArray();
    return ByteBuffer.allocate(bytes.length + FRAME_BYTES)
        .putInt(bytes.length)
        .put(bytes)
        .putInt(computeChecksum(bytes))
        .putInt(bytes.length)
        .array();
  }

  static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  List<Entry> getEntries() {
    return entries;
  }

  boolean hasDamagedIndex() {
    return indexDamaged;
  }

  /** Throws {@link ContentException} if the copy is damaged. */
  byte[] readObject(Entry entry) throws IOException {
    byte[] bytes = readRange(entry.offset(), entry.length());
    if (bytes == null || computeChecksum(bytes) != entry.checksum()) {
      throw BlobArchive.createDamageError(path);
    }
    return bytes;
  }

  /** Returns null if the block at {@code offset} is damaged. */
  private byte @Nullable [] readIndex(long offset) throws IOException {
    int length = readInt(offset);
    long start = offset + Integer.BYTES;
    byte[] bytes = length > 0 && length <= MAX_INDEX_BYTES ? readRange(start, length) : null;
    return bytes != null && computeChecksum(bytes) == readInt(start + length) ? bytes : null;
  }

  /** Returns 0 if the number is outside the file. */
  private int readInt(long offset) throws IOException {
    byte[] bytes = readRange(offset, Integer.BYTES);
    return bytes == null ? 0 : Ints.fromByteArray(bytes);
  }

  /** Returns null if the range is outside the file. */
  private byte @Nullable [] readRange(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
      if (offset < 0 || channel.read(buffer, offset + buffer.position()) < 0) {
        return null;
      }
    }
    return bytes;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
