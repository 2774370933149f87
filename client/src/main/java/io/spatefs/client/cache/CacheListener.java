package io.spatefs.client.cache;

import java.util.List;
import java.util.concurrent.CompletionStage;

/** Invalidates a second-level cache, such as the kernel's. Its methods must not block. */
public interface CacheListener {
  /**
   * Drops the copies of {@code keys}, whose {@link Export}s were valid within the last 2 s. The
   * writer waits until the result completes normally, or until they have expired and 100 ms have
   * passed.
   */
  CompletionStage<?> invalidate(List<Invalidation> keys);

  /** Reports that the whole cache was dropped, after {@link #invalidate} of all exports. */
  default void invalidateAll() {}
}
