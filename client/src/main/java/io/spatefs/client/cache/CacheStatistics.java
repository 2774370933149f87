package io.spatefs.client.cache;

/**
 * Totals since a cache was opened, and its estimated heap.
 *
 * @param requestCount the reads and mutations that it has sent, prefetches included
 * @param renewalCount lease renewals, acknowledgements included
 */
public record CacheStatistics(
    long hitCount, long requestCount, long renewalCount, long invalidationCount, long byteCount) {}
