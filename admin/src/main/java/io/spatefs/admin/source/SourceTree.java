package io.spatefs.admin.source;

import io.spatefs.protocol.SyntheticNamespace;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import java.io.IOException;
import java.util.function.ObjLongConsumer;

/**
 * A validated tree of entries to import. Each has a fixed index below the entry count, and the top
 * directory has index 0. Directories have {@code owner_removable} wherever it holds. Thread-safe.
 */
public interface SourceTree extends AutoCloseable {
  /** Returns a string that two sources share only if they have the same entries and indexes. */
  String getIdentity();

  long getEntryCount();

  Attributes getTopAttributes();

  /** Returns the path below the top directory: {@code /name} repeated, and empty for index 0. */
  String getDirectoryPath(long directory);

  /** Visits the children of {@code directory} in the unsigned byte order of their names. */
  void visitChildren(long directory, SyntheticNamespace.ChildVisitor visitor);

  /** Passes the name and index of each subdirectory to {@code visitor}, in any order. */
  default void visitSubdirectories(long directory, ObjLongConsumer<String> visitor) {
    visitChildren(
        directory,
        (index, name, attributes) -> {
          if (attributes.getType() == EntryType.DIRECTORY) {
            visitor.accept(name, index);
          }
        });
  }

  @Override
  default void close() throws IOException {}
}
