package io.spatefs.admin.storage;

import com.google.protobuf.ByteString;

/** The keys from {@code start} to {@code end}, which is exclusive, in unsigned byte order. */
public record KeyRange(ByteString start, ByteString end) {
  /** No key begins with the byte 0xFF. */
  public static final KeyRange ALL = new KeyRange(ByteString.EMPTY, encodeByte(0xFF));

  public static KeyRange ofTag(byte tag) {
    return new KeyRange(encodeByte(tag), encodeByte(tag + 1));
  }

  public static KeyRange ofKey(ByteString key) {
    return new KeyRange(key, key.concat(encodeByte(0)));
  }

  private static ByteString encodeByte(int value) {
    return ByteString.copyFrom(new byte[] {(byte) value});
  }
}
