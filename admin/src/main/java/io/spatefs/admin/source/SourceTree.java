package io.spatefs.admin.source;

import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import java.io.IOException;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * A validated tree of entries to import. Each has a fixed index below the entry count, and the top
 * directory has index 0. Directories have {@code owner_removable} and {@code may_have_links}
 * wherever they hold. Thread-safe.
 */
public interface SourceTree extends AutoCloseable {
  /** Receives a child. Its attributes have neither an id nor a child partition. */
  interface ChildVisitor {
    void visitChild(long index, String name, EntryRow.Builder attributes);
  }

  /** Returns a string that two sources share only if they have the same entries and indexes. */
  String getIdentity();

  long getEntryCount();

  EntryRow getTopAttributes();

  /**
   * Returns the path below the top directory: {@code /name} repeated, and empty for index 0. For
   * the first name of a linked file, returns the path of its directory.
   */
  String getDirectoryPath(long directory);

  /** Returns the paths of all names of a linked file. */
  default List<SpatePath> listLinkPaths(long file) {
    throw new IllegalArgumentException("entry " + file + " has no hard links");
  }

  /**
   * Visits the children of {@code directory} in the unsigned byte order of their names. All hard
   * links of a file have the same attributes, with a link count, and as their id the index of the
   * file's first name.
   */
  void visitChildren(long directory, ChildVisitor visitor);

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
