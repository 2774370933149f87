package io.spatefs.admin.source;

import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryRow;
import java.io.IOException;

/** Produces the entries of a source in any order, possibly on several threads. */
public interface EntryReader {
  /** Receives entries. Thread-safe. */
  interface EntrySink {
    /**
     * Adds an entry.
     *
     * @param path the path in the source, whose top directory is the root
     * @param origin locates the entry in the input, for error messages
     * @param inodeKey shared by all hard links of a file, without spaces; empty if it has one name
     */
    void addEntry(SpatePath path, EntryRow attributes, String origin, String inodeKey);
  }

  void readEntries(EntrySink sink) throws IOException;
}
