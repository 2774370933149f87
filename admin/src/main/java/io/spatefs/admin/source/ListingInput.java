package io.spatefs.admin.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import io.spatefs.protocol.FileNames;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a listing at one terminator byte. Names may contain the other candidates, so {@code
 * BufferedReader}, which splits at both CR and LF, would shorten them.
 */
final class ListingInput {
  /** Exceeds the longest valid line. */
  private static final int BUFFER_BYTES = 1 << 16;

  private final InputStream input;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private final byte terminator;
  private int start;
  private int end;
  private boolean terminated;

  ListingInput(InputStream input) throws IOException {
    this.input = input;
    fillBuffer();
    byte[] head = Arrays.copyOf(buffer, end);
    if (Bytes.contains(head, (byte) 0)) {
      terminator = 0;
    } else {
      terminator = (byte) (Bytes.contains(head, (byte) '\n') ? '\n' : '\r');
    }
  }

  boolean isNulTerminated() {
    return terminator == 0;
  }

  /** Returns whether the last token had a terminator, which only the final one can lack. */
  boolean isTerminated() {
    return terminated;
  }

  /** Returns the text up to the next terminator, or null at the end of the input. */
  @Nullable String readToken() throws IOException {
    int index = findTerminator();
    if (index == end) {
      fillBuffer();
      index = findTerminator();
      checkArgument(index < BUFFER_BYTES, "no line ending within %s bytes", BUFFER_BYTES);
    }
    if (start == end) {
      return null;
    }
    byte[] token = Arrays.copyOfRange(buffer, start, index);
    checkArgument(isNulTerminated() || !Bytes.contains(token, (byte) 0), "found NUL in a line");
    // An editor may have saved lines in another encoding, but does not write NUL.
    checkArgument(
        isNulTerminated() || Utf8.isWellFormed(token), "invalid UTF-8%s", LineEndingCheck.REMEDY);
    terminated = index < end;
    start = terminated ? index + 1 : end;
    return FileNames.escape(token);
  }

  private int findTerminator() {
    int index = start;
    while (index < end && buffer[index] != terminator) {
      index++;
    }
    return index;
  }

  private void fillBuffer() throws IOException {
    System.arraycopy(buffer, start, buffer, 0, end - start);
    end -= start;
    start = 0;
    end += input.readNBytes(buffer, end, BUFFER_BYTES - end);
  }
}
