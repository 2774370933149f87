package io.spatefs.bench.target;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A file system under test. */
public interface Target extends AutoCloseable {
  /** Starts a thread with its own client. It runs until {@link #close}. */
  ClientLoop openLoop();

  default List<ClientLoop> openLoops(int count) {
    return Stream.generate(this::openLoop).limit(count).toList();
  }

  /** Reads the servers' counters, or returns null if they are unavailable. Blocks briefly. */
  @Nullable ServerSample sampleServers();

  /** Returns what a report states about the target, such as the round trip. Blocks briefly. */
  Map<String, Object> measureConditions();

  /** Returns the conditions that the calls of {@link #sampleServers} have observed. */
  default Map<String, Object> getSampledConditions() {
    return Map.of();
  }

  @Override
  void close();
}
