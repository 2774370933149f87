package io.spatefs.platform;

import java.util.List;

/**
 * A machine of a {@link FunctionPlatform}.
 *
 * @param address the host:port of its invoker
 * @param zone the same for machines that can fail together; empty in a cluster without zones
 * @param capacity the most instances that it runs at once
 * @param stealPercent the share of its demand for CPU that its hypervisor withholds, below 100
 * @param instanceIds its instances, including suspended and requested ones
 * @param acceptsStart whether it can start another instance now
 */
public record Host(
    String address,
    String zone,
    int coreCount,
    int capacity,
    int stealPercent,
    List<Long> instanceIds,
    boolean acceptsStart) {
  /** Returns the cores that remain after steal. */
  public double estimateReliableCores() {
    return coreCount * (1 - stealPercent / 100.0);
  }
}
