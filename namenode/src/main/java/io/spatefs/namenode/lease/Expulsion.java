package io.spatefs.namenode.lease;

import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.DropPosition;
import io.spatefs.protocol.wire.ExpelReply;
import io.spatefs.protocol.wire.ExpelRequest;
import io.spatefs.protocol.wire.Holder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Makes one generation drop a set of partitions. Each coordinator attaches the drop to all its
 * later grants. So it is complete when the target acknowledges the drop, or when the earlier grants
 * of a majority have expired.
 */
final class Expulsion extends QuorumQuery {
  private final EventLoop loop;
  private final Holder target;
  private final Set<Integer> partitions = new TreeSet<>();
  private final List<Runnable> callbacks = new ArrayList<>();

  /** Per coordinator, where it queued the drop and when its grants without the drop expire. */
  private final DropPosition[] positions;

  private final long[] expiryNanos;

  Expulsion(EventLoop loop, List<CoordinatorLink> links, Holder target) {
    super(links);
    this.loop = loop;
    this.target = target;
    positions = new DropPosition[links.size()];
    Arrays.fill(positions, DropPosition.getDefaultInstance());
    expiryNanos = new long[links.size()];
  }

  /** Must be called before the first round. */
  void addPartition(int partition, Runnable callback) {
    partitions.add(partition);
    callbacks.add(callback);
  }

  @Override
  Round createRound() {
    return new ExpelRound();
  }

  private void runCallbacks() {
    complete(() -> callbacks.forEach(Runnable::run));
  }

  private final class ExpelRound implements Round {
    private final DropPosition[] sentPositions = positions.clone();
    private final List<Long> stableExpiryNanos = new ArrayList<>();

    @Override
    public CoordinatorMessage.Builder createRequest(int index) {
      return CoordinatorMessage.newBuilder()
          .setExpelRequest(
              ExpelRequest.newBuilder()
                  .setTarget(target)
                  .addAllPartitions(partitions)
                  .setPosition(sentPositions[index]));
    }

    @Override
    public void handleReply(int index, CoordinatorMessage message) {
      ExpelReply reply = message.getExpelReply();
      if (reply.getCompleted()) {
        runCallbacks();
        return;
      }
      long nowNanos = loop.getMonotonicNanos();
      if (!reply.getPosition().equals(positions[index])) {
        positions[index] = reply.getPosition();
        expiryNanos[index] = nowNanos + reply.getRemainingMicros() * 1_000L;
      }
      if (reply.getPosition().equals(sentPositions[index])) {
        stableExpiryNanos.add(expiryNanos[index]);
        if (stableExpiryNanos.size() >= majority) {
          stableExpiryNanos.sort(Comparator.comparingLong(expiry -> expiry - nowNanos));
          long delayNanos = Math.max(0, stableExpiryNanos.get(majority - 1) - nowNanos);
          loop.schedule(Duration.ofNanos(delayNanos), Expulsion.this::runCallbacks);
        }
      }
    }
  }
}
