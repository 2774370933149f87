package io.spatefs.namenode.cache;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An intrusive circular list. Resizing a hash set of all directories can outlast the lease. */
final class DirectoryRing {
  private @Nullable CachedDirectory cursor;
  private int size;

  int size() {
    return size;
  }

  /** Adds {@code directory}, which is not a member, as the last that the cursor will reach. */
  void add(CachedDirectory directory) {
    if (cursor == null) {
      cursor = directory;
    }
    link(cursor.previousInRing, directory);
    link(directory, cursor);
    size++;
  }

  /** Does nothing if {@code directory} is not a member. */
  void remove(CachedDirectory directory) {
    if (directory.equals(cursor)) {
      cursor = size == 1 ? null : directory.nextInRing;
    } else if (directory.equals(directory.nextInRing)) {
      return;
    }
    link(directory.previousInRing, directory.nextInRing);
    link(directory, directory);
    size--;
  }

  /** Returns the directory at the cursor and moves past it. Requires that the ring is not empty. */
  CachedDirectory advanceCursor() {
    CachedDirectory current = Objects.requireNonNull(cursor);
    cursor = current.nextInRing;
    return current;
  }

  private static void link(CachedDirectory previous, CachedDirectory next) {
    previous.nextInRing = next;
    next.previousInRing = previous;
  }
}
