package io.spatefs.namenode.warmup;

import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.LoadReport;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.RoutedInstance;
import io.spatefs.protocol.wire.TrainingState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Prepares an instance whenever a routing table newly lists it without partitions: it opens the
 * connections to the store and to and from every peer, and waits for its {@link Training}. A busy
 * fleet's assigner waits for that, so that no request does. The first assigned partition ends the
 * preparation.
 */
public final class JoinPreparation {

  /** Evenly spaced partitions reach every shard of a store with up to this many. */
  private static final int STORE_PROBE_COUNT = 32;

  private static final int MAX_PENDING_CALL_COUNT = 16;

  /** A load above this many operations per report needs the cores, and compiles the code itself. */
  private static final int MAX_OPERATIONS_WHILE_TRAINING = 1_000;

  public static final Duration CALL_TIMEOUT = Duration.ofMillis(300);

  private final Environment environment;
  private final FleetView fleet;
  private final Training training;

  /** The preparation since the instance was last listed, or null while it is unlisted. */
  private @Nullable Attempt attempt;

  private boolean served;
  private long reportedOperationCount;

  public JoinPreparation(Environment environment, FleetView fleet, Training training) {
    this.environment = environment;
    this.fleet = fleet;
    this.training = training;
  }

  /** Adds the progress to {@code report}, and cancels the training if that shows a high load. */
  public LoadReport.Builder addProgress(LoadReport.Builder report) {
    long operationCount = report.getReadCount() + report.getWriteCount();
    if (operationCount - reportedOperationCount > MAX_OPERATIONS_WHILE_TRAINING) {
      training.cancel();
    }
    reportedOperationCount = operationCount;
    return training.addToReport(report).setPreparing(attempt == null || !attempt.finished);
  }

  /**
   * Takeovers wait for every lease holder, so an instance with uncompiled code takes none early.
   */
  public boolean needsLease() {
    return served || (attempt != null && training.getState() == TrainingState.TRAINED);
  }

  public void onRoutingChange() {
    boolean assigned = fleet.hasAssignment();
    training.onRoutingChange(assigned);
    if (!fleet.isListed(fleet.getInstanceId())) {
      if (attempt != null) {
        attempt.finish();
        attempt = null;
      }
      return;
    }
    boolean joined = attempt == null;
    if (attempt == null) {
      attempt = new Attempt();
    }
    if (assigned) {
      served = true;
      attempt.finish();
    } else if (joined) {
      attempt.start();
    }
  }

  private final class Attempt {
    private final List<Consumer<Runnable>> unsentCalls = new ArrayList<>();
    private volatile boolean finished;

    void start() {
      boolean cold = !served && training.getState() != TrainingState.TRAINED;
      // Loads the classes of both queries of a takeover. Its listing then needs one round, not two.
      environment.lease().listHolders(_ -> {});
      environment.lease().revoke(LeaseId.getDefaultInstance(), 0, () -> {});
      addStoreCalls(
          cold
              ? BriefTraining.CALL_COUNT
              : Math.min(STORE_PROBE_COUNT, environment.options().partitionCount()));
      String host = RoutingView.getHost(fleet.getAddress());
      for (RoutedInstance peer : fleet.getRouting().getTable().getInstancesList()) {
        // A connection within the machine opens quickly, and may never be needed.
        if (!RoutingView.getHost(peer.getAddress()).equals(host)) {
          addPeerCall(
              peer.getAddress(), PeerMessage.newBuilder().setJoiningAddress(fleet.getAddress()));
        }
      }
      for (int index = 0; cold && index < BriefTraining.CALL_COUNT; index++) {
        addPeerCall(fleet.getAddress(), PeerMessage.newBuilder().setPing(true));
      }
      // Instances that join together must not all send their handshakes to the same peer first.
      Collections.shuffle(unsentCalls, environment.loop().getRandom());
      Runnable countDown = Waiter.createCountDown(MAX_PENDING_CALL_COUNT + 1, this::finish);
      for (int index = 0; index < MAX_PENDING_CALL_COUNT; index++) {
        sendNextCall(countDown);
      }
      training.addEndListener(() -> environment.loop().execute(countDown));
    }

    private void addStoreCalls(int callCount) {
      for (int index = 0; index < callCount; index++) {
        int partition = index * environment.options().partitionCount() / callCount;
        unsentCalls.add(callback -> environment.store().readState(partition, _ -> callback.run()));
      }
    }

    private void addPeerCall(String address, PeerMessage.Builder message) {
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
        unsentCalls.removeLast().accept(() -> sendNextCall(onEnd));
      }
    }

    void finish() {
      if (!finished) {
        finished = true;
        unsentCalls.clear();
        environment.lease().expediteReport();
      }
    }
  }
}
