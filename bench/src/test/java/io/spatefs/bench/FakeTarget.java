package io.spatefs.bench;

import io.spatefs.bench.target.ClientLoop;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Result;
import io.spatefs.bench.target.ServerSample;
import io.spatefs.bench.target.Session;
import io.spatefs.bench.target.Target;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.transport.NettyRuntime;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Applies each operation to a {@link FakeNamespace} between two short random delays. */
final class FakeTarget implements Target {
  private final BiFunction<FakeNamespace, Operation, Result> behavior;
  private final FakeNamespace namespace = new FakeNamespace();
  private final Queue<NettyRuntime> runtimes = new ConcurrentLinkedQueue<>();
  final AtomicInteger openSessionCount = new AtomicInteger();
  final AtomicInteger maxSessionCount = new AtomicInteger();

  private Duration pendingStall = Duration.ZERO;
  private long stalledUntilNanos = System.nanoTime();

  FakeTarget() {
    this(FakeNamespace::applyOperation);
  }

  /** If {@code behavior} returns null, the operation is never answered. */
  FakeTarget(BiFunction<FakeNamespace, Operation, Result> behavior) {
    this.behavior = behavior;
  }

  /** Applies no operation for {@code duration} from the arrival of the next one. */
  synchronized void stallNextOperation(Duration duration) {
    pendingStall = duration;
  }

  private synchronized long computeStallNanos() {
    if (pendingStall.isPositive()) {
      stalledUntilNanos = System.nanoTime() + pendingStall.toNanos();
      pendingStall = Duration.ZERO;
    }
    return Math.max(0, stalledUntilNanos - System.nanoTime());
  }

  FakeNamespace getNamespace() {
    return namespace;
  }

  @Override
  public ClientLoop openLoop() {
    NettyRuntime runtime = NettyRuntime.createClient(Settings.DEFAULTS, ClusterSecret.generate());
    runtimes.add(runtime);
    return new ClientLoop(
        runtime,
        new FakeSession(runtime),
        _ -> {
          maxSessionCount.accumulateAndGet(openSessionCount.incrementAndGet(), Math::max);
          return new FakeSession(runtime);
        });
  }

  @Override
  public ServerSample sampleServers() {
    return new ServerSample(3, 0, Map.of("namenode", System.nanoTime() / 1000));
  }

  @Override
  public Map<String, Object> measureConditions() {
    return Map.of();
  }

  @Override
  public void close() {
    runtimes.forEach(NettyRuntime::close);
  }

  private final class FakeSession implements Session {
    private final EventLoop loop;

    FakeSession(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public void execute(Operation operation, Consumer<Result> callback) {
      loop.schedule(
          drawDelay().plusNanos(computeStallNanos()),
          () -> {
            Result result = behavior.apply(namespace, operation);
            if (result != null) {
              loop.schedule(drawDelay(), () -> callback.accept(result));
            }
          });
    }

    @Override
    public void close() {
      openSessionCount.decrementAndGet();
    }

    private Duration drawDelay() {
      return Duration.ofNanos(loop.getRandom().nextInt(100_000));
    }
  }
}
