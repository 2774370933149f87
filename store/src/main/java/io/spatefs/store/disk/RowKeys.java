package io.spatefs.store.disk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/** The RocksDB key of a row: its partition as two big-endian bytes, then its key. */
final class RowKeys {
  private RowKeys() {}

  static int getEncodedSize(ByteString key) {
    return Short.BYTES + key.size();
  }

  static byte[] encodeKey(int partition, ByteString key) {
    ByteBuffer encoded = ByteBuffer.allocate(getEncodedSize(key));
    putKey(encoded, partition, key);
    return encoded.array();
  }

  static void putKey(ByteBuffer target, int partition, ByteString key) {
    key.copyTo(target.putShort((short) partition));
  }

  static ByteString decodeKey(byte[] encoded) {
    return UnsafeByteOperations.unsafeWrap(encoded, Short.BYTES, encoded.length - Short.BYTES);
  }
}
