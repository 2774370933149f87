package io.spatefs.store.raft;

import com.google.common.hash.Hashing;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.spatefs.store.disk.DurableFiles;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file with a type name and a Protobuf message, each after its 32-bit length. From format 4 on,
 * the CRC-32C of the message follows.
 */
public final class MessageFile {
  private MessageFile() {}

  /** Ignores the type name, which differs between the formats of the data directory. */
  public static <T> T readMessage(Path file, Parser<T> parser) throws IOException {
    try (var input = new DataInputStream(Files.newInputStream(file))) {
      input.skipNBytes(input.readInt());
      int expectedBytes = input.readInt();
      byte[] content = input.readAllBytes();
      if (content.length == expectedBytes + Integer.BYTES && expectedBytes >= 0) {
        if (ByteBuffer.wrap(content).getInt(expectedBytes)
            != computeChecksum(content, expectedBytes)) {
          throw new IOException("wrong checksum");
        }
      } else if (content.length != expectedBytes) {
        throw new IOException(
            "expected %d bytes, found %d".formatted(expectedBytes, content.length));
      }
      return parser.parseFrom(content, 0, expectedBytes);
    } catch (IOException e) {
      throw new IOException("cannot read " + file + ": " + e, e);
    }
  }

  private static int computeChecksum(byte[] content, int length) {
    return Hashing.crc32c().hashBytes(content, 0, length).asInt();
  }

  public static void writeMessage(Path file, Message message) throws IOException {
    byte[] name = message.getClass().getSimpleName().getBytes(StandardCharsets.UTF_8);
    byte[] content = message.toByteArray();
    DurableFiles.replaceFile(
        file,
        ByteBuffer.allocate(3 * Integer.BYTES + name.length + content.length)
            .putInt(name.length)
            .put(name)
            .putInt(content.length)
            .put(content)
            .putInt(computeChecksum(content, content.length))
            .array());
  }
}
