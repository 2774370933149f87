package io.spatefs.store.raft;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.spatefs.store.disk.DurableFiles;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file with a type name and a Protobuf message, each after its 32-bit length. */
final class MessageFile {
  private MessageFile() {}

  /** Ignores the type name, which differs between the formats of the data directory. */
  static <T> T readMessage(Path file, Parser<T> parser) throws IOException {
    try (var input = new DataInputStream(Files.newInputStream(file))) {
      input.skipNBytes(input.readInt());
      int expectedBytes = input.readInt();
      byte[] content = input.readAllBytes();
      if (content.length != expectedBytes) {
        throw new IOException(
            "expected %d bytes, found %d".formatted(expectedBytes, content.length));
      }
      return parser.parseFrom(content);
    } catch (IOException e) {
      throw new IOException("cannot read " + file + ": " + e, e);
    }
  }

  static void writeMessage(Path file, Message message) throws IOException {
    byte[] name = message.getClass().getSimpleName().getBytes(StandardCharsets.UTF_8);
    byte[] content = message.toByteArray();
    DurableFiles.replaceFile(
        file,
        ByteBuffer.allocate(2 * Integer.BYTES + name.length + content.length)
            .putInt(name.length)
            .put(name)
            .putInt(content.length)
            .put(content)
            .array());
  }
}
