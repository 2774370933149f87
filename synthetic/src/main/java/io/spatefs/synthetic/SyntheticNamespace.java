package io.spatefs.synthetic;

import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A seeded genomics namespace of any size, computed on demand in constant memory. Thread-safe.
 *
 * <p>Every entry has an index. Directories come first, in breadth-first order from the top
 * directory at index 0, and files follow. Everything is readable by every user.
 */
public final class SyntheticNamespace {
  public static final long MAX_DIRECTORY_COUNT = 1_000_000_000;
  public static final long MAX_FILE_COUNT = 20_000_000_000L;

  private static final Pattern SPECIFICATION =
      Pattern.compile("files=(\\d{1,18})(?:,directories=(\\d{1,18}))?(?:,seed=(\\d{1,18}))?");

  /** By depth: top, lab, project, run, sample, stage, task, shard, attempt. */
  private static final int LEVEL_COUNT = 9;

  /** The first levels have the directory count raised to these powers. */
  private static final double[] UPPER_LEVEL_EXPONENTS = {0, 0.2, 0.45, 0.67};

  /** Each later level has this share of the directories that remain. */
  private static final double[] LOWER_LEVEL_SHARES = {0.04, 0.13, 0.22, 0.7, 1};

  private static final double[] FILE_DENSITIES = {0.1, 1, 4, 100, 4, 12, 3, 7, 6};
  private static final double SUBDIRECTORY_SIGMA = 1.0;
  private static final double FILE_SIGMA = 1.8;
  private static final long FIRST_MICROS = 1_609_459_200_000_000L; // 2021-01-01
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final long TIME_SPAN_MICROS = 5 * 365 * 24 * HOUR_MICROS;
  private static final String[] OWNERS =
      IntStream.range(0, 200).mapToObj(index -> "analyst" + index).toArray(String[]::new);

  /** The entry indexes from {@code start} to {@code end}, which is exclusive. */
  public record IndexRange(long start, long end) {}

  /** Receives a child. Its attributes have neither an id nor a child partition. */
  public interface ChildVisitor {
    void visitChild(long index, String name, EntryRow.Builder attributes);
  }

  private final long seed;
  private final long fileCount;
  private final long directoryCount;
  private final long[] firstDirectories = new long[LEVEL_COUNT + 1];
  private final long[] firstFiles = new long[LEVEL_COUNT + 1];
  private final SkewedAllocation[] subdirectories = new SkewedAllocation[LEVEL_COUNT];
  private final SkewedAllocation[] files = new SkewedAllocation[LEVEL_COUNT];

  /** {@code directoryCount} includes the top directory. */
  public SyntheticNamespace(long seed, long fileCount, long directoryCount) {
    checkRange("files", fileCount, 0, MAX_FILE_COUNT);
    checkRange("directories", directoryCount, 1, MAX_DIRECTORY_COUNT);
    this.seed = seed;
    this.fileCount = fileCount;
    this.directoryCount = directoryCount;
    long[] levelSizes = computeLevelSizes(directoryCount);
    double[] densitySums = new double[LEVEL_COUNT + 1];
    for (int depth = 0; depth < LEVEL_COUNT; depth++) {
      firstDirectories[depth + 1] = firstDirectories[depth] + levelSizes[depth];
      densitySums[depth + 1] = densitySums[depth] + levelSizes[depth] * FILE_DENSITIES[depth];
    }
    firstFiles[0] = directoryCount;
    for (int depth = 0; depth < LEVEL_COUNT; depth++) {
      firstFiles[depth + 1] =
          directoryCount + (long) (fileCount * (densitySums[depth + 1] / densitySums[LEVEL_COUNT]));
      long levelFileCount = firstFiles[depth + 1] - firstFiles[depth];
      long levelSeed = hashIndex(-1L - depth);
      subdirectories[depth] =
          new SkewedAllocation(
              levelSeed, levelSizes[depth], levelSizes[depth + 1], SUBDIRECTORY_SIGMA);
      files[depth] =
          new SkewedAllocation(~levelSeed, levelSizes[depth], levelFileCount, FILE_SIGMA);
    }
  }

