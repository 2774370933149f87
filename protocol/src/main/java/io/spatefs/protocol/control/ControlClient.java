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
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Blocking operator calls to the assigning coordinator. Thread-safe. */
public final class ControlClient implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** Longer than the election of a new assigner. */
  private static final Duration TOTAL_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final List<String> addresses;
  private final NettyRuntime runtime;
  private final RpcClient rpc;
  private int assignerIndex;

  /** Needs {@code coordinator.addresses} and {@code secret.file}. */
  public ControlClient(Settings settings) {
    addresses = settings.getAddresses(Setting.COORDINATOR_ADDRESSES);
    runtime = NettyRuntime.createOperator(settings);
    rpc = new RpcClient(runtime, runtime);
  }

  /** Returns the state of the fleet. Load reports are up to half a second old. */
  public FleetStatus getStatus() throws IOException {
    return callAssigner(CoordinatorMessage.newBuilder().setGetStatus(true)).getStatus();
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
    CompletableFuture<Optional<CoordinatorMessage>> result = new CompletableFuture<>();
    runtime.execute(() -> sendRequest(request.build(), assignerIndex, result));
    return result
        .completeOnTimeout(Optional.empty(), TOTAL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join()
        .orElseThrow(
            () ->
                new IOException(
                    "no assigning coordinator answered within "
                        + TOTAL_TIMEOUT.toSeconds()
                        + " s; a majority of "
                        + addresses
                        + " must be running"));
  }

  private void sendRequest(
      CoordinatorMessage request,
      int index,
      CompletableFuture<Optional<CoordinatorMessage>> result) {
    if (result.isDone()) {
      return;
    }
    rpc.call(
        addresses.get(index),
        Envelope.newBuilder().setCoordinator(request),
        CALL_TIMEOUT,
        reply -> {
          if (reply == null || reply.getCoordinator().getNotAssigner()) {
            runtime.schedule(
                RETRY_DELAY, () -> sendRequest(request, (index + 1) % addresses.size(), result));
          } else {
            assignerIndex = index;
            result.complete(Optional.of(reply.getCoordinator()));
          }
        });
  }

  @Override
  public void close() {
    runtime.close();
  }
}
