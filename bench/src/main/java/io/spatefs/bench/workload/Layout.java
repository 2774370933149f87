package io.spatefs.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.protocol.SpatePath;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shared namespace of a workload.
 *
 * @param root the directory below which the run writes
 * @param depth the number of names in the path of a shared directory
 * @param zipfExponent the skew of the choice of a shared directory; 0 is uniform
 */
public record Layout(
    SpatePath root, int directoryCount, int filesPerDirectory, int depth, double zipfExponent) {
  public static final int DEFAULT_DIRECTORY_COUNT = 1000;
  public static final int DEFAULT_FILES_PER_DIRECTORY = 20;
  public static final int DEFAULT_DEPTH = 4;
  public static final double DEFAULT_ZIPF_EXPONENT = 0.99;

  private static final int MAX_DIRECTORY_COUNT = 10_000_000;
  private static final int MAX_DEPTH = 900;
  private static final int DIRECTORIES_PER_BATCH = 100;

  public Layout {
    checkArgument(
        directoryCount >= 1 && directoryCount <= MAX_DIRECTORY_COUNT,
        "--directories is %s; expected 1 to %s",
        directoryCount,
        MAX_DIRECTORY_COUNT);
    checkArgument(filesPerDirectory >= 1, "--files is %s; expected at least 1", filesPerDirectory);
    checkArgument(
        depth > root.getDepth() && depth <= MAX_DEPTH,
        "--depth is %s; expected %s to %s",
        depth,
        root.getDepth() + 1,
        MAX_DEPTH);
    checkArgument(zipfExponent >= 0, "--zipf is %s; expected at least 0", zipfExponent);
  }

  /** Returns the default layout below a new root. */
  public static Layout createDefault() {
    return new Layout(
        createRoot(Instant.now()),
        DEFAULT_DIRECTORY_COUNT,
        DEFAULT_FILES_PER_DIRECTORY,
        DEFAULT_DEPTH,
        DEFAULT_ZIPF_EXPONENT);
  }

  public static SpatePath createRoot(Instant start) {
    return SpatePath.parse("/bench-" + start.toEpochMilli());
  }

  /** Returns the paths of the shared directories that serve one {@code purpose}. */
  List<SpatePath> listDirectories(String purpose) {
    int intermediateCount = depth - root.getDepth() - 1;
    return IntStream.range(0, directoryCount)
        .mapToObj(
            index -> {
              String ancestors =
                  intermediateCount == 0
                      ? ""
                      : "project/".repeat(intermediateCount - 1)
                          + "batch-"
                          + index / DIRECTORIES_PER_BATCH
                          + "/";
              return root.resolve(ancestors + purpose + "-" + index);
            })
        .toList();
  }
}
