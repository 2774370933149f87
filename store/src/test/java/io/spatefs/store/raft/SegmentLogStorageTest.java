package io.spatefs.store.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.RaftEntry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentLogStorageTest {
  private static final int SEGMENT_BYTES = 300;

  @TempDir private Path directory;

  private SegmentLogStorage openLog() throws IOException {
    return new SegmentLogStorage(directory, SEGMENT_BYTES);
  }

  private static RaftEntry createEntry(long index, long term) {
    return RaftEntry.newBuilder()
        .setType(RaftEntry.Type.DATA)
        .setIndex(index)
        .setTerm(term)
        .setData(ByteString.copyFromUtf8("payload " + index + " of term " + term))
        .build();
  }

  @Test
  void matchesAModelThroughAppendsTruncationsAndRestarts() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    SegmentLogStorage log = openLog();
    NavigableMap<Long, Long> termsByIndex = new TreeMap<>();
    long nextIndex = 1;
    for (long term = 1; term <= 400; term++) {
      long splitIndex = nextIndex - random.nextInt(termsByIndex.size() + 1);
      switch (random.nextInt(20)) {
        case 0, 1 -> {
          log.close();
          log = openLog();
        }
        case 2, 3 -> {
          log.truncatePrefix(splitIndex);
          termsByIndex.headMap(splitIndex).clear();
        }
        case 4, 5 -> {
          log.truncateSuffix(splitIndex - 1);
          termsByIndex.tailMap(splitIndex).clear();
          nextIndex = splitIndex;
        }
        case 6 -> {
          nextIndex = splitIndex + random.nextInt(10);
          log.reset(nextIndex);
          termsByIndex.clear();
        }
        default -> {
          List<RaftEntry> entries = new ArrayList<>();
          for (int count = random.nextInt(1, 5); count > 0; count--) {
            termsByIndex.put(nextIndex, term);
            entries.add(createEntry(nextIndex++, term));
          }
          log.appendEntries(entries);
        }
      }
      assertThat(log.getLastLogIndex()).isEqualTo(nextIndex - 1);
      assertThat(log.getEntry(nextIndex)).isNull();
      for (var expected : termsByIndex.entrySet()) {
        assertThat(log.getEntry(expected.getKey()))
            .isEqualTo(createEntry(expected.getKey(), expected.getValue()));
      }
    }
  }

  @Test
  void restartLoadsEntriesThatSpanOrExceedItsReadBuffer() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<RaftEntry> entries =
        IntStream.rangeClosed(1, 40)
            .mapToObj(
                index ->
                    createEntry(index, 1).toBuilder()
                        .setData(ByteString.copyFrom(new byte[1 << random.nextInt(12, 21)]))
                        .build())
            .toList();
    SegmentLogStorage log = openLog();
    log.appendEntries(entries);
    log.close();

    log = openLog();
    for (RaftEntry expected : entries) {
      assertThat(log.getEntry(expected.getIndex())).isEqualTo(expected);
    }
    log.close();
  }

  @Test
  void restartFindsTheConfigurationEntriesAndTheFirstOfEachTerm() throws IOException {
    RaftEntry configuration =
        RaftEntry.newBuilder()
            .setType(RaftEntry.Type.CONFIGURATION)
            .setIndex(2)
            .setTerm(1)
            .addVoters("127.0.0.1:7000:1")
            .build();
    try (SegmentLogStorage log = openLog()) {
      log.appendEntries(
          List.of(createEntry(1, 1), configuration, createEntry(3, 1), createEntry(4, 2)));
    }
    try (SegmentLogStorage log = openLog()) {
      assertThat(log.getBoundaryEntries())
          .contains(configuration)
          .extracting(RaftEntry::getIndex)
          .containsExactly(1L, 2L, 4L);
    }
  }

  @Test
  void recordsAfterATornWriteNeverReappear() throws IOException {
    try (SegmentLogStorage torn = openLog()) {
      torn.appendEntries(List.of(createEntry(1, 1)));
      torn.appendEntries(List.of(createEntry(2, 1), createEntry(3, 1)));
    }
    corruptSecondEntry();
    SegmentLogStorage log = openLog();
    assertThat(log.getLastLogIndex()).isOne();
    log.appendEntries(List.of(createEntry(2, 2)));
    log.close();

    log = openLog();
    assertThat(log.getLastLogIndex()).isEqualTo(2);
    log.close();
  }

  @Test
  void corruptionBeforeTheLastAppendIsReported() throws IOException {
    writeEntriesAndCorruptTheSecond(3);
    assertThatThrownBy(this::openLog).hasMessageContainingAll("log entry 2", "corrupt", ".log");
  }

  /** After a failed sync the page cache has a record that its file loses at the next reboot. */
  @Test
  void openedLogDoesNotDependOnEarlierWrites(@TempDir Path otherDirectory) throws IOException {
    try (SegmentLogStorage log = openLog()) {
      log.appendEntries(List.of(createEntry(1, 1)));
    }
    Path unsyncedFile =
        Files.createLink(otherDirectory.resolve("link"), MoreFiles.listFiles(directory).getFirst());
    try (SegmentLogStorage log = openLog()) {
      log.appendEntries(List.of(createEntry(2, 1)));
    }
    Files.write(unsyncedFile, new byte[20], StandardOpenOption.WRITE);
    try (SegmentLogStorage log = openLog()) {
      assertThat(log.getEntry(2)).isEqualTo(createEntry(2, 1));
    }
  }

  @Test
  void corruptionBeforeTheLastSegmentIsReported() throws IOException {
    writeEntriesAndCorruptTheSecond(30);
    assertThatThrownBy(this::openLog).hasMessageContainingAll("log entry 2", "corrupt");
  }

  private void writeEntriesAndCorruptTheSecond(int entryCount) throws IOException {
    SegmentLogStorage log = openLog();
    for (int index = 1; index <= entryCount; index++) {
      log.appendEntries(List.of(createEntry(index, 1)));
    }
    log.close();
    corruptSecondEntry();
  }

  private void corruptSecondEntry() throws IOException {
    Path file = Collections.min(MoreFiles.listFiles(directory));
    Files.writeString(
        file,
        Files.readString(file, StandardCharsets.ISO_8859_1).replace("payload 2 ", "payload X "),
        StandardCharsets.ISO_8859_1);
  }
}
