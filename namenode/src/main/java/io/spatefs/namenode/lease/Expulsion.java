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
final class Expulsion implements QuorumQuery {
  private final EventLoop loop;
  private final List<CoordinatorLink> links;
  private final Holder target;
  private final Set<Integer> partitions = new TreeSet<>();
  private final List<Runnable> callbacks = new ArrayList<>();

  /** Per coordinator, where it queued the drop and when its grants without the drop expire. */
  private final DropPosition[] positions;

  private final long[] expiryNanos;
  private int roundCount;
  private boolean completed;

  Expulsion(EventLoop loop, List<CoordinatorLink> links, Holder target) {
    this.loop = loop;
    this.links = links;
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
  public void sendRound() {
    Round round = new Round(++roundCount);
    for (int index = 0; index < links.size(); index++) {
      if (links.get(index).isResponsive()) {
        round.sendRequest(index);
      }
    }
  }

  @Override
  public boolean isCompleted() {
    return completed;
  }

  private void complete() {
    if (!completed) {
      completed = true;
      callbacks.forEach(Runnable::run);
    }
  }

  private final class Round {
    private final int number;
    private final List<Long> stableExpiryNanos = new ArrayList<>();
    private int replyCount;

    Round(int number) {
      this.number = number;
    }

    void sendRequest(int index) {
      ExpelRequest request =
          ExpelRequest.newBuilder()
              .setTarget(target)
              .addAllPartitions(partitions)
              .setPosition(positions[index])
              .build();
      links
          .get(index)
          .call(
              CoordinatorMessage.newBuilder().setExpelRequest(request),
              reply -> handleReply(index, request, reply.getExpelReply()));
    }

    private void handleReply(int index, ExpelRequest request, ExpelReply reply) {
      if (completed || reply.getCompleted()) {
        complete();
        return;
      }
      long nowNanos = loop.getMonotonicNanos();
      if (!reply.getPosition().equals(positions[index])) {
        positions[index] = reply.getPosition();
        expiryNanos[index] = nowNanos + reply.getRemainingMicros() * 1_000L;
      }
      int majority = links.size() / 2 + 1;
      if (reply.getPosition().equals(request.getPosition())) {
        stableExpiryNanos.add(expiryNanos[index]);
        if (stableExpiryNanos.size() >= majority) {
          stableExpiryNanos.sort(Comparator.comparingLong(expiry -> expiry - nowNanos));
          long delayNanos = Math.max(0, stableExpiryNanos.get(majority - 1) - nowNanos);
          loop.schedule(Duration.ofNanos(delayNanos), Expulsion.this::complete);
        }
      }
      if (++replyCount == majority && number == 1) {
        sendRound();
      }
    }
  }
}
