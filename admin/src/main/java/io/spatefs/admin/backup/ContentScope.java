package io.spatefs.admin.backup;

import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;

/**
 * Which bytes of files a generation copies, from most to least. The names are part of the
 * manifest's format.
 */
enum ContentScope {
  ALL("with all contents"),
  WITHOUT_ADOPTED("without the bytes of adopted files"),
  NONE("without contents");

  private final String description;

  ContentScope(String description) {
    this.description = description;
  }

  boolean includes(Extent extent) {
    return this == ALL || (this == WITHOUT_ADOPTED && !ExtentMap.isExternal(extent));
  }

  String getDescription() {
    return description;
  }
}
