package io.spatefs.admin.backup;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.config.FileErrors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Groups any number of objects by bucket, in an unlinked temporary file. Thread-safe. */
final class BucketSorter implements Closeable {
  private static final int CHUNK_BYTES = 8000;

  private final FileChannel channel;
  private final AtomicLong fileLength = new AtomicLong();
  private final List<Chunks> buckets =
      Stream.generate(Chunks::new).limit(ObjectId.BUCKET_COUNT).toList();

  private static final class Chunks {
    final LongArrayList offsets = new LongArrayList();
    final IntArrayList lengths = new IntArrayList();
    final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
  }

  BucketSorter() throws IOException {
    channel =
        FileChannel.open(
            Files.createTempFile("spate-buckets-", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  void addObject(ObjectId id, byte[] value) {
    byte[] record = new byte[Long.BYTES + 2 * Integer.BYTES + id.key().size() + value.length];
    ByteBuffer.wrap(record)
        .putLong(id.fileId())
        .putInt(id.key().size())
        .put(id.key().asReadOnlyByteBuffer())
        .putInt(value.length)
        .put(value);
    Chunks chunks = buckets.get(id.getBucketIndex());
    synchronized (chunks) {
      if (chunks.unwritten.size() + record.length > CHUNK_BYTES) {
        writeChunk(chunks);
      }
      chunks.unwritten.writeBytes(record);
    }
  }

  private void writeChunk(Chunks chunks) {
    ByteBuffer chunk = ByteBuffer.wrap(chunks.unwritten.toByteArray());
    long offset = fileLength.getAndAdd(chunk.remaining());
    chunks.offsets.add(offset);
    chunks.lengths.add(chunk.remaining());
    chunks.unwritten.reset();
    try {
      while (chunk.hasRemaining()) {
        channel.write(chunk, offset + chunk.position());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot write to java.io.tmpdir %s: %s"
              .formatted(System.getProperty("java.io.tmpdir"), FileErrors.getReason(e)),
          e);
    }
  }

  /**
   * Returns the concatenated values of each object. Valid after all calls of {@link #addObject}.
   */
  Map<ObjectId, byte[]> readBucket(int index) throws IOException {
    Chunks chunks = buckets.get(index);
    Map<ObjectId, byte[]> values = new LinkedHashMap<>();
    for (int chunkIndex = 0; chunkIndex < chunks.offsets.size(); chunkIndex++) {
      ByteBuffer chunk = ByteBuffer.allocate(chunks.lengths.getInt(chunkIndex));
      while (chunk.hasRemaining()) {
        if (channel.read(chunk, chunks.offsets.getLong(chunkIndex) + chunk.position()) < 0) {
          throw new EOFException("the temporary file of bucket " + index + " is truncated");
        }
      }
      decodeChunk(chunk.flip(), values);
    }
    decodeChunk(ByteBuffer.wrap(chunks.unwritten.toByteArray()), values);
    return values;
  }

  private static void decodeChunk(ByteBuffer chunk, Map<ObjectId, byte[]> values) {
    while (chunk.hasRemaining()) {
      ObjectId id = new ObjectId(chunk.getLong(), ByteString.copyFrom(chunk, chunk.getInt()));
      byte[] value = new byte[chunk.getInt()];
      chunk.get(value);
      values.merge(id, value, Bytes::concat);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
