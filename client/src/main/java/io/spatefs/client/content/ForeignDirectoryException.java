package io.spatefs.client.content;

import java.io.IOException;

/** The blob store is not that of the cluster at the configured addresses. */
public final class ForeignDirectoryException extends IOException {
  private static final long serialVersionUID = 1;

  ForeignDirectoryException(String message) {
    super(message);
  }
}
