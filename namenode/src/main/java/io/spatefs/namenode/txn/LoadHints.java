package io.spatefs.namenode.txn;

import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryRow;

/**
 * What a {@link Transaction} records and predicts for placement and prefetching. It affects only
 * speed.
 */
public interface LoadHints {
  /** Counts the operation as load on {@code directory}, at {@code depth} names of {@code path}. */
  void recordLoad(EntryRow directory, SpatePath path, int depth);

  /** Counts a new subdirectory that starts a group toward a split of {@code directory}, once. */
  default void recordGroup(EntryRow directory) {}

  /** Returns how many subdirectories the owned {@code directory} has gained while it was cached. */
  int getAddedSubdirectoryCount(EntryRow directory);

  /** Records that this run sets the link flag of a subdirectory of the owned {@code directory}. */
  default void recordFlaggedSubdirectory(EntryRow directory) {}

  /** Returns whether a new subdirectory of the owned {@code directory} will probably get a link. */
  default boolean expectsLinks(EntryRow directory) {
    return false;
  }

  /** Has the owner of the children of {@code directory} cache its {@code path}. Does not wait. */
  default void prefetchPath(EntryRow directory, SpatePath path) {}

  /** Lets other instances prefetch the entries of {@code directory} by its path. */
  void recordPath(EntryRow directory, SpatePath path);
}
