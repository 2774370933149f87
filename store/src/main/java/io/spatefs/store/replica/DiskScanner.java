package io.spatefs.store.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.DiskScan;
import io.spatefs.store.disk.DataDirectory;
import io.spatefs.store.disk.DiskMonitor;
import io.spatefs.store.disk.StoredFile;
import io.spatefs.store.raft.MessageFile;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the checksums of a node's files at a limited rate, on its own thread. It only reports:
 * damaged replicas still serve their intact blocks, and taking two out would stop their shard.
 */
public final class DiskScanner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskScanner.class);
  private static final int NODE_SHARD = -1;
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

  /** A crash repeats at most this much of a scan, and one file. */
  private static final long SAVE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** What a smaller file counts as, which bounds the number of reads per second. */
  private static final long MIN_FILE_BYTES = 64 << 10;

  /** An attempt also fails if a vote is replaced, or a log truncated, while it is read. */
  private static final int ATTEMPT_COUNT = 3;

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final DataDirectory directory;
  private final ReplicaSet replicas;
  private final Duration interval;
  private final long bytesPerSecond;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread thread =
      Thread.ofPlatform().name("store-disk-scan").daemon().unstarted(this::runLoop);

  /** Has no damages. Only {@link #thread} changes it. */
  private volatile DiskScan progress = DiskScan.getDefaultInstance();

  private final Map<DiskScan.File, Finding> findings = new ConcurrentHashMap<>();
  private DiskScan savedState = DiskScan.getDefaultInstance();
  private long savedNanos = System.nanoTime();

  /** {@code replica} was open when the damage was last seen, and is null before a restart. */
  private record Finding(DiskScan.Damage damage, @Nullable ShardReplica replica) {}

  public DiskScanner(DataDirectory directory, ReplicaSet replicas, Settings settings) {
    this.directory = directory;
    this.replicas = replicas;
    interval = settings.getDuration(Setting.STORE_SCAN_INTERVAL);
    bytesPerSecond = (long) settings.getInt(Setting.STORE_SCAN_MEBIBYTES, 1, 1 << 16) << 20;
    try {
      savedState = MessageFile.readMessage(directory.getScanFile(), DiskScan.parser());
    } catch (IOException _) {
      // A new scan begins, and finds the damages again.
    }
    progress = savedState.toBuilder().clearDamages().build();
    for (DiskScan.Damage damage : savedState.getDamagesList()) {
      findings.put(damage.getFile(), new Finding(damage, null));
    }
  }

  /** The stored replicas must have been opened. */
  public void start() {
    thread.start();
  }

  DiskScan getState() {
    return progress.toBuilder()
        .addAllDamages(findings.values().stream().map(Finding::damage).toList())
        .build();
  }

  /** Returns the damages that were seen since {@code replica} was opened. */
  List<DiskScan.Damage> listDamages(ShardReplica replica) {
    return findings.values().stream()
        .filter(finding -> finding.replica == replica)
        .map(Finding::damage)
        .toList();
  }

  private void runLoop() {
    while (sleepUnlessClosed(IDLE_INTERVAL)) {
      try {
        reviewFindings();
        // After a backward step of the clock, the last scan seems to be in the future.
        long ageMillis = Math.abs(System.currentTimeMillis() - progress.getLastEndMillis());
        if (progress.hasPosition() || ageMillis >= interval.toMillis()) {
          continueScan();
        }
      } catch (RuntimeException e) {
        LOG.error("The scan of the disk failed and will be resumed", e);
      }
      saveState();
    }
  }

  private void continueScan() {
    DiskScan.File start =
        progress.hasPosition() ? progress.getPosition() : createFile(NODE_SHARD, "");
    for (int shard = start.getShard(); shard < directory.getIdentity().getShardCount(); shard++) {
      // Files that appear later wait for the next scan, so a busy shard does not prolong this one.
      NavigableMap<String, StoredFile> files = listFiles(shard, replicas.findReplica(shard));
      for (String name :
          files.tailMap(shard == start.getShard() ? start.getName() : "", false).keySet()) {
        DiskScan.File file = createFile(shard, name);
        long byteCount = verifyFile(file, files.get(name));
        progress =
            progress.toBuilder()
                .setPosition(file)
                .setDamageCount(progress.getDamageCount() + (findings.containsKey(file) ? 1 : 0))
                .build();
        if (System.nanoTime() - savedNanos >= SAVE_INTERVAL_NANOS) {
          saveState();
        }
        if (!sleepUnlessClosed(Duration.ofMillis(1000 * byteCount / bytesPerSecond))) {
          return;
        }
        reviewFindings();
      }
    }
    progress =
        DiskScan.newBuilder()
            .setLastEndMillis(System.currentTimeMillis())
            .setLastDamageCount(progress.getDamageCount())
            .build();
  }

  /**
   * Verifies the files that a peer could not copy. Drops the findings of deleted files, and
   * verifies those of a reopened replica again.
   */
  private void reviewFindings() {
    replicas.forEachReplica(
        (shard, replica) ->
            replica
                .getRaft()
                .drainSuspectFileNames()
                .forEach(name -> verifyFile(createFile(shard, name), null)));
    findings.forEach(
        (file, finding) -> {
          ShardReplica replica = replicas.findReplica(file.getShard());
          if (replica != null
              && (replica != finding.replica || !replica.listFiles().containsKey(file.getName()))) {
            verifyFile(file, null);
          } else if (file.getShard() != NODE_SHARD
              && Files.notExists(directory.getShardDirectory(file.getShard()))) {
            findings.remove(file);
          }
        });
  }

  /**
   * Updates the finding of {@code file}, and returns the bytes that count against the rate. {@code
   * listed} may be outdated, and saves the first listing of the replica's files.
   */
  private long verifyFile(DiskScan.File file, @Nullable StoredFile listed) {
    ShardReplica replica = replicas.findReplica(file.getShard());
    StoredFile current =
        listed != null ? listed : listFiles(file.getShard(), replica).get(file.getName());
    for (int failureCount = 0; current != null; ) {
      try {
        long byteCount = current.check().verifyFile();
        findings.remove(file);
        return Math.max(MIN_FILE_BYTES, byteCount);
      } catch (IOException e) {
        Path failedPath = current.path();
        current = listFiles(file.getShard(), replica).get(file.getName());
        // Otherwise the file has been deleted, or has moved to a later snapshot.
        if (current != null && current.path().equals(failedPath)) {
          if (++failureCount == ATTEMPT_COUNT) {
            recordDamage(file, current, replica, e);
            return MIN_FILE_BYTES;
          }
          Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        }
      }
    }
    findings.remove(file);
    return 0;
  }

  private void recordDamage(
      DiskScan.File file, StoredFile stored, @Nullable ShardReplica replica, IOException cause) {
    DiskScan.Damage damage =
        DiskScan.Damage.newBuilder()
            .setFile(file)
            .setDetail(
                cause instanceof FileSystemException
                    ? cause.toString()
                    : String.valueOf(cause.getMessage()))
            .setRepairable(stored.repairable())
            .build();
    LOG.error("The scan has found a damaged file: {}", damage.getDetail());
    findings.put(file, new Finding(damage, replica));
  }

  /** A failed replica is reported as such, and is not scanned. */
  private NavigableMap<String, StoredFile> listFiles(int shard, @Nullable ShardReplica replica) {
    if (shard == NODE_SHARD) {
      StoredFile identity = directory.getStoredIdentity();
      return new TreeMap<>(Map.of(identity.getName(), identity));
    }
    return replica == null || replica.getFailure() != null ? new TreeMap<>() : replica.listFiles();
  }

  private static DiskScan.File createFile(int shard, String name) {
    return DiskScan.File.newBuilder().setShard(shard).setName(name).build();
  }

  private void saveState() {
    DiskScan state = getState();
    savedNanos = System.nanoTime();
    try {
      if (!state.equals(savedState)) {
        savedState = state;
        MessageFile.writeMessage(directory.getScanFile(), state);
      }
    } catch (IOException e) {
      LOG.warn("Cannot save the progress of the scan: {}", e.toString());
    }
  }

  private boolean sleepUnlessClosed(Duration duration) {
    return !Uninterruptibles.awaitUninterruptibly(closed, duration);
  }

  @Override
  public void close() {
    closed.countDown();
    // A hung read must not delay the clean stop of the replicas.
    Uninterruptibles.joinUninterruptibly(thread, DiskMonitor.STALL_TIMEOUT);
  }
}
