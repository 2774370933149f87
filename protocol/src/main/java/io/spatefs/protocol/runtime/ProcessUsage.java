package io.spatefs.protocol.runtime;

import java.lang.management.ManagementFactory;
import java.time.Duration;

/** The id of a process, and the CPU time of it and of its event loop thread. */
public record ProcessUsage(long pid, long processCpuMicros, long eventLoopCpuMicros) {
  /** Must be called on the event loop. */
  public static ProcessUsage measure() {
    ProcessHandle process = ProcessHandle.current();
    return new ProcessUsage(
        process.pid(),
        process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1_000,
        Math.max(0, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()) / 1_000);
  }
}
