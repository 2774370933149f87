package io.spatefs.simulation;

import io.spatefs.simulation.runtime.Scheduler;

/** Which processes can be paused with both of their clocks stopped. */
enum ClockFaults {
  NAMENODES,

  /** Clients and coordinators too. Unless leases are strict, that allows stale answers (L5). */
  ALL_PROCESSES;

  static ClockFaults draw(Scheduler scheduler, boolean strictLease) {
    return strictLease || scheduler.drawBoolean(0.15) ? ALL_PROCESSES : NAMENODES;
  }
}
