package io.spatefs.store.disk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/** The RocksDB key of a row: its partition as two big-endian bytes, then its key. */
final class RowKeys {
  private RowKeys() {}

  static int getEncodedSize(ByteString key) {
    return Short.BYTES + key.size();
  }

  static byte[] encodeKey(int partition, ByteString key) {
    byte[] encoded = new byte[getEncodedSize(key)];
    encodeKey(partition, key, encoded, 0);
    return encoded;
  }

  static void encodeKey(int partition, ByteString key, byte[] target, int offset) {
    target[offset] = (byte) (partition >>> Byte.SIZE);
    target[offset + 1] = (byte) partition;
    key.copyTo(target, offset + Short.BYTES);
  }

  static ByteString decodeKey(byte[] encoded) {
    return UnsafeByteOperations.unsafeWrap(encoded, Short.BYTES, encoded.length - Short.BYTES);
  }
}
