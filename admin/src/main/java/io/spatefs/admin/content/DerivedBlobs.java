package io.spatefs.admin.content;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.spatefs.client.content.DataRuns;
import io.spatefs.client.content.ManagedBlobStore;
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
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ManagedBlobStore store;
  private final HashFunction hmac;

  public DerivedBlobs(ManagedBlobStore store, ByteString seed) {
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
    return StoredContents.writeBlob(
        store.createReplacement(fileId, key),
        fileId,
        key,
        material.substring(ExtentMap.KEY_BYTES),
        bytes);
  }

  public void deleteBlob(long fileId, ByteString label) throws IOException {
    store.deleteBlob(fileId, deriveMaterial(label).substring(0, ExtentMap.KEY_BYTES));
  }

  private ByteString deriveMaterial(ByteString label) {
    return ByteString.copyFrom(hmac.hashBytes(label.asReadOnlyByteBuffer()).asBytes());
  }
}
