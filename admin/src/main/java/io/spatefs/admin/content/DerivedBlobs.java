package io.spatefs.admin.content;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.spatefs.client.content.DataRuns;
import io.spatefs.client.content.DirectoryBlobStore;
import io.spatefs.client.content.StoredContents;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;

/**
 * Blobs whose keys and secrets follow from a secret seed and a label. A repeated command therefore
 * replaces the blobs of an interrupted one, which random keys would leave behind. Thread-safe.
 */
public final class DerivedBlobs {
  private static final int SEED_BYTES = 32;
  private static final int PREFIX_BYTES = 4;
  private static final int RANDOM_BYTES = 8;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final DirectoryBlobStore store;
  private final HashFunction hmac;

  public DerivedBlobs(DirectoryBlobStore store, ByteString seed) {
    this.store = store;
    hmac = Hashing.hmacSha256(seed.toByteArray());
  }

  public static ByteString generateSeed() {
    byte[] seed = new byte[SEED_BYTES];
    RANDOM.nextBytes(seed);
    return ByteString.copyFrom(seed);
  }

  /**
   * Writes a durable blob, or changes nothing: a command that was paused may write a blob that its
   * repeat has published. A {@code label} must always come with the same bytes.
   */
  public List<Extent> writeBlob(long fileId, ByteString label, DataRuns bytes) throws IOException {
    ByteString material = deriveMaterial(label);
    ByteString key = material.substring(0, ExtentMap.KEY_BYTES);
    ByteString temporaryKey =
        DirectoryBlobStore.createTemporaryKey(
            getTemporaryPrefix().concat(generateSeed().substring(0, RANDOM_BYTES)));
    try {
      List<Extent> extents =
          StoredContents.writeBlob(
              store,
              DirectoryBlobStore.TEMPORARY_FILE_ID,
              temporaryKey,
              material.substring(ExtentMap.KEY_BYTES),
              bytes);
      if (!extents.isEmpty()) {
        store.renameBlob(temporaryKey, fileId, key);
      }
      return extents.stream().map(extent -> extent.toBuilder().setBlobKey(key).build()).toList();
    } catch (IOException e) {
      store.deleteBlob(DirectoryBlobStore.TEMPORARY_FILE_ID, temporaryKey);
      throw e;
    }
  }

  /** Deletes what killed commands left. A command that is still writing a blob then fails. */
  public void deleteTemporaryBlobs() throws IOException {
    store.deleteTemporaryBlobs(getTemporaryPrefix());
  }

  private ByteString getTemporaryPrefix() {
    return deriveMaterial(ByteString.copyFromUtf8("temporary")).substring(0, PREFIX_BYTES);
  }

  public void deleteBlob(long fileId, ByteString label) throws IOException {
    store.deleteBlob(fileId, deriveMaterial(label).substring(0, ExtentMap.KEY_BYTES));
  }

  private ByteString deriveMaterial(ByteString label) {
    return ByteString.copyFrom(hmac.hashBytes(label.asReadOnlyByteBuffer()).asBytes());
  }
}
