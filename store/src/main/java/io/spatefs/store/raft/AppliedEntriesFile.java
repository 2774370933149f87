package io.spatefs.store.raft;

import io.spatefs.protocol.wire.RaftEntry;
import io.spatefs.store.disk.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The log entries that were applied while a snapshot was saved, and that its rows may include in
 * part. A replica gets them from its leader, unless it is the last copy in a salvage.
 */
final class AppliedEntriesFile {
  static final String NAME = "applied_entries";

  interface Writer {
    void writeEntries(Path directory, long snapshotIndex) throws IOException;
  }

  interface Source {
    /** Returns a prefix of the range. */
    List<RaftEntry> readEntries(long firstIndex, long lastIndex) throws IOException;
  }

  private AppliedEntriesFile() {}

  /** Writes no file unless {@code lastIndex} follows {@code snapshotIndex}. */
  static void writeEntries(Path directory, long snapshotIndex, long lastIndex, Source source)
      throws IOException {
    if (lastIndex <= snapshotIndex) {
      return;
    }
    Path file = directory.resolve(NAME);
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
      long index = snapshotIndex + 1;
      while (index <= lastIndex) {
        List<RaftEntry> entries = source.readEntries(index, lastIndex);
        if (entries.isEmpty()) {
          throw new IOException("log entry " + index + " is missing");
        }
        for (RaftEntry entry : entries) {
          entry.writeDelimitedTo(output);
        }
        index += entries.size();
      }
    }
    DurableFiles.syncPath(file);
  }

  static List<RaftEntry> readEntries(Path file) throws IOException {
    List<RaftEntry> entries = new ArrayList<>();
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      for (RaftEntry entry; (entry = RaftEntry.parseDelimitedFrom(input)) != null; ) {
        entries.add(entry);
      }
    }
    return entries;
  }
}
