package io.spatefs.protocol.security;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A 256-bit HMAC-SHA256 key. */
final class SigningKey {
  static final int BYTE_COUNT = 32;
  private static final String ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final SecretKeySpec key;

  /** Reused, because its creation takes longer than a signature. */
  private final Mac mac;

  SigningKey(byte[] bytes) {
    if (bytes.length != BYTE_COUNT) {
      throw new IllegalArgumentException(
          "key has " + bytes.length + " bytes; expected " + BYTE_COUNT);
    }
    key = new SecretKeySpec(bytes, ALGORITHM);
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK provides " + ALGORITHM, e);
    }
  }

  static byte[] generateRandomBytes() {
    byte[] bytes = new byte[BYTE_COUNT];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  static SigningKey decode(String text) {
    return new SigningKey(Base64.getUrlDecoder().decode(text));
  }

  String encode() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(key.getEncoded());
  }

  /** Returns a public identifier that reveals nothing about the key. */
  long computeId() {
    return ByteBuffer.wrap(sign("key id")).getLong();
  }

  /** Signs {@code parts}. A signature is valid for its {@code purpose} only. */
  synchronized byte[] sign(String purpose, ByteString... parts) {
    mac.update(purpose.getBytes(StandardCharsets.UTF_8));
    mac.update((byte) 0);
    for (ByteString part : parts) {
      mac.update(ByteBuffer.allocate(Integer.BYTES).putInt(part.size()).flip());
      mac.update(part.toByteArray());
    }
    return mac.doFinal();
  }
}
