package io.spatefs.store.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentLogStorageTest {
  private static final int SEGMENT_BYTES = 300;

  @TempDir private Path directory;

  private SegmentLogStorage openLog() throws IOException {
    return new SegmentLogStorage(directory, SEGMENT_BYTES, Assertions::fail);
  }

  private static LogEntry createEntry(long index, long term) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, term));
    entry.setData(
        ByteBuffer.wrap(
            ("payload " + index + " of term " + term).getBytes(StandardCharsets.UTF_8)));
    return entry;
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
          log.shutdown();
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
          List<LogEntry> entries = new ArrayList<>();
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
    List<LogEntry> entries =
        IntStream.rangeClosed(1, 40).mapToObj(index -> createEntry(index, 1)).toList();
    entries.forEach(entry -> entry.setData(ByteBuffer.allocate(1 << random.nextInt(12, 21))));
    SegmentLogStorage log = openLog();
    log.appendEntries(entries);
    log.shutdown();

    log = openLog();
    assertThat(IntStream.rangeClosed(1, 40).mapToObj(log::getEntry)).isEqualTo(entries);
    log.shutdown();
  }

  @Test
  void restartFindsTheConfigurationEntries() throws IOException {
    LogEntry configuration = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    configuration.setId(new LogId(2, 1));
    configuration.setPeers(List.of(new PeerId("127.0.0.1", 7000)));
    SegmentLogStorage log = openLog();
    log.appendEntries(List.of(createEntry(1, 1), configuration, createEntry(3, 1)));
    log.shutdown();

    LogStorageOptions options = new LogStorageOptions();
    options.setConfigurationManager(new ConfigurationManager());
    log = openLog();
    log.init(options);
    log.shutdown();
    ConfigurationEntry loaded = options.getConfigurationManager().getLastConfiguration();
    assertThat(loaded.getId()).isEqualTo(configuration.getId());
    assertThat(loaded.getConf().getPeers()).isEqualTo(configuration.getPeers());
  }

  @Test
  void recordsAfterATornWriteNeverReappear() throws IOException {
    writeEntriesAndCorruptTheSecond(3);
    SegmentLogStorage log = openLog();
    assertThat(log.getLastLogIndex()).isOne();
    log.appendEntry(createEntry(2, 2));
    log.shutdown();

    log = openLog();
    assertThat(log.getLastLogIndex()).isEqualTo(2);
    log.shutdown();
  }

  @Test
  void corruptionBeforeTheLastSegmentIsReported() throws IOException {
    writeEntriesAndCorruptTheSecond(30);
    assertThatThrownBy(this::openLog).hasMessageContainingAll("log entry 2", "corrupt");
  }

  private void writeEntriesAndCorruptTheSecond(int entryCount) throws IOException {
    SegmentLogStorage log = openLog();
    IntStream.rangeClosed(1, entryCount).forEach(index -> log.appendEntry(createEntry(index, 1)));
    log.shutdown();
    Path file = Collections.min(MoreFiles.listFiles(directory));
    Files.writeString(
        file,
        Files.readString(file, StandardCharsets.ISO_8859_1).replace("payload 2 ", "payload X "),
        StandardCharsets.ISO_8859_1);
  }
}
