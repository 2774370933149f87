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
  private static final int ENTRY_OVERHEAD_BYTES = 1024;

  private final EventLoop loop;
  private final PeerClient peers;
  private final Map<Long, WaitList> fetches = new HashMap<>();
  private final Cache<Long, Attachment> filters =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTES)
          .<Long, Attachment>weigher(
              (_, attachment) ->
                  ENTRY_OVERHEAD_BYTES + attachment.withFilter.getBaseFilter().size())
          .build();

  /** The last row that needed a filter, which is reused because it lists up to 65 partitions. */
  private record Attachment(EntryRow directory, EntryRow withFilter) {
    Attachment(EntryRow directory, ByteString filter) {
      this(directory, directory.toBuilder().setBaseFilter(filter).build());
    }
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
    Attachment attachment = filters.getIfPresent(directory.getId());
    if (attachment == null) {
      throw reader.suspendOn(
          fetches.computeIfAbsent(directory.getId(), _ -> fetchFilter(directory)));
    }
    if (!attachment.directory.equals(directory)) {
      attachment = new Attachment(directory, attachment.withFilter.getBaseFilter());
      filters.put(directory.getId(), attachment);
    }
    return attachment.withFilter;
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
            filters.put(directory.getId(), new Attachment(directory, reply.getRow()));
            endFetch.run();
          } else {
            loop.schedule(CacheLoader.PEER_RETRY_DELAY, endFetch);
          }
        });
    return waiters;
  }
}
