package io.spatefs.platform;

import java.util.List;

/**
 * A machine of a {@link FunctionPlatform}.
 *
 * @param address the host:port of its invoker
 * @param instanceIds its instances, including suspended and requested ones
 * @param acceptsStart whether it can start another instance now
 */
public record Host(String address, int coreCount, List<Long> instanceIds, boolean acceptsStart) {}
