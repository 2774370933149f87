package io.spatefs.client;

import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;

/** One child in a listing. */
public record DirectoryEntry(String name, Attributes attributes) {
  /** Decodes the child at {@code index} of {@code page}. */
  public static DirectoryEntry decode(ListingPage page, int index) {
    return new DirectoryEntry(
        page.getNames(index).toStringUtf8(),
        Messages.parse(Attributes.parser(), page.getAttributes(index)));
  }

  /** Fails if the caller may not search {@code directory}, so that only id and type are known. */
  public Attributes requireAttributes(String directory) throws OperationFailedException {
    if (attributes.getOwner().isEmpty()) {
      throw new OperationFailedException(
          Status.PERMISSION_DENIED, "stat " + name + " in " + directory + ": permission denied");
    }
    return attributes;
  }
}
