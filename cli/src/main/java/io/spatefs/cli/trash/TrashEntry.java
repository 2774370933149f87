package io.spatefs.cli.trash;

import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.TrashItem;

/** A row of {@code parent} in {@code partition}. */
record TrashEntry(TrashDirectory parent, int partition, TrashItem item, Attributes attributes) {
  SpatePath getPath() {
    return parent.path().resolve(getName());
  }

  String getName() {
    return item.getName().toStringUtf8();
  }

  boolean isDirectory() {
    return attributes.getType() == EntryType.DIRECTORY;
  }

  /** A restored directory keeps its row, which leads to the rest of its children. */
  boolean isRestored() {
    return item.getRestoredId() != 0;
  }

  /** The rows below a recursively deleted directory are written after its own. */
  long getDeletionMicros() {
    long micros = item.getTimeMicros();
    for (TrashEntry ancestor = parent.deletedEntry();
        ancestor != null;
        ancestor = ancestor.parent.deletedEntry()) {
      micros = Math.min(micros, ancestor.item.getTimeMicros());
    }
    return micros;
  }

  TrashDirectory toDirectory() {
    return new TrashDirectory(getPath(), attributes, this);
  }
}
