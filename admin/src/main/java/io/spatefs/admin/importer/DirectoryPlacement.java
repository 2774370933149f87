package io.spatefs.admin.importer;

import com.google.common.base.Suppliers;
import io.spatefs.admin.source.SourceTree;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.SpatePath;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Finds the directories of a source whose children belong to a range of partitions. Every process
 * of an import hashes all directory paths, which is much cheaper than exchanging the rows.
 */
final class DirectoryPlacement {
  /** Enough subtrees to keep all threads busy, although their sizes are uneven. */
  private static final int MIN_SUBTREE_COUNT = 10_000;

  private record Subtree(long directory, SpatePath path) {}

  private final SourceTree source;
  private final SpatePath destination;
  private final int partitionCount;
  private final int firstPartition;
  private final List<LongArrayList> directories;

  DirectoryPlacement(
      SourceTree source,
      SpatePath destination,
      int partitionCount,
      int firstPartition,
      int endPartition) {
    this.source = source;
    this.destination = destination;
    this.partitionCount = partitionCount;
    this.firstPartition = firstPartition;
    directories = Stream.generate(LongArrayList::new).limit(endPartition - firstPartition).toList();
  }

  void hashDirectories(int threadCount) {
    Deque<Subtree> queue = new ArrayDeque<>(List.of(new Subtree(0, destination)));
    while (!queue.isEmpty() && queue.size() < MIN_SUBTREE_COUNT) {
      Subtree parent = queue.remove();
      addDirectory(parent.directory, Partitioning.hashDirectory(parent.path, partitionCount));
      source.visitSubdirectories(
          parent.directory,
          (name, index) -> queue.add(new Subtree(index, parent.path.resolve(name))));
    }
    List<Subtree> subtrees = List.copyOf(queue);
    TaskForker.runRange(
        threadCount,
        0,
        subtrees.size(),
        index ->
            hashSubtree(
                subtrees.get(index).directory, subtrees.get(index).path.encode().toByteArray()));
  }

  /** Returns the indexes of the directories of {@code partition}, in ascending order. */
  long[] listDirectories(int partition) {
    return directories.get(partition - firstPartition).longStream().sorted().toArray();
  }

  /**
   * Returns a function from the name of a subdirectory of {@code directory} to its child partition.
   */
  ToIntFunction<byte[]> createChildHasher(long directory) {
    Supplier<byte[]> path = Suppliers.memoize(() -> encodePath(directory));
    return name -> Partitioning.hashEncodedDirectory(appendName(path.get(), name), partitionCount);
  }

  /** Returns the partition of a linked file's inode, which is that of the file's first name. */
  int getInodePartition(long file) {
    return Partitioning.hashEncodedDirectory(encodePath(file), partitionCount);
  }

  private byte[] encodePath(long directory) {
    return (destination + source.getDirectoryPath(directory)).getBytes(StandardCharsets.UTF_8);
  }

  private void hashSubtree(long directory, byte[] path) {
    addDirectory(directory, Partitioning.hashEncodedDirectory(path, partitionCount));
    source.visitSubdirectories(
        directory,
        (name, index) ->
            hashSubtree(index, appendName(path, name.getBytes(StandardCharsets.UTF_8))));
  }

  private static byte[] appendName(byte[] path, byte[] nameBytes) {
    byte[] childPath = Arrays.copyOf(path, path.length + 1 + nameBytes.length);
    childPath[path.length] = '/';
    System.arraycopy(nameBytes, 0, childPath, path.length + 1, nameBytes.length);
    return childPath;
  }

  private void addDirectory(long directory, int partition) {
    if (partition >= firstPartition && partition - firstPartition < directories.size()) {
      LongArrayList list = directories.get(partition - firstPartition);
      synchronized (list) {
        list.add(directory);
      }
    }
  }
}
