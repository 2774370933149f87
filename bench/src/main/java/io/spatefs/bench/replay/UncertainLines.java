package io.spatefs.bench.replay;

import io.spatefs.protocol.SpatePath;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the lines whose expectations an unfinished operation voids. That operation may or may not
 * take effect, and its worker's later lines run a timeout late, so all of those are uncertain. So
 * is any later line on a path at, above or below one that they write. Not thread-safe.
 */
final class UncertainLines {
  /** Past this, the whole namespace counts as uncertain. */
  private static final int MAX_PATH_COUNT = 1 << 20;

  // Each value is the least line number that made its key uncertain.
  private final Map<Long, Long> workers = new HashMap<>();
  private final Map<SpatePath, Long> writtenPaths = new HashMap<>();
  private final Map<SpatePath, Long> ancestors = new HashMap<>();

  /** Must be called for each worker's lines in order. */
  void recordLine(TraceLine line, boolean finished) {
    if (!finished) {
      workers.putIfAbsent(line.worker(), line.lineNumber());
    }
    if (line.operation().kind().isWrite() && workers.containsKey(line.worker())) {
      boolean full = writtenPaths.size() + ancestors.size() >= MAX_PATH_COUNT;
      for (SpatePath path : full ? List.of(SpatePath.ROOT) : listPaths(line)) {
        writtenPaths.merge(path, line.lineNumber(), Math::min);
        listPrefixes(path.getParent())
            .forEach(prefix -> ancestors.merge(prefix, line.lineNumber(), Math::min));
      }
    }
  }

  boolean contains(TraceLine line) {
    return isEarlier(workers, line.worker(), line)
        || listPaths(line).stream()
            .anyMatch(
                path ->
                    isEarlier(ancestors, path, line)
                        || listPrefixes(path)
                            .anyMatch(prefix -> isEarlier(writtenPaths, prefix, line)));
  }

  private static <K> boolean isEarlier(Map<K, Long> lineNumbers, K key, TraceLine line) {
    return lineNumbers.getOrDefault(key, Long.MAX_VALUE) < line.lineNumber();
  }

  private static List<SpatePath> listPaths(TraceLine line) {
    SpatePath destination = line.operation().destination();
    SpatePath path = line.operation().path();
    return destination == null ? List.of(path) : List.of(path, destination);
  }

  private static Stream<SpatePath> listPrefixes(SpatePath path) {
    return IntStream.rangeClosed(0, path.getDepth()).mapToObj(path::getPrefix);
  }
}
