package io.spatefs.simulation.control;

import static io.spatefs.simulation.runtime.Scheduler.MILLISECOND;
import static io.spatefs.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.simulation.runtime.LinkFaults;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedConnection;
import io.spatefs.simulation.runtime.SimulatedProcess;
import io.spatefs.simulation.runtime.SimulatedProcess.StoppedClocks;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Checks L5 itself against the simulator's true time. A history shows a violation only if a write
 * and a read fall into it, which is rare when it lasts a few milliseconds.
 */
class LeaseGatePropertyTest {
  @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
  void consumesOnlyWhatWasSentBeforeARenewalThatAMajorityGranted(@ForAll long seed) {
    new Run(seed).injectFaults();
  }

  private static final class Run {
    private final ControlPlane plane;
    private final Scheduler scheduler;
    private final List<GatedHolder> holders;

    /** The true send time of each renewal, by its connection and its call id. */
    private final Map<List<Object>, Long> renewalNanos = new HashMap<>();

    Run(long seed) {
      plane = new ControlPlane(seed, ControlPlane.createSettings(4));
      scheduler = plane.scheduler;
      holders = plane.holders.stream().map(GatedHolder::new).toList();
      plane.network.setInterceptor(this::recordGrant);
      plane.runForMillis(100);
      plane.network.setFaults(
          new LinkFaults(
              scheduler.drawNanos(MILLISECOND / 10, 10 * MILLISECOND),
              scheduler.drawElement(List.of(0.0, 0.002)),
              scheduler.drawElement(List.of(0.0, 0.1)),
              0));
      holders.forEach(this::startTraffic);
    }

    private boolean recordGrant(SimulatedConnection sender, Envelope envelope) {
      if (envelope.getCoordinator().hasRenewal()) {
        renewalNanos.put(List.of(sender, envelope.getCallId()), scheduler.getNanos());
      }
      for (GatedHolder gated : holders) {
        if (envelope.getCoordinator().hasGrant()
            && gated.holder.process == sender.getPeer().getProcess()) {
          gated.grantedRenewalNanos.merge(
              sender.getProcess().toString(),
              renewalNanos.getOrDefault(List.of(sender.getPeer(), envelope.getReplyTo()), 0L),
              Math::max);
        }
      }
      return false;
    }

    private void startTraffic(GatedHolder gated) {
      gated.messageListener = envelope -> checkMessage(gated, envelope);
      RawSender client = new RawSender(plane, gated);
      client.process.scheduleRepeating(
          Duration.ofNanos(scheduler.drawNanos(5 * MILLISECOND, 4 * SECOND)), client::sendRequest);
      gated.holder.process.scheduleRepeating(
          Duration.ofNanos(scheduler.drawNanos(2 * MILLISECOND, 20 * MILLISECOND)),
          () ->
              gated.sendToPeer(
                  scheduler.drawElement(holders), PeerMessage.newBuilder().setAcknowledgedBy(1)));
    }

    private static void checkMessage(GatedHolder gated, Envelope envelope) {
      assertThat(gated.grantedRenewalNanos.values())
          .as("the renewals of %s that were granted", gated.getAddress())
          .filteredOn(sendNanos -> sendNanos > envelope.getCallId())
          .hasSizeGreaterThanOrEqualTo(2);
    }

    void injectFaults() {
      for (int round = 0; round < 15; round++) {
        long pauseNanos = scheduler.drawNanos(100 * MILLISECOND, 700 * MILLISECOND);
        holders.forEach(gated -> disturbHolder(gated.holder.process, pauseNanos));
        double restartProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.0, 0.3, 1.0));
        for (int index = 0; index < plane.coordinators.length; index++) {
          if (scheduler.drawBoolean(restartProbability)) {
            plane.restartCoordinator(index);
          } else if (scheduler.drawBoolean(0.2)) {
            plane.coordinators[index].freeze(pauseNanos, StoppedClocks.BOTH);
          }
        }
        scheduler.runFor(pauseNanos + scheduler.drawNanos(100 * MILLISECOND, 600 * MILLISECOND));
      }
      assertThat(holders).anyMatch(gated -> gated.consumedCount > 0);
    }

    private void disturbHolder(SimulatedProcess process, long pauseNanos) {
      if (scheduler.drawBoolean(0.7)) {
        scheduler.schedule(
            scheduler.getRandom().nextLong(100 * MILLISECOND),
            () -> process.freeze(pauseNanos, StoppedClocks.BOTH));
      }
      double networkPartitionProbability = scheduler.drawElement(List.of(0.0, 0.4, 1.0));
      for (SimulatedProcess coordinator : plane.coordinators) {
        String name = coordinator.toString();
        if (scheduler.drawBoolean(networkPartitionProbability)) {
          scheduler.schedule(
              scheduler.getRandom().nextLong(100 * MILLISECOND),
              () ->
                  plane.network.partitionLinks(
                      sender -> sender.toString().equals(name),
                      process::equals,
                      pauseNanos + scheduler.drawNanos(50 * MILLISECOND, SECOND),
                      true));
        }
      }
    }
  }
}
