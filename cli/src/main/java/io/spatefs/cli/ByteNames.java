package io.spatefs.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.spatefs.protocol.FileNames;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Lets a shell pass and read names as their bytes, as it does with coreutils. */
public final class ByteNames {
  /** The text for which a writer outputs the byte 0. A bare NUL would start an escape. */
  public static final String ESCAPED_NUL = FileNames.ESCAPE + "00";

  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private ByteNames() {}

  /**
   * Returns {@code arguments} in the text form of {@link FileNames}. The JVM has substituted U+FFFD
   * for their invalid bytes, which would address a different name.
   */
  static String[] recoverArguments(String[] arguments) throws IOException {
    if (Arrays.stream(arguments)
        .allMatch(argument -> argument.indexOf(REPLACEMENT_CHARACTER) < 0)) {
      return arguments;
    }
    // Each argument ends with NUL, so the last element is empty.
    String[] raw = Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1).split("\0", -1);
    return Arrays.stream(raw, raw.length - 1 - arguments.length, raw.length - 1)
        .map(argument -> FileNames.escape(argument.getBytes(ISO_8859_1)))
        .toArray(String[]::new);
  }

  /** Returns a UTF-8 writer that writes each escaped byte of a name as that byte. */
  static PrintWriter createWriter(FileDescriptor descriptor) {
    OutputStream output = new BufferedOutputStream(new FileOutputStream(descriptor));
    return new PrintWriter(new UnescapingStream(output), true, StandardCharsets.UTF_8);
  }

  private static final class UnescapingStream extends FilterOutputStream {
    private final StringBuilder escape = new StringBuilder();

    UnescapingStream(OutputStream output) {
      super(output);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      int plainStart = offset;
      for (int index = offset; index < offset + length; index++) {
        if (!escape.isEmpty() || bytes[index] == FileNames.ESCAPE) {
          out.write(bytes, plainStart, index - plainStart);
          write(bytes[index]);
          plainStart = index + 1;
        }
      }
      out.write(bytes, plainStart, offset + length - plainStart);
    }

    @Override
    public void write(int value) throws IOException {
      if (escape.isEmpty() && value != FileNames.ESCAPE) {
        out.write(value);
      } else if (escape.append((char) (value & 0xFF)).length() == FileNames.ESCAPE_LENGTH) {
        int decoded = ESCAPED_NUL.contentEquals(escape) ? 0 : FileNames.decodeEscape(escape, 0);
        out.write(
            decoded < 0 ? escape.toString().getBytes(ISO_8859_1) : new byte[] {(byte) decoded});
        escape.setLength(0);
      }
    }
  }
}
