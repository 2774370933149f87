package io.spatefs.protocol.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Converts between messages and frames: a 4-byte big-endian length, then the message. Bytes pass
 * through one reused array, so a parsed message never aliases a network buffer.
 */
final class FrameCodec {
  static final int HEADER_BYTES = Integer.BYTES;
  static final int MAX_HANDSHAKE_BYTES = 8 << 10;
  static final int MAX_USER_REQUEST_BYTES = 64 << 10;
  static final int MAX_FRAME_BYTES = 16 << 20;

  private final byte[] reusedArray = new byte[256 << 10];

  void encode(MessageLite message, ByteBuf output) {
    int size = message.getSerializedSize();
    byte[] array = getArray(size);
    try {
      message.writeTo(CodedOutputStream.newInstance(array, 0, size));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.ensureWritable(HEADER_BYTES + size).writeInt(size).writeBytes(array, 0, size);
  }

  <T> T decode(Parser<T> parser, ByteBuf input, int size) throws InvalidProtocolBufferException {
    byte[] array = getArray(size);
    input.skipBytes(HEADER_BYTES).readBytes(array, 0, size);
    return parser.parseFrom(array, 0, size);
  }

  private byte[] getArray(int size) {
    return size <= reusedArray.length ? reusedArray : new byte[size];
  }
}
