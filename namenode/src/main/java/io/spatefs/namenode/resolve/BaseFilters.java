package io.spatefs.namenode.resolve;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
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
import org.jspecify.annotations.Nullable;

/**
 * Loads and caches the filters of split directories. They never change, so they have no sharers.
 */
public final class BaseFilters {
  private static final long MAX_CACHED_BYTES = 32 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final EventLoop loop;
  private final PeerClient peers;
  private final Map<Long, FilterFetch> fetches = new HashMap<>();
  private final Cache<Long, ByteString> filters =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTES)
          .<Long, ByteString>weigher((_, filter) -> ENTRY_OVERHEAD_BYTES + filter.size())
          .build();

  /** Makes all transactions share one copy of an evicted filter. */
  private final Map<Long, ByteString> liveFilters =
      new MapMaker().concurrencyLevel(1).weakValues().makeMap();

  /**
   * A transaction keeps its fetches, or the filters that it needs could evict each other for ever.
   */
  static final class FilterFetch {
    private final WaitList waiters = new WaitList();
    @Nullable ByteString filter;
  }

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
      filter = reader.getReadSet().findFetchedFilter(directory.getId());
    }
    if (filter == null) {
      FilterFetch fetch = fetches.computeIfAbsent(directory.getId(), _ -> fetchFilter(directory));
      reader.getReadSet().addFilterFetch(directory.getId(), fetch);
      throw reader.suspendOn(fetch.waiters);
    }
    return directory.toBuilder().setBaseFilter(filter).build();
  }

  private FilterFetch fetchFilter(EntryRow directory) {
    FilterFetch fetch = new FilterFetch();
    Runnable endFetch =
        () -> {
          fetches.remove(directory.getId());
          fetch.waiters.wakeAll();
        };
    peers.call(
        PartitionRequest.newBuilder()
            .setPartition(directory.getFilterPartition())
            .setReadRow(RecordKeys.encodeBaseFilterKey(directory.getId())),
        reply -> {
          if (reply.getStatus() == Status.OK) {
            ByteString filter = liveFilters.computeIfAbsent(directory.getId(), _ -> reply.getRow());
            fetch.filter = filter;
            filters.put(directory.getId(), filter);
            endFetch.run();
          } else {
            loop.schedule(CacheLoader.PEER_RETRY_DELAY, endFetch);
          }
        });
    return fetch;
  }
}
