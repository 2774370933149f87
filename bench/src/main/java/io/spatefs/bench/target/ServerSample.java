package io.spatefs.bench.target;

import io.spatefs.bench.report.FleetActivity;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The servers' counters at one instant. Only differences between samples have meaning. */
public record ServerSample(
    int instanceCount,
    long storeReadCount,
    Map<String, Long> cpuMicrosByRole,
    FleetActivity activity) {
  /** For servers that report nothing about their instances. */
  public ServerSample(int instanceCount, long storeReadCount, Map<String, Long> cpuMicrosByRole) {
    this(instanceCount, storeReadCount, cpuMicrosByRole, FleetActivity.UNKNOWN);
  }

  /** Returns the user and system time of all threads of {@code process}, or 0 if it has exited. */
  public static long readCpuMicros(ProcessHandle process) {
    return process.info().totalCpuDuration().map(TimeUnit.MICROSECONDS::convert).orElse(0L);
  }
}
