package io.spatefs.protocol;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Binds a blob key to a writer's token, so that no other writer can claim the blob as its own. */
public final class BlobKeys {
  private static final int NONCE_BYTES = ExtentMap.KEY_BYTES / 2;

  private BlobKeys() {}

  /** Replaces the second half of {@code randomKey} by a hash of the first and the token. */
  public static ByteString deriveKey(ByteString writerToken, ByteString randomKey) {
    ByteString nonce = randomKey.substring(0, NONCE_BYTES);
    try {
      byte[] hash =
          MessageDigest.getInstance("SHA-256").digest(writerToken.concat(nonce).toByteArray());
      return nonce.concat(ByteString.copyFrom(hash, 0, ExtentMap.KEY_BYTES - NONCE_BYTES));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public static boolean isDerivedFrom(ByteString writerToken, ByteString key) {
    return deriveKey(writerToken, key).equals(key);
  }
}
