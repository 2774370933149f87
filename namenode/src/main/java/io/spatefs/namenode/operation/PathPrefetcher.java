package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.PartitionCache;
import io.spatefs.namenode.cache.Prefetches;
import io.spatefs.namenode.ownership.Instance;
import io.spatefs.namenode.ownership.Ownership;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the rest of a path in parallel with its first missing entry. A directory's partition
 * usually follows from its path, and that partition's owner finds the directory by the path's hash.
 *
 * <p>A wrong guess only wastes a call: the reply names the directory's id, and the copy is shared
 * and invalidated like any other.
 */
final class PathPrefetcher {
  private static final int MAX_NAME_COUNT = 16;

  private final Driver driver;
  private final Instance instance;
  private final Ownership ownership;

  PathPrefetcher(Driver driver, Instance instance, Ownership ownership) {
    this.driver = driver;
    this.instance = instance;
    this.ownership = ownership;
  }

  /**
   * Handles a cache miss of the name {@code index} of {@code path}, in {@code directory}. Returns
   * the waiters of that entry's prefetch, or null if the caller has to fetch it.
   */
  @Nullable WaitList handleMiss(
      Task<?> task, SpatePath path, int index, Attributes directory, CachedDirectory cached) {
    Prefetches.Key key = createKey(path, index);
    WaitList waiters =
        instance.cache.getPartition(directory.getChildPartition()).getPrefetches().find(key);
    // Below an imported directory that is cold here, the owners most likely have nothing cached.
    if (waiters == null
        && directory.getBirthMicros() != 0
        && !cached.isFetching(key.name())
        && task.prefetchedPathHash != path.hashCode()) {
      task.prefetchedPathHash = path.hashCode();
      int endIndex = Math.min(path.getDepth(), index + 1 + MAX_NAME_COUNT);
      for (int laterIndex = index + 1; laterIndex < endIndex; laterIndex++) {
        prefetchEntry(path, laterIndex, task.getPinMillis());
      }
    }
    return waiters;
  }

  private static Prefetches.Key createKey(SpatePath path, int index) {
    return new Prefetches.Key(path.getPrefix(index).hashCode(), new Name(path.getNameBytes(index)));
  }

  private void prefetchEntry(SpatePath path, int index, int pinMillis) {
    int partition =
        Partitioning.hashDirectory(path.getPrefix(index), instance.options.partitionCount());
    if (ownership.getOwned(partition) != null) {
      return;
    }
    PartitionCache cache = instance.cache.getPartition(partition);
    Prefetches.Key key = createKey(path, index);
    WaitList waiters = cache.getPrefetches().begin(key);
    if (waiters == null) {
      return;
    }
    instance.meter.recordPeerFetch();
    driver.call(
        PartitionRequest.newBuilder()
            .setPartition(partition)
            .setDirectoryPathHash(key.pathHash())
            .setName(key.name().encode())
            .setPinMillis(pinMillis)
            .setShareEntryWith(Objects.requireNonNull(instance.getGeneration())),
        reply ->
            cache
                .getPrefetches()
                .end(
                    key,
                    waiters,
                    () -> {
                      if (reply.getStatus() == Status.OK) {
                        cache
                            .openDirectory(reply.getDirectoryId(), 0, false)
                            .fill(key.name(), reply.getAttributes());
                      }
                    }));
  }
}
