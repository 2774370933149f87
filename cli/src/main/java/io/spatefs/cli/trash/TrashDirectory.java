package io.spatefs.cli.trash;

import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import org.jspecify.annotations.Nullable;

/**
 * A directory under whose id the trash may have rows.
 *
 * @param deletedEntry the directory's own row, or null if it exists
 */
record TrashDirectory(SpatePath path, Attributes attributes, @Nullable TrashEntry deletedEntry) {
  static TrashDirectory ofLive(SpatePath path, Attributes attributes) {
    return new TrashDirectory(path, attributes, null);
  }
}
