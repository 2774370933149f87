package io.spatefs.bench.target;

import io.spatefs.bench.report.LatencyRecorder;
import io.spatefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Loads a cluster through its mounts. Each operation in flight blocks a thread of its own. */
public final class MountTarget implements Target {
  private final Target cluster;
  private final List<Path> mountPoints;
  private final SystemCalls systemCalls = new SystemCalls();
  private final ExecutorService callers =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("bench-caller-", 0).daemon().factory());

  /**
   * Each operation draws one of {@code mountPoints}, so that with several a worker's checks detect
   * stale caches. {@code cluster} provides the loops and the servers' counters.
   */
  public MountTarget(Target cluster, List<Path> mountPoints) throws IOException {
    this.cluster = cluster;
    this.mountPoints = List.copyOf(mountPoints);
  }

  /** Records the latency of each system call in {@code recorder} from now on. */
  public void recordCalls(LatencyRecorder recorder) {
    systemCalls.startRecording(recorder);
  }

  @Override
  public ClientLoop openLoop() {
    EventLoop loop = cluster.openLoop().loop();
    Session session =
        (operation, callback) ->
            callers.execute(
                () -> {
                  int index = ThreadLocalRandom.current().nextInt(mountPoints.size());
                  Result result = systemCalls.execute(mountPoints.get(index), operation);
                  loop.execute(() -> callback.accept(result));
                });
    return new ClientLoop(loop, session, () -> session);
  }

  @Override
  public @Nullable ServerSample sampleServers() {
    return cluster.sampleServers();
  }

  @Override
  public Map<String, Object> measureConditions() {
    Map<String, Object> conditions = new HashMap<>(cluster.measureConditions());
    conditions.remove("superuser");
    conditions.put("user", System.getProperty("user.name"));
    conditions.put("mount_count", mountPoints.size());
    return conditions;
  }

  @Override
  public Map<String, Object> getSampledConditions() {
    return cluster.getSampledConditions();
  }

  @Override
  public void close() {
    callers.shutdown();
    cluster.close();
  }
}
