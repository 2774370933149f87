package io.spatefs.store.disk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/** The RocksDB key of a row: its partition as two big-endian bytes, then its key. */
final class RowKeys {
  private RowKeys() {}

  static byte[] encodeKey(int partition, ByteString key) {
    byte[] encoded = new byte[Short.BYTES + key.size()];
    encoded[0] = (byte) (partition >>> Byte.SIZE);
    encoded[1] = (byte) partition;
    key.copyTo(encoded, Short.BYTES);
    return encoded;
  }

  static ByteString decodeKey(byte[] encoded) {
    return UnsafeByteOperations.unsafeWrap(encoded, Short.BYTES, encoded.length - Short.BYTES);
  }
}
