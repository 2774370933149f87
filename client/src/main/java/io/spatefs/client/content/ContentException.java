package io.spatefs.client.content;

import java.io.IOException;

/** The stored bytes of a file are not what its metadata describes. */
public final class ContentException extends IOException {
  private static final long serialVersionUID = 1;

  /** What is wrong with the bytes. */
  public enum Kind {
    /** A blob or an adopted source does not exist. */
    MISSING,
    /** A blob is too short, or does not match its checksum. */
    DAMAGED,
    /** An adopted source is not the file that was adopted. */
    CHANGED
  }

  private final Kind kind;

  public ContentException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }
}
