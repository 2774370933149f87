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
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Checks L5 itself against the simulator's true time. A history shows a violation only if a write
 * and a read fall into it, which is rare when it lasts a few milliseconds.
 */
class LeaseGatePropertyTest {
  /** The default lease on a clock that runs 2% fast. */
  private static final long MIN_LEASE_NANOS = 245 * MILLISECOND;

  @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
  void consumesOnlyWhatWasSentBeforeTheLeaseExpired(@ForAll long seed) {
    new Run(seed).injectFaults();
  }

  private static final class Run {
    private final ControlPlane plane;
    private final Scheduler scheduler;
    private final List<GatedHolder> holders;

    Run(long seed) {
      plane = new ControlPlane(seed, ControlPlane.createSettings(4));
      scheduler = plane.scheduler;
      holders = plane.holders.stream().map(GatedHolder::new).toList();
      plane.network.setInterceptor(this::recordRenewal);
      plane.runForMillis(100);
      plane.network.setFaults(
          new LinkFaults(
              scheduler.drawNanos(MILLISECOND / 10, 10 * MILLISECOND),
              scheduler.drawElement(List.of(0.0, 0.002)),
              scheduler.drawElement(List.of(0.0, 0.1)),
              0));
      holders.forEach(this::startTraffic);
    }

    private boolean recordRenewal(SimulatedConnection sender, Envelope envelope) {
      for (GatedHolder gated : holders) {
        if (envelope.getCoordinator().hasRenewal() && gated.holder.process == sender.getProcess()) {
          gated.renewalNanos.putIfAbsent(
              gated.holder.lease.getSendTimeVerifier().getNextSequence() - 1, scheduler.getNanos());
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
      long sequence = gated.holder.lease.getSendTimeVerifier().getConfirmedSequence();
      assertThat(envelope.getCallId())
          .as("the send time of what %s consumes", gated.getAddress())
          .isLessThan(gated.renewalNanos.ceilingEntry(sequence).getValue() + MIN_LEASE_NANOS);
    }

    void injectFaults() {
      for (int round = 0; round < 15; round++) {
        long pauseNanos = scheduler.drawNanos(100 * MILLISECOND, 700 * MILLISECOND);
        holders.forEach(gated -> disturbHolder(gated.holder.process, pauseNanos));
        double restartProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.0, 0.3, 1.0));
        for (int index = 0; index < plane.coordinators.length; index++) {
          if (scheduler.drawBoolean(restartProbability)) {
            plane.restartCoordinator(index);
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
