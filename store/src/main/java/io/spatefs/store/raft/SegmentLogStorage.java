package io.spatefs.store.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.google.common.io.MoreFiles;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Raft log in recycled {@link LogSegment} files: an append is one write and one fdatasync. */
final class SegmentLogStorage implements LogStorage {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLogStorage.class);
  private static final int MAX_SPARE_FILES = 8;
  private static final int CACHED_ENTRY_COUNT = 64;
  private static final int MAX_CACHED_ENTRY_BYTES = 128 << 10;

  /** The type is the first Protobuf field of an encoded entry, and has a one-byte tag. */
  private static final int ENTRY_TYPE_OFFSET = LogEntryV2CodecFactory.HEADER_SIZE + 1;

  private final Path directory;
  private final int segmentBytes;
  private final Consumer<String> failureListener;

  /** By first index. Entries are appended to the last one. */
  private final NavigableMap<Long, LogSegment> segments = new ConcurrentSkipListMap<>();

  private final Deque<Path> spareFiles = new ArrayDeque<>();
  private final List<ConfigurationEntry> loadedConfigurations = new ArrayList<>();

  /** JRaft reads a whole entry whenever it needs a term, which is for nearly every message. */
  private final AtomicReferenceArray<@Nullable LogEntry> recentEntries =
      new AtomicReferenceArray<>(CACHED_ENTRY_COUNT);

  private interface FileOperation {
    void run() throws IOException;
  }

  SegmentLogStorage(Path directory, int segmentBytes, Consumer<String> failureListener)
      throws IOException {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    this.failureListener = failureListener;
    try {
      loadSegments();
    } catch (IOException e) {
      shutdown();
      throw e;
    }
  }

  private void loadSegments() throws IOException {
    DurableFiles.createDirectory(directory);
    for (Path file : new TreeSet<>(MoreFiles.listFiles(directory))) {
      if (!file.toString().endsWith(LogSegment.SUFFIX)) {
        Files.delete(file);
        continue;
      }
      LogSegment segment = LogSegment.load(file, this::loadConfiguration);
      long expectedIndex = segments.isEmpty() ? segment.getFirstIndex() : getLastLogIndex() + 1;
      segments.put(segment.getFirstIndex(), segment);
      if (segment.getFirstIndex() != expectedIndex) {
        throw new IOException(
            "log entry " + expectedIndex + " in " + directory + " is corrupt or missing");
      }
    }
    if (segments.isEmpty()) {
      addSegment(1);
    }
    // Removes a torn write, and syncs what a killed process left in the page cache.
    getLastSegment().truncateAt(Long.MAX_VALUE);
  }

  /** Decoding every entry would double the time that a node needs to open its replicas. */
  private void loadConfiguration(ByteBuffer payload) {
    if (payload.get(ENTRY_TYPE_OFFSET) == EntryType.ENTRY_TYPE_CONFIGURATION_VALUE) {
      LogEntry entry = decodeEntry(payload);
      loadedConfigurations.add(
          new ConfigurationEntry(
              entry.getId(),
              new Configuration(entry.getPeers(), entry.getLearners()),
              entry.getOldPeers() == null
                  ? new Configuration()
                  : new Configuration(entry.getOldPeers(), entry.getOldLearners())));
    }
  }

  private static LogEntry decodeEntry(ByteBuffer payload) {
    byte[] bytes = new byte[payload.remaining()];
    payload.get(0, bytes);
    return V2Decoder.INSTANCE.decode(bytes);
  }

  @Override
  public boolean init(LogStorageOptions options) {
    loadedConfigurations.forEach(options.getConfigurationManager()::add);
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    return segments.firstKey();
  }

  @Override
  public long getLastLogIndex() {
    return getLastSegment().getEndIndex() - 1;
  }

  long getUsedBytes() {
    return segments.values().stream().mapToLong(LogSegment::getUsedBytes).sum();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    LogEntry cached = recentEntries.get(getCacheSlot(index));
    if (cached != null && cached.getId().getIndex() == index) {
      return cached;
    }
    Map.Entry<Long, LogSegment> segment = segments.floorEntry(index);
    try {
      ByteBuffer payload = segment == null ? null : segment.getValue().readRecord(index);
      return payload == null ? null : decodeEntry(payload);
    } catch (IOException e) {
      failureListener.accept("cannot read the Raft log: " + e.getMessage());
      throw new UncheckedIOException(e);
    }
  }

  @Override
  @Deprecated
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    return runOperation(() -> writeEntries(entries)) ? entries.size() : 0;
  }

  private void writeEntries(List<LogEntry> entries) throws IOException {
    long firstIndex = entries.getFirst().getId().getIndex();
    if (firstIndex != getLastLogIndex() + 1) {
      throw new IOException("entry " + firstIndex + " does not follow entry " + getLastLogIndex());
    }
    if (getLastSegment().getUsedBytes() >= segmentBytes) {
      addSegment(firstIndex);
    }
    getLastSegment().appendRecords(entries.stream().map(V2Encoder.INSTANCE::encode).toList());
    entries.forEach(this::cacheEntry);
  }

  /** A large entry stays cached only while it is the last one. */
  private void cacheEntry(LogEntry entry) {
    long index = entry.getId().getIndex();
    recentEntries.set(getCacheSlot(index), entry);
    LogEntry previous = recentEntries.get(getCacheSlot(index - 1));
    if (previous != null && previous.getData().remaining() > MAX_CACHED_ENTRY_BYTES) {
      recentEntries.set(getCacheSlot(index - 1), null);
    }
  }

  private static int getCacheSlot(long index) {
    return Math.floorMod(index, CACHED_ENTRY_COUNT);
  }

  private void clearCache() {
    IntStream.range(0, CACHED_ENTRY_COUNT).forEach(slot -> recentEntries.set(slot, null));
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    if (firstIndexKept > getLastLogIndex() + 1) {
      return reset(firstIndexKept);
    }
    return runOperation(
        () -> {
          while (segments.size() > 1
              && segments.firstEntry().getValue().getEndIndex() <= firstIndexKept) {
            removeSegment(segments.firstEntry().getValue());
          }
        });
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    clearCache();
    return runOperation(
        () -> {
          while (segments.size() > 1 && getLastSegment().getFirstIndex() > lastIndexKept) {
            removeSegment(getLastSegment());
            DurableFiles.syncPath(directory);
          }
          getLastSegment().truncateAt(lastIndexKept + 1);
        });
  }

  @Override
  public boolean reset(long nextLogIndex) {
    clearCache();
    return runOperation(
        () -> {
          for (LogSegment segment : segments.descendingMap().values()) {
            removeSegment(segment);
            DurableFiles.syncPath(directory);
          }
          addSegment(nextLogIndex);
        });
  }

  private LogSegment getLastSegment() {
    return segments.lastEntry().getValue();
  }

  private void addSegment(long firstIndex) throws IOException {
    Path file =
        spareFiles.isEmpty()
            ? Files.createFile(directory.resolve("new.spare"))
            : spareFiles.remove();
    segments.put(firstIndex, LogSegment.create(file, firstIndex));
  }

  private void removeSegment(LogSegment segment) throws IOException {
    segments.remove(segment.getFirstIndex());
    segment.close();
    if (spareFiles.size() < MAX_SPARE_FILES) {
      spareFiles.add(Files.move(segment.getFile(), Path.of(segment.getFile() + ".spare")));
    } else {
      Files.delete(segment.getFile());
    }
  }

  private boolean runOperation(FileOperation operation) {
    try {
      operation.run();
      return true;
    } catch (IOException e) {
      failureListener.accept("cannot write the Raft log in " + directory + ": " + e.getMessage());
      return false;
    }
  }

  @Override
  public void shutdown() {
    for (LogSegment segment : segments.values()) {
      try {
        segment.close();
      } catch (IOException e) {
        LOG.warn("Cannot close {}", segment.getFile(), e);
      }
    }
  }
}
