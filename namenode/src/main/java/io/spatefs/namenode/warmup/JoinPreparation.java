package io.spatefs.namenode.warmup;

import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.RoutedInstance;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Prepares an instance that has a lease but no partitions yet: it compiles the operations, and
 * opens the connections to the store and to and from every peer. A busy fleet's assigner waits for
 * that, so that no request does. The first assigned partition ends the preparation.
 */
public final class JoinPreparation {
  /** The JVM compiles a method after about 200 calls. */
  private static final int CALL_COUNT = 400;

  private static final int MAX_PENDING_CALL_COUNT = 8;
  public static final Duration CALL_TIMEOUT = Duration.ofMillis(300);

  private final Environment environment;
  private final FleetView fleet;
  private final Deque<Consumer<Runnable>> unsentCalls = new ArrayDeque<>();
  private boolean started;
  private volatile boolean finished;

  /** A preparation that is not {@code enabled} is finished from the start, and starts no thread. */
  public JoinPreparation(Environment environment, FleetView fleet, boolean enabled) {
    this.environment = environment;
    this.fleet = fleet;
    this.finished = !enabled;
  }

  public boolean isFinished() {
    return finished;
  }

  public void onRoutingChange() {
    if (finished || !fleet.isListed(fleet.getInstanceId())) {
      return;
    }
    if (fleet.hasAssignment()) {
      finish();
    } else if (!started) {
      started = true;
      start();
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it: serving instances go first.
  private void start() {
    // Loads the classes of both queries of a takeover. Its listing then needs one round, not two.
    environment.lease().listHolders(_ -> {});
    environment.lease().revoke(LeaseId.getDefaultInstance(), 0, () -> {});
    String host = RoutingView.getHost(fleet.getAddress());
    for (RoutedInstance peer : fleet.getRouting().getTable().getInstancesList()) {
      // A connection within the machine opens quickly, and may never be needed.
      if (!RoutingView.getHost(peer.getAddress()).equals(host)) {
        addCall(peer.getAddress(), PeerMessage.newBuilder().setJoiningAddress(fleet.getAddress()));
      }
    }
    for (int index = 0; index < CALL_COUNT; index++) {
      int partition =
          environment.loop().getRandom().nextInt(environment.options().partitionCount());
      unsentCalls.add(callback -> environment.store().readState(partition, _ -> callback.run()));
      addCall(fleet.getAddress(), PeerMessage.newBuilder().setPing(true));
    }
    Runnable countDown = Waiter.createCountDown(MAX_PENDING_CALL_COUNT + 1, this::finish);
    for (int index = 0; index < MAX_PENDING_CALL_COUNT; index++) {
      sendNextCall(countDown);
    }
    Thread.ofPlatform()
        .name("spate-warm-up")
        .daemon()
        .priority(Thread.MIN_PRIORITY)
        .start(
            () -> {
              WarmUp.runRounds(round -> round < CALL_COUNT && !finished);
              environment.loop().execute(countDown);
            });
  }

  private void addCall(String address, PeerMessage.Builder message) {
    unsentCalls.add(
        callback ->
            environment
                .rpc()
                .call(
                    address,
                    Envelope.newBuilder().setPeer(message),
                    CALL_TIMEOUT,
                    _ -> callback.run()));
  }

  private void sendNextCall(Runnable onEnd) {
    if (finished || unsentCalls.isEmpty()) {
      onEnd.run();
    } else {
      unsentCalls.remove().accept(() -> sendNextCall(onEnd));
    }
  }

  private void finish() {
    finished = true;
    unsentCalls.clear();
    environment.lease().expediteReport();
  }
}
