package io.spatefs.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.spatefs.protocol.wire.Attributes;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Turns encoded attributes as they are stored into what any caller of stat may see. */
public final class StoredAttributes {
  private static final byte CONTENT_TAG =
      Attributes.CONTENT_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** The two bytes of the tag of xattr_count, which precede the last byte of a row that has it. */
  private static final int XATTR_COUNT_TAG = Attributes.XATTR_COUNT_FIELD_NUMBER << 3;

  private StoredAttributes() {}

  /**
   * Removes the content and the extended attributes. Fields are encoded in the order of their
   * numbers, so most entries cost two comparisons.
   */
  public static ByteString removeContent(ByteString encoded) {
    int size = encoded.size();
    if (size >= 3
        && encoded.byteAt(size - 3) == (byte) (XATTR_COUNT_TAG | 0x80)
        && encoded.byteAt(size - 2) == XATTR_COUNT_TAG >> 7) {
      return Messages.parse(Attributes.parser(), encoded).toBuilder()
          .clearContent()
          .clearXattrs()
          .build()
          .toByteString();
    }
    if (encoded.isEmpty() || encoded.byteAt(0) != CONTENT_TAG) {
      return encoded;
    }
    try {
      CodedInputStream input = encoded.newCodedInput();
      input.skipField(input.readTag());
      return encoded.substring(input.getTotalBytesRead());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
