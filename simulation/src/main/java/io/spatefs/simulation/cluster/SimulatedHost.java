package io.spatefs.simulation.cluster;

import io.spatefs.platform.Host;
import io.spatefs.simulation.runtime.Scheduler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** A machine of the {@link SimulatedPlatform}, as the coordinators see it through its invoker. */
final class SimulatedHost {
  static final int CAPACITY = 2_000;

  /** As in the production platform. */
  private static final long UNAVAILABLE_AFTER_NANOS = 5 * Scheduler.SECOND;

  private final String name;
  private final String zone;
  private final Set<Long> instanceIds = new LinkedHashSet<>();
  private OptionalLong powerLossNanos = OptionalLong.empty();

  SimulatedHost(String name, String zone) {
    this.name = name;
    this.zone = zone;
  }

  String getName() {
    return name;
  }

  String getAddress() {
    return name + ":0";
  }

  /** Returns the modifiable set of its instances. */
  Set<Long> getInstanceIds() {
    return instanceIds;
  }

  boolean hasPower() {
    return powerLossNanos.isEmpty();
  }

  void cutPower(long nowNanos) {
    powerLossNanos = OptionalLong.of(nowNanos);
  }

  void restorePower() {
    powerLossNanos = OptionalLong.empty();
  }

  /** A machine without power keeps its last state until its silence has been noticed. */
  boolean isAvailable(long nowNanos) {
    return hasPower() || nowNanos - powerLossNanos.getAsLong() < UNAVAILABLE_AFTER_NANOS;
  }

  Host describeHost() {
    return new Host(getAddress(), zone, CAPACITY, CAPACITY, 0, List.copyOf(instanceIds), true);
  }
}
