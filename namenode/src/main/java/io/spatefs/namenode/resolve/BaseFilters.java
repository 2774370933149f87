package io.spatefs.namenode.resolve;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.util.HashMap;
import java.util.Map;

/**
 * Loads and caches the filters of split directories. They never change, so they have no sharers.
 */
public final class BaseFilters {
  private static final long MAX_CACHED_BYTES = 32 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final EventLoop loop;
  private final PeerClient peers;
  private final Map<Long, WaitList> fetches = new HashMap<>();
  private final Cache<Long, ByteString> filters =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTES)
          .<Long, ByteString>weigher((_, filter) -> ENTRY_OVERHEAD_BYTES + filter.size())
          .build();

  public BaseFilters(EventLoop loop, PeerClient peers) {
    this.loop = loop;
    this.peers = peers;
  }

  /** Returns {@code directory} with what {@link Fragments#selectPartition} needs. May suspend. */
  EntryRow attachFilter(Reader reader, EntryRow directory) {
    if (!Fragments.isSplit(directory) || !directory.getBaseFilter().isEmpty()) {
      return directory;
    }
    ByteString filter = filters.getIfPresent(directory.getId());
    if (filter == null) {
      throw reader.suspendOn(
          fetches.computeIfAbsent(directory.getId(), _ -> fetchFilter(directory)));
    }
    return directory.toBuilder().setBaseFilter(filter).build();
  }

  private WaitList fetchFilter(EntryRow directory) {
    WaitList waiters = new WaitList();
    Runnable endFetch =
        () -> {
          fetches.remove(directory.getId());
          waiters.wakeAll();
        };
    peers.call(
        PartitionRequest.newBuilder()
            .setPartition(directory.getFilterPartition())
            .setReadRow(RecordKeys.encodeBaseFilterKey(directory.getId())),
        reply -> {
          if (reply.getStatus() == Status.OK) {
            filters.put(directory.getId(), reply.getRow());
            endFetch.run();
          } else {
            loop.schedule(CacheLoader.PEER_RETRY_DELAY, endFetch);
          }
        });
    return waiters;
  }
}
