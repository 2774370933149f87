package io.spatefs.namenode.operation;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.cache.Fetch;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.NameScan;
import io.spatefs.namenode.coherence.LockHolder;
import io.spatefs.namenode.ownership.Instance;
import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.namenode.ownership.Ownership;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Holder;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;

/** Fills cache misses, one fetch per key: from the store if owned, and otherwise from the owner. */
final class CacheLoader {
  /** The fetch of a directory's child change time. */
  static final Fetch.Key CHILD_CHANGE_TIME = new Fetch.Key(Name.LISTING, 0);

  private static final Duration WOUND_INTERVAL = Duration.ofMillis(30);
  private static final Duration PEER_RETRY_DELAY = Duration.ofMillis(10);

  /** Most directories are smaller, so one scan answers all their later lookups. */
  private static final int SPECULATIVE_SCAN_LIMIT = 64;

  private final Driver driver;
  private final Instance instance;
  private final Ownership ownership;
  private final PathPrefetcher prefetcher;
  private int pendingReadCount;

  CacheLoader(Driver driver, Instance instance, Ownership ownership) {
    this.driver = driver;
    this.instance = instance;
    this.ownership = ownership;
    this.prefetcher = new PathPrefetcher(driver, instance, ownership);
  }

  /** Suspends {@code task} until the fetch of {@code key} ends, with or without a result. */
  Suspension load(Task<?> task, Attributes directory, CachedDirectory cached, Fetch.Key key) {
    return load(task, directory, cached, key, 0);
  }

  private Suspension load(
      Task<?> task, Attributes directory, CachedDirectory cached, Fetch.Key key, int pathHash) {
    if (!task.missedCache && task instanceof ClientTask) {
      task.missedCache = true;
      instance.meter.recordCacheMiss();
    }
    OwnedPartition owner = ownership.getOwned(directory.getChildPartition());
    if (owner == null) {
      loadFromOwner(task, directory, cached, key, pathHash);
    } else {
      requireStoreCapacity();
      Fetch fetch = cached.joinFetch(widen(key, directory, cached), task.createWaiter());
      if (fetch != null) {
        loadFromStore(owner, cached, fetch, task instanceof MutationTask);
      }
    }
    return new Suspension();
  }

  /** Like {@link #load}, for the name {@code index} of {@code path}. Prefetches the later names. */
  Suspension loadAncestor(
      Task<?> task, Attributes directory, CachedDirectory cached, SpatePath path, int index) {
    // A task with locks must wound whoever delays its fetch, which takes the directory's id.
    WaitList prefetch =
        task.getWaitPriority() == LockHolder.NO_PRIORITY
            ? prefetcher.handleMiss(task, path, index, directory, cached)
            : null;
    return prefetch != null
        ? task.suspendOn(prefetch)
        : load(
            task,
            directory,
            cached,
            new Fetch.Key(new Name(path.getNameBytes(index)), 0),
            path.getPrefix(index).hashCode());
  }

  /**
   * Abandons the partition if it has a later epoch. If reads queue, {@code urgent} ones go first.
   */
  void readStore(
      OwnedPartition owner, Read.Builder read, boolean urgent, Consumer<ReadResult> callback) {
    pendingReadCount++;
    instance.meter.recordStoreRead();
    instance.store.read(
        read.setUrgent(urgent).build(),
        result -> {
          pendingReadCount--;
          if (result.getFenced() && ownership.getOwned(owner.getIndex()) == owner) {
            ownership.abandon(owner.getIndex());
          }
          callback.accept(result);
        });
  }

  /** Throws a retryable error if too many store reads are pending. */
  void requireStoreCapacity() {
    if (pendingReadCount >= instance.options.maxPendingOperations()) {
      throw new OperationException(Status.OVERLOADED, "too many store reads are pending");
    }
  }

  /** An imported directory's first miss is often its only one, and a get is cheaper than a scan. */
  private Fetch.Key widen(Fetch.Key key, Attributes directory, CachedDirectory cached) {
    boolean scan =
        key.limit() == 0
            && !key.equals(CHILD_CHANGE_TIME)
            && directory.getId() != RecordKeys.ROOT_PARENT_ID
            && cached.countMiss() == (directory.getBirthMicros() == 0 ? 1 : 0);
    return scan
        ? new Fetch.Key(Name.MIN, Math.min(SPECULATIVE_SCAN_LIMIT, instance.options.nameScanSize()))
        : key;
  }

