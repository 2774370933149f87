package io.spatefs.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * Converts between the bytes of a name, path or link target and its text form, which is what Spate
 * stores and sends. A byte that is not part of valid UTF-8 becomes NUL and two uppercase
 * hexadecimal digits. No name contains NUL, so the escape is unambiguous. See
 * journal/mount-names.md.
 */
public final class FileNames {
  public static final char ESCAPE = '\0';

  /** The length of the text form of one invalid byte. */
  public static final int ESCAPE_LENGTH = 3;

  public static final int MAX_LINK_TARGET_BYTES = 4095;

  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  private FileNames() {}

  /** Returns the text form of {@code bytes}. Escapes that they already contain are kept. */
  public static String escape(byte[] bytes) {
    CharsetDecoder decoder = UTF_8.newDecoder();
    ByteBuffer input = ByteBuffer.wrap(bytes);
    CharBuffer text = CharBuffer.allocate(bytes.length * ESCAPE_LENGTH);
    while (decoder.decode(input, text, true).isError()) {
      text.put(ESCAPE).put(HEX.toHexDigits(input.get()));
    }
    return text.flip().toString();
  }

  /**
   * Returns the bytes that {@code text} stands for.
   *
   * @throws IllegalArgumentException if {@code text} has a NUL that {@link #escape} did not write
   */
  public static byte[] unescape(String text) {
    if (text.indexOf(ESCAPE) < 0) {
      return text.getBytes(UTF_8);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    int start = 0;
    for (int index; (index = text.indexOf(ESCAPE, start)) >= 0; start = index + ESCAPE_LENGTH) {
      int value = decodeEscape(text, index);
      if (value < 0) {
        throw new IllegalArgumentException("path contains NUL");
      }
      output.writeBytes(text.substring(start, index).getBytes(UTF_8));
      output.write(value);
    }
    output.writeBytes(text.substring(start).getBytes(UTF_8));
    byte[] bytes = output.toByteArray();
    // A second text form of the same bytes would be a second entry with the same name.
    if (!escape(bytes).equals(text)) {
      throw new IllegalArgumentException("path escapes bytes that are valid UTF-8");
    }
    return bytes;
  }

  /**
   * Returns the local path with {@code bytes}. A URI carries any, whatever the JVM's charset is.
   */
  public static Path toLocalPath(byte[] bytes) {
    String escaped = HEX.withPrefix("%").formatHex(bytes).replace("%2F", "/").replaceAll("/+", "/");
    if (escaped.startsWith("/")) {
      return Path.of(URI.create("file://" + escaped));
    }
    Path absolute = Path.of(URI.create("file:///" + escaped));
    return escaped.isEmpty() ? Path.of("") : absolute.subpath(0, absolute.getNameCount());
  }

  public static Path toLocalPath(String text) {
    return toLocalPath(unescape(text));
  }

  /** Returns the byte that the escape at {@code index} stands for, or -1 if there is none. */
  public static int decodeEscape(CharSequence text, int index) {
    int end = index + ESCAPE_LENGTH;
    return end <= text.length()
            && text.subSequence(index, end).toString().matches("\0[89A-F][0-9A-F]")
        ? HexFormat.fromHexDigits(text, index + 1, end)
        : -1;
  }

  /**
   * Returns the size of a symbolic link to {@code target}.
   *
   * @throws IllegalArgumentException if {@code target} is empty, too long or not a text form
   */
  public static int validateLinkTarget(String target) {
    int byteCount = unescape(target).length;
    if (byteCount == 0 || byteCount > MAX_LINK_TARGET_BYTES) {
      throw new IllegalArgumentException(
          "link target has " + byteCount + " bytes; expected 1 to " + MAX_LINK_TARGET_BYTES);
    }
    return byteCount;
  }
}
