package io.spatefs.namenode.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.PartitionHandoff;
import io.spatefs.protocol.wire.ReadResult;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stored names have the indexes that are multiples of {@link #STRIDE}. */
class DirectoryFilterTest {
  private static final int SCAN_SIZE = 512;
  private static final int NAME_COUNT = 20_000;
  private static final int STRIDE = 8;
  private static final int LOOKUP_COUNT = 10_000;
  private static final ByteString ATTRIBUTES = ByteString.copyFromUtf8("attributes");

  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private final RandomGenerator random = new SplittableRandom(1);
  private final NavigableSet<Name> storedNames = new TreeSet<>();
  private MetadataCache cache = createCache(1 << 30);
  private long durableSequence;
  private int scanCount;

  @BeforeEach
  void storeNames() {
    IntStream.range(0, NAME_COUNT).forEach(index -> storedNames.add(createName(STRIDE * index)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1, 7_919})
  void answersAbsentNamesInAnyLookupOrder(int step) {
    CachedDirectory directory = openDirectory(1);

    long missCount =
        IntStream.range(0, NAME_COUNT)
            .map(index -> STRIDE * Math.floorMod(step * index, NAME_COUNT) + 1)
            .filter(index -> !lookUpAbsentName(directory, createName(index)))
            .count();

    assertThat(missCount).isLessThan(NAME_COUNT / 50);
    assertThat(cache.getByteCount()).isBetween(2L * NAME_COUNT, 5L * NAME_COUNT);
    assertNoStoredNameIsAbsent(directory);
  }

  @Test
  void staysAccurateWhileTheDirectoryGrowsFourfold() {
    CachedDirectory directory = loadDirectory(1);

    for (int index = 0; index < 3 * NAME_COUNT; index++) {
      Name name = createName(STRIDE * (index % NAME_COUNT) + 2 + index / NAME_COUNT);
      lookUpAbsentName(directory, name);
      writeAndEvict(directory, name, ATTRIBUTES);
    }

    assertThat(countMisses(directory)).isLessThan(LOOKUP_COUNT / 50);
    assertNoStoredNameIsAbsent(directory);
  }

  @Test
  void answersAbsentNamesOfANewDirectoryAfterItsEntriesAreEvicted() {
    int nameCount = 50_000;
    storedNames.clear();
    CachedDirectory directory = cache.getPartition(0).openDirectory(1, 0, true);
    for (int index = 0; index < nameCount; index++) {
      Name name = createName(2 * index);
      directory.write(name, CachedEntry.createDecided(name, ATTRIBUTES, ++durableSequence));
      storedNames.add(name);
    }
    directory.trim(nameCount);
    assertThat(storedNames).allMatch(name -> directory.get(name) == null);

    long missCount =
        IntStream.range(0, nameCount)
            .filter(index -> !lookUpAbsentName(directory, createName(2 * index + 1)))
            .count();

    assertThat(missCount).isLessThan(nameCount / 50);
    assertNoStoredNameIsAbsent(directory);
  }

  @Test
  void forgetsDeletedNames() {
    CachedDirectory directory = loadDirectory(1);
    List<Name> deleted = List.copyOf(storedNames);
    deleted.forEach(name -> writeAndEvict(directory, name, ByteString.EMPTY));

    assertThat(deleted.stream().filter(name -> !lookUpAbsentName(directory, name)).count())
        .isLessThan(NAME_COUNT / 50);
  }

  @Test
  void scanKeepsANameThatBecameDurableAfterItsSnapshot() {
    CachedDirectory directory = openDirectory(1);
    NameScan scan = startScan(directory);
    ReadResult rows = NameScans.readRows(scan, storedNames);
    writeAndEvict(directory, createName(1), ATTRIBUTES);
    scan.applyResult(rows);
    directory.trim(NAME_COUNT);

    assertThat(directory.get(createName(1))).isNull();
    assertThat(directory.get(createName(2))).isSameAs(CachedEntry.ABSENT);
  }

  @Test
  void fencedScanProvesNothing() {
    CachedDirectory directory = openDirectory(1);
    startScan(directory).applyResult(ReadResult.newBuilder().setFenced(true).build());

    assertNoStoredNameIsAbsent(directory);
  }

  @Test
  void limitsConcurrentScans() {
    CachedDirectory directory = openDirectory(1);

    assertThat(
            IntStream.range(0, 100)
                .mapToObj(index -> directory.recordAbsentName(createName(STRIDE * index + 1)))
                .filter(Objects::nonNull))
        .hasSize(4);
  }

  @Test
  void directoryThatExceedsTheBoundStopsScanning() {
    cache = createCache(2 * NAME_COUNT);
    CachedDirectory directory = loadDirectory(1);
    scanCount = 0;

    assertThat(countMisses(directory)).isBetween(LOOKUP_COUNT / 2, LOOKUP_COUNT * 9 / 10);
    assertThat(scanCount).isZero();
    assertThat(cache.getByteCount()).isLessThan(NAME_COUNT * 5 / 4);
  }

  @Test
  void idleFilterYieldsItsMemory() {
    cache = createCache(8 * NAME_COUNT);
    CachedDirectory idle = loadDirectory(1);
    runLoop(Duration.ofSeconds(FilterBudget.IDLE_SECONDS + 1));

    assertThat(countMisses(loadDirectory(2))).isLessThan(LOOKUP_COUNT / 50);
    assertNoStoredNameIsAbsent(idle);
  }

  @Test
  void filterOutlivesEvictionWhileInUse() {
    cache = createCache(20 * NAME_COUNT);
    loadDirectory(1);
    IntStream.range(2, 2_000).forEach(this::openDirectory);
    runLoop(Duration.ofSeconds(1));
    scanCount = 0;

    assertThat(countMisses(openDirectory(1))).isLessThan(LOOKUP_COUNT / 50);
    assertThat(scanCount).isZero();
  }

  @Test
  void handoffCarriesTheFilterBesideAFullSnapshot() {
    CachedDirectory directory = loadDirectory(1);
    writeAndEvict(directory, createName(3), ATTRIBUTES);
    IntStream.range(2, 9_000).forEach(this::openDirectory);
    var handoff = PartitionHandoff.newBuilder();
    cache.getPartition(0).addSnapshot(handoff);
    cache = createCache(1 << 30);
    cache.getPartition(0).restoreSnapshot(handoff.build(), 0);
    scanCount = 0;

    assertThat(countMisses(openDirectory(1))).isLessThan(LOOKUP_COUNT / 50);
    assertThat(scanCount).isZero();
    assertNoStoredNameIsAbsent(openDirectory(1));
  }

  @Test
  void snapshotTakesOnlyTheSegmentsThatFit() {
    assertThat(loadDirectory(1).takeSnapshot(0, NAME_COUNT).getSerializedSize())
        .isBetween(NAME_COUNT / 2, NAME_COUNT);
  }

  private MetadataCache createCache(long maxBytes) {
    MetadataCache created = new MetadataCache(loop, 1, maxBytes, SCAN_SIZE);
    created.resetPartition(0, () -> durableSequence);
    return created;
  }

  private void runLoop(Duration duration) {
    loop.runUntil(() -> false, duration.toNanos());
    cache.updateClock();
  }

  private CachedDirectory openDirectory(long id) {
    return cache.getPartition(0).openDirectory(id, 0, false);
  }

  private CachedDirectory loadDirectory(long id) {
    CachedDirectory directory = openDirectory(id);
    IntStream.range(0, 5).forEach(_ -> countMisses(directory));
    return directory;
  }

  private static NameScan startScan(CachedDirectory directory) {
    return Stream.generate(() -> directory.recordAbsentName(createName(1)))
        .limit(SCAN_SIZE)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  /** Returns whether the cache had the answer. */
  private boolean lookUpAbsentName(CachedDirectory directory, Name name) {
    if (directory.get(name) != null) {
      return true;
    }
    NameScan scan = directory.recordAbsentName(name);
    if (scan != null) {
      scanCount++;
      scan.applyResult(NameScans.readRows(scan, storedNames));
    }
    return false;
  }

  private int countMisses(CachedDirectory directory) {
    return (int)
        random
            .ints(LOOKUP_COUNT, 0, NAME_COUNT)
            .filter(index -> !lookUpAbsentName(directory, createName(STRIDE * index + 1)))
            .count();
  }

  private void writeAndEvict(CachedDirectory directory, Name name, ByteString attributes) {
    directory.write(name, CachedEntry.createDecided(name, attributes, ++durableSequence));
    var _ = attributes.isEmpty() ? storedNames.remove(name) : storedNames.add(name);
    directory.trim(NAME_COUNT);
  }

  private void assertNoStoredNameIsAbsent(CachedDirectory directory) {
    assertThat(storedNames).noneMatch(name -> CachedEntry.ABSENT.equals(directory.get(name)));
  }

  private static Name createName(int index) {
    return Name.decode(ByteString.copyFromUtf8("task" + (1_000_000 + index)));
  }
}
