package io.spatefs.namenode.resolve;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Fetch;
import io.spatefs.namenode.cache.MetadataCache;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.namenode.partition.OwnedPartitions;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.wire.InodeRead;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads inodes at their owners for readers that have no copy (H4). One read per inode is in flight,
 * and the readers that arrive meanwhile share the next.
 */
public final class InodeSnapshots {
  private final Environment environment;
  private final FleetView fleet;
  private final OwnedPartitions partitions;
  private final MetadataCache cache;
  private final PeerClient peers;

  /** For each inode with a read in flight, the snapshot that is requested after it. */
  private final Map<InodeKey, Snapshot> nextSnapshots = new HashMap<>();

  private record InodeKey(int partition, Name name) {}

  /** The value of an inode at an instant after the runs of all readers that wait for it. */
  static final class Snapshot {
    private final WaitList waiters = new WaitList();
    private @Nullable ByteString value;
  }

  /** A reader's snapshot, and the versions that it had read when it asked for that. */
  record Subscription(Snapshot snapshot, List<CachedEntry> versions) {}

  public InodeSnapshots(
      Environment environment,
      FleetView fleet,
      OwnedPartitions partitions,
      MetadataCache cache,
      PeerClient peers) {
    this.environment = environment;
    this.fleet = fleet;
    this.partitions = partitions;
    this.cache = cache;
    this.peers = peers;
  }

  /** Returns the inode as of an instant at which all that {@code reader} has read was valid. */
  ByteString awaitSnapshot(Reader reader, int partition, Name name) {
    List<CachedEntry> versions = reader.getReadSet().copyVersions();
    Subscription earlier = reader.getReadSet().getSubscription();
    if (earlier != null
        && earlier.snapshot.value != null
        && CachedEntry.areSameVersions(earlier.versions, versions)) {
      return earlier.snapshot.value;
    }
    InodeKey key = new InodeKey(partition, name);
    Snapshot snapshot = nextSnapshots.get(key);
    if (snapshot == null) {
      snapshot = new Snapshot();
      sendRead(key, snapshot);
    }
    reader.getReadSet().setSubscription(new Subscription(snapshot, versions));
    throw reader.suspendOn(snapshot.waiters);
  }

  private void sendRead(InodeKey key, Snapshot snapshot) {
    nextSnapshots.put(key, new Snapshot());
    InodeRead.Builder read = InodeRead.newBuilder();
    Consumer<PartitionReply.Builder> endFetch = requestCopy(key, read);
    environment.meter().recordPeerFetch();
    peers.call(
        PeerClient.createRequest(HardLinks.getInodeDirectory(key.partition), key.name)
            .setReadInode(read),
        reply -> {
          endFetch.accept(reply);
          if (reply.getStatus() == Status.OK) {
            snapshot.value = reply.getAttributes();
            endRead(key, snapshot, !reply.getShared());
          } else {
            environment
                .loop()
                .schedule(CacheLoader.PEER_RETRY_DELAY, () -> endRead(key, snapshot, false));
          }
        });
  }

  /** Asks in {@code read} for a copy if this instance can keep one. Returns what caches it. */
  private Consumer<PartitionReply.Builder> requestCopy(InodeKey key, InodeRead.Builder read) {
    LeaseId self = fleet.getGeneration();
    if (self == null || partitions.getOwned(key.partition) != null) {
      return _ -> {};
    }
    CachedDirectory cached =
        cache.getPartition(key.partition).openDirectory(HardLinks.INODE_DIRECTORY_ID, 0, false);
    Fetch fetch = Objects.requireNonNull(cached.beginOptionalFetch(key.name));
    read.setSharer(self);
    return reply ->
        cached.endFetch(
            fetch,
            () -> {
              if (reply.getShared()) {
                cached.fill(key.name, reply.getAttributes());
              }
            });
  }

  /** Without {@code sendNext}, the later readers run again: they find a copy, or ask anew. */
  private void endRead(InodeKey key, Snapshot snapshot, boolean sendNext) {
    Snapshot next = Objects.requireNonNull(nextSnapshots.remove(key));
    snapshot.waiters.wakeAll();
    if (sendNext && !next.waiters.isEmpty()) {
      sendRead(key, next);
    } else {
      next.waiters.wakeAll();
    }
  }
}
