package io.spatefs.client.scan;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.Scans;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import org.jspecify.annotations.Nullable;

/** An entry that a {@link TreeScan} has reached. */
public final class ScannedEntry {
  private final @Nullable ScannedEntry parent;
  private final ByteString name;
  private final int depth;

  Attributes attributes = Attributes.getDefaultInstance();
  long childChangeMicros;
  boolean readsChildren;

  /** The cursors and the children that have not completed. */
  int pendingCount;

  private long directoryCount;
  private long fileCount;
  private long size;

  /** Without a {@code parent}, {@code name} is the path at which the scan starts. */
  ScannedEntry(@Nullable ScannedEntry parent, ByteString name) {
    this.parent = parent;
    this.name = name;
    depth = parent == null ? 0 : parent.depth + 1;
  }

  public @Nullable ScannedEntry getParent() {
    return parent;
  }

  /** Returns the number of names below the start of the scan. */
  public int getDepth() {
    return depth;
  }

  /** Returns the name, or at depth 0 the path that was given. */
  public String getName() {
    return name.toStringUtf8();
  }

  /** A rename can put an entry at any depth, so this does not recurse. */
  public String getPath() {
    ScannedEntry[] entries = new ScannedEntry[depth + 1];
    for (ScannedEntry entry = this; entry != null; entry = entry.parent) {
      entries[entry.depth] = entry;
    }
    StringBuilder path = new StringBuilder(entries[0].getName());
    for (int index = 1; index <= depth; index++) {
      path.append(path.charAt(path.length() - 1) == '/' ? "" : "/");
      path.append(entries[index].getName());
    }
    return path.toString();
  }

  /**
   * A directory's times are valid once it is complete, and only with {@code with_directory_times}.
   */
  public Attributes getAttributes() {
    return attributes;
  }

  public boolean isDirectory() {
    return attributes.getType() == EntryType.DIRECTORY;
  }

  /** Like the other totals, it covers the entry and its descendants once it is complete. */
  public long getDirectoryCount() {
    return directoryCount;
  }

  /** Counts all types but directories. */
  public long getFileCount() {
    return fileCount;
  }

  /** Returns a negative number if the sum of the sizes overflows. */
  public long getSize() {
    return size;
  }

  void addTotals(long directories, long files, long bytes) {
    directoryCount += directories;
    fileCount += files;
    size = Scans.addSizes(size, bytes);
  }
}