  private void loadFromStore(
      OwnedPartition owner, CachedDirectory cached, Fetch fetch, boolean forWrite) {
    Fetch.Key key = fetch.getKey();
    Read.Builder read =
        owner
            .getLog()
            .createRead(
                key.equals(CHILD_CHANGE_TIME)
                    ? RecordKeys.encodeChildChangeKey(cached.getId())
                    : RecordKeys.encodeEntryKey(cached.getId(), key.name().bytes()));
    if (key.limit() > 0) {
      read.setLimit(key.limit())
          .setEndKey(RecordKeys.encodeEntryKey(cached.getId(), Name.MAX.bytes()));
    }
    readStore(
        owner,
        read,
        forWrite,
        result -> cached.endFetch(fetch, () -> applyRows(owner, cached, key, result)));
  }

  private void applyRows(
      OwnedPartition owner, CachedDirectory cached, Fetch.Key key, ReadResult rows) {
    ByteString value = rows.getValuesCount() == 0 ? ByteString.EMPTY : rows.getValues(0);
    if (key.equals(CHILD_CHANGE_TIME)) {
      if (cached.getChildChangeMicros() == CachedDirectory.UNKNOWN_TIME) {
        cached.setChildChangeMicros(value.isEmpty() ? 0 : Longs.fromByteArray(value.toByteArray()));
      }
    } else if (key.limit() == 0) {
      boolean defaultRoot = value.isEmpty() && cached.getId() == RecordKeys.ROOT_PARENT_ID;
      cached.fill(key.name(), defaultRoot ? RecordKeys.DEFAULT_ROOT.toByteString() : value);
      if (value.isEmpty() && !defaultRoot && owner.isServing()) {
        scanNamesIfDue(owner, cached, key.name());
      }
    } else {
      Name last = key.name();
      for (int index = 0; index < rows.getKeysCount(); index++) {
        last = new Name(RecordKeys.decodeName(rows.getKeys(index)));
        cached.fill(last, rows.getValues(index));
      }
      cached.cover(key.name(), rows.getKeysCount() < key.limit() ? Name.MAX : last.getSuccessor());
    }
  }

  /** The scan is urgent: it would otherwise queue behind the misses that it is meant to end. */
  private void scanNamesIfDue(OwnedPartition owner, CachedDirectory cached, Name absentName) {
    NameScan scan = cached.recordAbsentName(absentName);
    if (scan != null) {
      readStore(owner, scan.createRead(owner.getLog()::createRead), true, scan::applyResult);
    }
  }

  private void loadFromOwner(
      Task<?> task, Attributes directory, CachedDirectory cached, Fetch.Key key, int pathHash) {
    Waiter waiter = task.createWaiter();
    Fetch fetch = cached.joinFetch(key, waiter);
    if (fetch != null) {
      Holder self = Objects.requireNonNull(instance.getGeneration());
      PartitionRequest.Builder request =
          PeerClient.createRequest(directory, key.name())
              .setLimit(key.limit())
              .setDirectoryPathHash(pathHash)
              .setPinMillis(task.getPinMillis());
      instance.meter.recordPeerFetch();
      driver.call(
          key.limit() == 0 ? request.setShareEntryWith(self) : request.setSharePageWith(self),
          reply -> onOwnerReply(cached, fetch, reply));
    }
    if (task.getWaitPriority() != LockHolder.NO_PRIORITY) {
      // The fetch may wait for a lock whose holder waits for one of this task's.
      driver.call(
          PeerClient.createRequest(directory, key.name())
              .setPriority(task.getWaitPriority())
              .setWound(true),
          _ -> {});
      // The loser may lock again before the fetch is served, so the task reruns and wounds again.
      instance.loop.schedule(WOUND_INTERVAL, waiter::wake);
    }
  }

  private void onOwnerReply(CachedDirectory cached, Fetch fetch, PartitionReply.Builder reply) {
    Name name = fetch.getKey().name();
    if (reply.getStatus() != Status.OK) {
      instance.loop.schedule(PEER_RETRY_DELAY, () -> cached.endFetch(fetch, () -> {}));
    } else if (fetch.getKey().limit() == 0) {
      cached.endFetch(fetch, () -> cached.fill(name, reply.getAttributes()));
    } else {
      cached.endFetch(
          fetch, () -> cached.fill(reply.getPage(), name, Name.decode(reply.getEndName())));
    }
  }
}
