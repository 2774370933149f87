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

  private StoredAttributes() {}

  /** Fields are encoded in the order of their numbers, so most entries cost one comparison. */
  public static ByteString removeContent(ByteString encoded) {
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
