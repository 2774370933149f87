package io.spatefs.client.content;

import static io.spatefs.client.content.ChecksumTree.CHUNK_BYTES;
import static io.spatefs.client.content.ChecksumTree.HASH_BLOCK_BYTES;
import static io.spatefs.client.content.ChecksumTree.HASH_BYTES;
import static io.spatefs.client.content.ChecksumTree.LEVEL_COUNT;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.BlobCipher;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.BlobSeal;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.KeyGrant;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a blob of format 2, and reads back what it has written. A failed call loses no bytes of
 * earlier calls, and can be repeated while {@link #canSeal} holds.
 */
final class BlobWriter implements ExtentReader {
  /** Divides the span of a hash block, so that no hash block falls inside a buffer. */
  private static final int BUFFER_BYTES = 8 * CHUNK_BYTES;

  private final BlobStore.WritableBlob blob;
  private final long fileId;
  private final ByteString key;
  private final ByteString secret;
  private final List<KeyGrant> grants;
  private final BlobCipher cipher = new BlobCipher();
  private final MessageDigest digest = ChecksumTree.createDigest();

  /** For each level, the number of written blocks, and the hashes that no parent holds yet. */
  private long[] blockCounts = new long[LEVEL_COUNT];

  private byte[][] pendingHashes = new byte[LEVEL_COUNT][0];

  private BlobReader reader;
  private byte[] buffer = new byte[0];
  private byte[] ciphertext = new byte[0];
  private int bufferedLength;
  private long flushedLength;
  private @Nullable BlobSeal seal;
  private boolean sealable = true;

  /** The offset in the stored blob of the next block. */
  private long outputOffset;

  /** Exceeds {@code outputOffset} after a failed flush, whose repeat generates the same bytes. */
  private long storedLength;

  BlobWriter(BlobStore store, long fileId, ByteString key, ByteString secret) throws IOException {
    this.fileId = fileId;
    this.key = key;
    this.secret = secret;
    grants = List.of(BlobCipher.createRootGrant(secret));
    blob = store.createBlob(fileId, key);
    reader = new BlobReader(blob, fileId, ExtentMap.MAX_FILE_SIZE, this::findPendingHash);
  }

  ByteString getKey() {
    return key;
  }

  long getLength() {
    return flushedLength + bufferedLength;
  }

  /**
   * Returns false after a failed fsync, whose repeat could succeed although the kernel has dropped
   * the bytes. A copy of them is safe, because reads verify checksums.
   */
  boolean canSeal() {
    return sealable;
  }

  /** Appends all of {@code source}, and returns its extent. Must not follow {@link #seal}. */
  Extent append(ByteBuffer source, long fileOffset) throws IOException {
    Extent extent =
        Extent.newBuilder()
            .setFileOffset(fileOffset)
            .setLength(source.remaining())
            .setBlobKey(key)
            .setBlobOffset(getLength())
            .build();
    while (source.hasRemaining()) {
      int length = Math.min(source.remaining(), BUFFER_BYTES - bufferedLength);
      if (buffer.length < bufferedLength + length) {
        buffer = Arrays.copyOf(buffer, Math.min(BUFFER_BYTES, 2 * bufferedLength + length));
      }
      source.get(buffer, bufferedLength, length);
      bufferedLength += length;
      if (bufferedLength == BUFFER_BYTES) {
        flushBuffer(false);
      }
    }
    return extent;
  }

  /** Makes the blob, which must not be empty, durable. Later calls return the same seal. */
  BlobSeal seal() throws IOException {
    if (seal == null) {
      flushBuffer(true);
      seal =
          BlobSeal.newBuilder()
              .setLength(flushedLength)
              .setChecksum(
                  ByteString.copyFrom(pendingHashes[ChecksumTree.getTopLevel(flushedLength)]))
              .setSecret(secret)
              .build();
      reader = new BlobReader(blob, fileId, seal);
      sealable = false;
      blob.seal();
      sealable = true;
      buffer = new byte[0];
      ciphertext = buffer;
    }
    requireSealable();
    return seal;
  }

  @Override
  public void readFully(Extent extent, long blobOffset, ByteBuffer destination) throws IOException {
    int flushedCount =
        (int) Math.max(0, Math.min(destination.remaining(), flushedLength - blobOffset));
    reader.readFully(grants, blobOffset, destination.slice(destination.position(), flushedCount));
    destination.position(destination.position() + flushedCount);
    if (destination.hasRemaining()) {
      destination.put(
          buffer, (int) (blobOffset + flushedCount - flushedLength), destination.remaining());
    }
  }

  @Override
  public void close() throws IOException {
    blob.close();
  }

  /** Writes the buffer and, if {@code last}, all hash blocks. A failure restores the state. */
  private void flushBuffer(boolean last) throws IOException {
    int length = bufferedLength;
    ciphertext = ciphertext.length < length ? new byte[length] : ciphertext;
    cipher.applyKeystream(grants, flushedLength, buffer, 0, ciphertext, 0, length);
    long[] oldBlockCounts = blockCounts.clone();
    byte[][] oldPendingHashes = pendingHashes.clone();
    long oldOutputOffset = outputOffset;
    try {
      writeOutput(ByteBuffer.wrap(ciphertext, 0, length));
      for (int start = 0; start < length; start += CHUNK_BYTES) {
        addHash(0, ciphertext, start, Math.min(CHUNK_BYTES, length - start));
      }
      for (int level = 0; last && level < ChecksumTree.getTopLevel(getLength()); level++) {
        if (pendingHashes[level].length > 0) {
          writeHashBlock(level);
        }
      }
    } catch (IOException e) {
      blockCounts = oldBlockCounts;
      pendingHashes = oldPendingHashes;
      outputOffset = oldOutputOffset;
      throw e;
    }
    flushedLength += length;
    bufferedLength = 0;
  }

  /** Appends the part of {@code bytes} that no failed flush has stored. */
  private void writeOutput(ByteBuffer bytes) throws IOException {
    requireSealable();
    int skippedLength = (int) Math.min(bytes.limit(), storedLength - outputOffset);
    try {
      // A store that does not report its partial append shows it in the next offset.
      sealable =
          skippedLength == bytes.limit()
              || blob.append(bytes.position(skippedLength)) == storedLength;
    } catch (IOException e) {
      storedLength += bytes.position() - skippedLength;
      // An interrupt closes the channel.
      sealable = !(e instanceof ClosedChannelException);
      throw e;
    }
    requireSealable();
    outputOffset += bytes.limit();
    storedLength = Math.max(storedLength, outputOffset);
  }

  private void requireSealable() throws IOException {
    if (!sealable) {
      throw new IOException("a blob of file " + fileId + " cannot be completed after an I/O error");
    }
  }

  private void addHash(int level, byte[] block, int start, int length) throws IOException {
    digest.update(block, start, length);
    int hashStart = pendingHashes[level].length;
    pendingHashes[level] = Arrays.copyOf(pendingHashes[level], hashStart + HASH_BYTES);
    System.arraycopy(digest.digest(), 0, pendingHashes[level], hashStart, HASH_BYTES);
    blockCounts[level]++;
    if (pendingHashes[level].length == HASH_BLOCK_BYTES) {
      writeHashBlock(level);
    }
  }

  private void writeHashBlock(int childLevel) throws IOException {
    byte[] block = pendingHashes[childLevel];
    writeOutput(ByteBuffer.wrap(block));
    pendingHashes[childLevel] = new byte[0];
    addHash(childLevel + 1, block, 0, block.length);
  }

  private byte @Nullable [] findPendingHash(int level, long index) {
    long start = pendingHashes[level].length - (blockCounts[level] - index) * HASH_BYTES;
    return start < 0
        ? null
        : Arrays.copyOfRange(pendingHashes[level], (int) start, (int) start + HASH_BYTES);
  }
}
