package io.spatefs.store.replica;

import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.raft.Timing;
import java.util.HashMap;
import java.util.Map;

/** The peers whose heartbeats have recently reached this node. Confined to the listener's loop. */
final class PeerHeartbeats {
  private record Arrival(long tickCount, boolean diskStalled) {}

  private final Map<StoreMember, Arrival> arrivals = new HashMap<>();
  private final int timeoutTicks;
  private long tickCount;

  PeerHeartbeats(Timing timing) {
    timeoutTicks = 2 * timing.getLeaseTicks();
  }

  void handleTick() {
    tickCount++;
    arrivals.values().removeIf(arrival -> tickCount - arrival.tickCount > timeoutTicks);
  }

  void recordHeartbeat(StoreMember sender, RaftMessage.Heartbeat heartbeat) {
    arrivals.put(sender, new Arrival(tickCount, heartbeat.getDiskStalled()));
  }

  /** Returns whether no peer reaches this node's port. Its own connections may still work. */
  boolean isListenerUnreachable() {
    return arrivals.isEmpty() && tickCount > timeoutTicks;
  }

  boolean hasStalledDisk(StoreMember peer) {
    Arrival arrival = arrivals.get(peer);
    return arrival != null && arrival.diskStalled;
  }
}
