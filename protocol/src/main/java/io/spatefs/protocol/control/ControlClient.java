package io.spatefs.protocol.control;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.ExpireRequest;
import io.spatefs.protocol.wire.FleetLimits;
import io.spatefs.protocol.wire.FleetStatus;
import io.spatefs.protocol.wire.InstanceSignal;
import io.spatefs.protocol.wire.SignalRequest;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Blocking operator calls to the assigning coordinator. Thread-safe. */
public final class ControlClient implements AutoCloseable {
  /** Longer than an election on an idle machine. Also applies while no majority is running. */
  public static final Duration SHORT_TIMEOUT = Duration.ofSeconds(5);

  /** Coordinators that pause on a loaded machine may have no assigner for many seconds. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration SLOW_REPLY_DELAY = Duration.ofSeconds(2);

  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final List<String> addresses;
  private final Duration timeout;
  private final NettyRuntime runtime;
  private final RpcClient rpc;
  private int assignerIndex;

  /** Needs {@code coordinator.addresses} and {@code secret.file}. */
  public ControlClient(Settings settings) {
    this(settings, DEFAULT_TIMEOUT);
  }

  /** Like {@link #ControlClient(Settings)}, with a {@code timeout} for each call. */
  public ControlClient(Settings settings, Duration timeout) {
    this.timeout = timeout;
    addresses = settings.getAddresses(Setting.COORDINATOR_ADDRESSES);
    runtime = NettyRuntime.createOperator(settings);
    rpc = new RpcClient(runtime, runtime);
  }

  /** Returns the state of the fleet. Load reports are up to half a second old. */
  public FleetStatus getStatus() throws IOException {
    return callAssigner(CoordinatorMessage.newBuilder().setGetStatus(true)).getStatus();
  }

  /** Returns how far the coordinators' median is ahead of the local clock, if one of them knows. */
  public Optional<Duration> findMedianOffset() {
    CompletableFuture<Optional<Duration>> offset = new CompletableFuture<>();
    AtomicInteger pendingCount = new AtomicInteger(addresses.size());
    RpcClient.Callback callback =
        reply -> {
          long micros =
              reply == null ? 0 : reply.getCoordinator().getHeartbeat().getMinMedianMicros();
          if (micros != 0) {
            offset.complete(
                Optional.of(Duration.of(micros - runtime.getWallClockMicros(), ChronoUnit.MICROS)));
          } else if (pendingCount.decrementAndGet() == 0) {
            offset.complete(Optional.empty());
          }
        };
    Envelope.Builder request = Envelope.newBuilder();
    request.getCoordinatorBuilder().getHeartbeatBuilder().setTableVersion(Long.MAX_VALUE);
    runtime.execute(
        () -> addresses.forEach(address -> rpc.call(address, request, SHORT_TIMEOUT, callback)));
    return offset.join();
  }

  /** Returns false if the instance has exited or its invoker is unreachable. */
  public boolean signalInstance(long instanceId, InstanceSignal signal) throws IOException {
    SignalRequest.Builder request =
        SignalRequest.newBuilder().setInstanceId(instanceId).setSignal(signal);
    return callAssigner(CoordinatorMessage.newBuilder().setSignal(request)).getSucceeded();
  }

  /**
   * Replaces the configured bounds of the fleet size, until all coordinators have restarted at
   * once.
   */
  public void overrideLimits(int minInstances, int maxInstances) throws IOException {
    if (minInstances < 1 || minInstances > maxInstances) {
      throw new IllegalArgumentException(
          "the instance limits are "
              + minInstances
              + " and "
              + maxInstances
              + "; expected 1 <= minimum <= maximum");
    }
    sendLimits(
        FleetLimits.newBuilder().setMinInstances(minInstances).setMaxInstances(maxInstances));
  }

  /** Returns to the configured bounds of the fleet size. */
  public void restoreLimits() throws IOException {
    sendLimits(FleetLimits.newBuilder());
  }

  /** Has the instances replaced as at the end of their lifetime. Does not wait for that. */
  public void expireInstances(Set<Long> instanceIds) throws IOException {
    callAssigner(
        CoordinatorMessage.newBuilder()
            .setExpire(ExpireRequest.newBuilder().addAllInstanceIds(instanceIds)));
  }

  private void sendLimits(FleetLimits.Builder limits) throws IOException {
    callAssigner(CoordinatorMessage.newBuilder().setOverrideLimits(limits));
  }

  private CoordinatorMessage callAssigner(CoordinatorMessage.Builder request) throws IOException {
    Search search = new Search(request.build());
    runtime.execute(() -> search.sendRequest(assignerIndex));
    return search
        .result
        .completeOnTimeout(Optional.empty(), timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join()
        .orElseThrow(
            () ->
                new IOException(
                    search.refusal != null
                        ? search.refusal
                        : "no assigning coordinator answered within "
                            + search.getElapsed().toSeconds()
                            + " s; a majority of "
                            + addresses
                            + " must be running"));
  }

  /**
   * Asks the coordinators in turn. A slow one's call stays open, so its late reply still counts. It
   * is asked again too, because a coordinator that has just started drops requests.
   */
  private final class Search {
    private final CoordinatorMessage request;
    private final CompletableFuture<Optional<CoordinatorMessage>> result =
        new CompletableFuture<>();
    private final long startNanos = System.nanoTime();

    /** The coordinators whose last connection was refused or closed. */
    private final BitSet failedIndexes = new BitSet();

    private volatile @Nullable String refusal;

    Search(CoordinatorMessage request) {
      this.request = request;
    }

    Duration getElapsed() {
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    void sendRequest(int index) {
      if (2 * failedIndexes.cardinality() >= addresses.size()
          && getElapsed().compareTo(SHORT_TIMEOUT) >= 0) {
        result.complete(Optional.empty());
      }
      if (result.isDone()) {
        return;
      }

      AtomicBoolean continued = new AtomicBoolean();
      Runnable nextOnce =
          () -> {
            if (!continued.getAndSet(true)) {
              sendRequest((index + 1) % addresses.size());
            }
          };
      runtime.schedule(SLOW_REPLY_DELAY, nextOnce);
      rpc.call(
          addresses.get(index),
          Envelope.newBuilder().setCoordinator(request),
          timeout,
          reply -> {
            failedIndexes.set(index, reply == null);
            if (failedIndexes.cardinality() == addresses.size()) {
              refusal = rpc.findRefusalByAll(addresses).orElse(null);
              if (refusal != null) {
                result.complete(Optional.empty());
              }
            }
            if (reply == null || reply.getCoordinator().getNotAssigner()) {
              runtime.schedule(RETRY_DELAY, nextOnce);
            } else {
              assignerIndex = index;
              result.complete(Optional.of(reply.getCoordinator()));
            }
          });
    }
  }

  @Override
  public void close() {
    runtime.close();
  }
}
