package io.spatefs.store.replica;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.spatefs.protocol.wire.DiskScan;
import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.ShardView;
import io.spatefs.store.disk.DurableFiles;
import io.spatefs.store.raft.NodeContext;
import io.spatefs.store.raft.SnapshotReplacement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces the damaged rows of one replica at a time from a peer. Runs on the supervisor. */
public final class ReplicaRepairer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepairer.class);

  /** A source of a corrupt copy is avoided for this long, in which it may be repaired itself. */
  private static final Duration SOURCE_RETRY_DELAY = Duration.ofMinutes(10);

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final DiskScanner scanner;
  private final Cache<Source, Boolean> rejectedSources =
      CacheBuilder.newBuilder().expireAfterWrite(SOURCE_RETRY_DELAY).build();
  private @Nullable SnapshotReplacement attempt;
  private CompletableFuture<?> download = CompletableFuture.allOf();

  private record Source(int shard, StoreMember member) {}

  public ReplicaRepairer(NodeContext context, ReplicaSet replicas, DiskScanner scanner) {
    this.context = context;
    this.replicas = replicas;
    this.scanner = scanner;
  }

  /** Takes the next step. {@code shards} must have been polled after the previous one. */
  void advanceRepair(List<ShardView> shards) throws IOException {
    if (!download.isDone()) {
      return;
    }
    SnapshotReplacement ended = attempt;
    attempt = null;
    if (ended != null && ended.getShard() < shards.size()) {
      ShardView view = shards.get(ended.getShard());
      if (ended.isCopyCorrupt() || download.isCompletedExceptionally()) {
        rejectedSources.put(new Source(view.shard(), ended.getSource()), true);
      } else if (streamSources(view).anyMatch(ended.getSource()::equals)) {
        // A reopened replica must hear from both others.
        if (ended.isInstallable()
            && (view.isHealthy() || replicas.isFailedAsCorrupt(view.shard()))) {
          LOG.warn(
              "Shard {}: replacing the damaged rows with those of {}",
              view.shard(),
              ended.getSource().getAddress());
          replicas.replaceSnapshot(ended);
        } else {
          // The same source lets the next download keep the complete files.
          startDownload(view, ended.getSource());
        }
        return;
      }
    }
    for (ShardView view : shards) {
      Optional<StoreMember> source =
          streamSources(view).filter(member -> hasRoomFor(view.getReplica(member))).findFirst();
      if (source.isPresent()) {
        startDownload(view, source.get());
        return;
      }
    }
    DurableFiles.deleteDirectory(context.directory().getRepairDirectory());
  }

  /** Returns the voters to copy from, followers first, or none if this node needs no repair. */
  private Stream<StoreMember> streamSources(ShardView view) {
    List<StoreMember> voters = view.getNewestReplica().getVotersList();
    if (!needsRepair(view.shard()) || !voters.contains(context.getMember())) {
      return Stream.empty();
    }
    return voters.stream()
        .filter(voter -> !voter.equals(context.getMember()))
        .filter(voter -> view.getReplica(voter).getRole() != ReplicaStatus.Role.RECOVERING)
        // Such a voter refuses the download, and is not repaired while this replica is FAILED.
        .filter(voter -> !view.hasDamagedRows(voter))
        .filter(voter -> rejectedSources.getIfPresent(new Source(view.shard(), voter)) == null)
        .sorted(Comparator.comparing(voter -> view.getReplica(voter).getRole()));
  }

  /** A replica with a damaged log or vote could not be opened again. */
  private boolean needsRepair(int shard) {
    ShardReplica replica = replicas.findReplica(shard);
    if (replica == null) {
      return replicas.isFailedAsCorrupt(shard);
    }
    List<DiskScan.Damage> damages = scanner.listDamages(replica);
    return !damages.isEmpty() && damages.stream().allMatch(DiskScan.Damage::getRepairable);
  }

  /** A full disk would stop all replicas of this node. */
  private boolean hasRoomFor(ReplicaStatus source) {
    return context.directory().getFreeBytes() > 2 * (source.getTableBytes() + source.getLogBytes());
  }

  private void startDownload(ShardView view, StoreMember source) {
    int shard = view.shard();
    // The source's snapshot must be later than this replica's.
    view.findLeader()
        .ifPresent(
            leader -> context.snapshotClient().requestLogEntry(leader, context.getLayout(), shard));
    SnapshotReplacement started = new SnapshotReplacement(context, shard, source);
    attempt = started;
    download =
        CompletableFuture.runAsync(
            () -> {
              try {
                started.downloadFiles();
              } catch (IOException e) {
                LOG.error("Shard {}: cannot store a copy of the rows: {}", shard, e.toString());
                throw new UncheckedIOException(e);
              }
            },
            context.blockingExecutor());
  }

  /** The supervisor must have stopped. */
  @Override
  public void close() {
    if (attempt != null) {
      attempt.cancelDownload();
    }
    download.handle((_, _) -> true).join();
  }
}
