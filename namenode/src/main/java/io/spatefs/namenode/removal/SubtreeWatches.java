package io.spatefs.namenode.removal;

import com.google.common.collect.Maps;
import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.EntryRow;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The watched subtrees whose top entries this instance owns. They end with their partition's epoch.
 */
public final class SubtreeWatches {
  private final EventLoop loop;
  private final PeerClient peers;
  private final Map<Key, WatchedSubtree> subtrees = new LinkedHashMap<>();

  private record Key(OwnedPartition partition, EntryKey entry) {}

  public SubtreeWatches(EventLoop loop, PeerClient peers) {
    this.loop = loop;
    this.peers = peers;
  }

  /** Returns the subtree of {@code entry}, the current value of {@code key} if it has one. */
  public @Nullable WatchedSubtree find(
      OwnedPartition partition, EntryKey key, @Nullable EntryRow entry) {
    WatchedSubtree subtree = subtrees.get(new Key(partition, key));
    if (subtree != null && (entry == null || !subtree.isWatching(entry))) {
      subtree.close();
      return null;
    }
    return subtree;
  }

  public WatchedSubtree open(OwnedPartition partition, EntryRow parent, Name name, EntryRow entry) {
    Key key = new Key(partition, new EntryKey(parent.getId(), name));
    WatchedSubtree subtree = find(partition, key.entry, entry);
    if (subtree == null) {
      subtree =
          new WatchedSubtree(
              loop,
              peers,
              PeerClient.createRequest(parent, name).setUpdateWatch(true).build(),
              () -> subtrees.remove(key));
      subtrees.put(key, subtree);
    }
    return subtree;
  }

  public void closeStopped() {
    List.copyOf(Maps.filterKeys(subtrees, key -> !key.partition.isServing()).values())
        .forEach(WatchedSubtree::close);
  }
}