  /**
   * Parses {@code files=N[,directories=N][,seed=N]}. The defaults are 3 directories per 20 files,
   * and seed 1.
   */
  public static SyntheticNamespace parse(String specification) {
    Matcher matcher = SPECIFICATION.matcher(specification);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "synthetic namespace is '%s'; expected files=N[,directories=N][,seed=N]"
              .formatted(specification));
    }
    long fileCount = Long.parseLong(matcher.group(1));
    return new SyntheticNamespace(
        matcher.group(3) == null ? 1 : Long.parseLong(matcher.group(3)),
        fileCount,
        matcher.group(2) == null
            ? Math.max(1, fileCount * 3 / 20)
            : Long.parseLong(matcher.group(2)));
  }

  public long getDirectoryCount() {
    return directoryCount;
  }

  public long getEntryCount() {
    return directoryCount + fileCount;
  }

  /** Returns the path below the top directory: {@code /name} repeated, and empty for index 0. */
  public String getPath(long index) {
    if (index == 0) {
      return "";
    }
    long parent = findParent(index);
    return getPath(parent) + "/" + getName(parent, index);
  }

  /** Returns the attributes of an entry, without an id or a child partition. */
  public EntryRow getAttributes(long index) {
    if (Objects.checkIndex(index, getEntryCount()) < directoryCount) {
      return createDirectoryAttributes(index).build();
    }
    long parent = findParent(index);
    return createFileAttributes(hashIndex(parent), index - getFiles(parent).start(), index).build();
  }

  /** Returns the name of the entry {@code index}, which must be a child of {@code parent}. */
  public String getName(long parent, long index) {
    return index < directoryCount
        ? GenomicsNames.formatDirectoryName(
            findLevel(firstDirectories, index),
            index - getSubdirectories(parent).start(),
            hashIndex(index))
        : GenomicsNames.formatFileName(hashIndex(parent), index - getFiles(parent).start());
  }

  public IndexRange getSubdirectories(long directory) {
    int depth = findLevel(firstDirectories, Objects.checkIndex(directory, directoryCount));
    return getRange(
        subdirectories[depth], directory - firstDirectories[depth], firstDirectories[depth + 1]);
  }

  public IndexRange getFiles(long directory) {
    int depth = findLevel(firstDirectories, Objects.checkIndex(directory, directoryCount));
    return getRange(files[depth], directory - firstDirectories[depth], firstFiles[depth]);
  }

  public long getChildCount(long directory) {
    IndexRange directoryRange = getSubdirectories(directory);
    IndexRange fileRange = getFiles(directory);
    return directoryRange.end() - directoryRange.start() + fileRange.end() - fileRange.start();
  }

  /** Visits the children of {@code directory} in index order. */
  public void visitChildren(long directory, ChildVisitor visitor) {
    IndexRange directoryRange = getSubdirectories(directory);
    for (long index = directoryRange.start(); index < directoryRange.end(); index++) {
      visitor.visitChild(index, getName(directory, index), createDirectoryAttributes(index));
    }
    IndexRange fileRange = getFiles(directory);
    long directoryHash = hashIndex(directory);
    for (long index = fileRange.start(); index < fileRange.end(); index++) {
      long siblingIndex = index - fileRange.start();
      visitor.visitChild(
          index,
          GenomicsNames.formatFileName(directoryHash, siblingIndex),
          createFileAttributes(directoryHash, siblingIndex, index));
    }
  }

  /** Returns the form that {@link #parse} accepts. */
  @Override
  public String toString() {
    return "files=" + fileCount + ",directories=" + directoryCount + ",seed=" + seed;
  }

  private long findParent(long index) {
    if (Objects.checkIndex(index, getEntryCount()) < directoryCount) {
      int depth = findLevel(firstDirectories, index);
      return firstDirectories[depth - 1]
          + subdirectories[depth - 1].findParent(index - firstDirectories[depth]);
    }
    int depth = findLevel(firstFiles, index);
    return firstDirectories[depth] + files[depth].findParent(index - firstFiles[depth]);
  }

  private EntryRow.Builder createDirectoryAttributes(long index) {
    return createAttributes(hashIndex(index), 0).setType(EntryType.DIRECTORY).setMode(0755);
  }

  private EntryRow.Builder createFileAttributes(long directoryHash, long siblingIndex, long index) {
    long fileHash = hashIndex(index);
    return createAttributes(directoryHash, (fileHash >>> 24) % HOUR_MICROS)
        .setMode(0644)
        .setSize(GenomicsNames.computeFileSize(directoryHash, siblingIndex, fileHash));
  }

  private static EntryRow.Builder createAttributes(long directoryHash, long delayMicros) {
    long micros = FIRST_MICROS + directoryHash % TIME_SPAN_MICROS + delayMicros;
    return EntryRow.newBuilder()
        .setOwner(OWNERS[(int) ((directoryHash >>> 48) % OWNERS.length)])
        .setGroup("genomics")
        .setMtimeMicros(micros)
        .setCtimeMicros(micros);
  }

  /** Returns 63 pseudorandom bits, by the SplitMix64 finalizer. */
  private long hashIndex(long index) {
    long hash = seed * 0xD1342543DE82EF95L + index * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return (hash ^ (hash >>> 31)) >>> 1;
  }

  private static long[] computeLevelSizes(long directoryCount) {
    long[] sizes = new long[LEVEL_COUNT + 1];
    long remainingCount = directoryCount;
    for (int depth = 0; depth < LEVEL_COUNT; depth++) {
      double size =
          depth < UPPER_LEVEL_EXPONENTS.length
              ? StrictMath.pow((double) directoryCount, UPPER_LEVEL_EXPONENTS[depth])
              : remainingCount * LOWER_LEVEL_SHARES[depth - UPPER_LEVEL_EXPONENTS.length];
      sizes[depth] = Math.min(remainingCount, (long) Math.ceil(size));
      remainingCount -= sizes[depth];
    }
    return sizes;
  }

  private static IndexRange getRange(SkewedAllocation allocation, long parent, long firstIndex) {
    return new IndexRange(
        firstIndex + allocation.getFirstChild(parent),
        firstIndex + allocation.getFirstChild(parent + 1));
  }

  private static int findLevel(long[] firstIndexes, long index) {
    int depth = 0;
    while (index >= firstIndexes[depth + 1]) {
      depth++;
    }
    return depth;
  }

  private static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + " is " + value + "; expected " + min + " to " + max);
    }
  }
}
