package io.spatefs.bench.target;

import java.util.Map;

/** The servers' counters at one instant. Only differences between samples have meaning. */
public record ServerSample(
    int instanceCount, long storeReadCount, Map<String, Long> cpuMicrosByRole) {}
