package io.spatefs.client;

import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ListingPage;

/** One child in a listing. */
public record DirectoryEntry(String name, Attributes attributes) {
  /** Decodes the child at {@code index} of {@code page}. */
  public static DirectoryEntry decode(ListingPage page, int index) {
    return new DirectoryEntry(
        page.getNames(index).toStringUtf8(),
        Messages.parse(Attributes.parser(), page.getAttributes(index)));
  }
}
