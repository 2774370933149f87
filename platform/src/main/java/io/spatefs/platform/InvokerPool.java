package io.spatefs.platform;

import com.google.common.collect.Sets;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.config.Zones;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.InstanceProcess;
import io.spatefs.protocol.wire.InstanceSignal;
import io.spatefs.protocol.wire.InvokerMessage;
import io.spatefs.protocol.wire.InvokerState;
import io.spatefs.protocol.wire.SignalRequest;
import io.spatefs.protocol.wire.StartRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The {@link FunctionPlatform} that consists of the invokers in {@code invoker.addresses}. */
public final class InvokerPool implements FunctionPlatform {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** An invoker that has been silent for this many checks gets no request and a new connection. */
  private static final int MAX_SILENT_CHECK_COUNT = 10;

  private static final Duration CALL_TIMEOUT = Duration.ofMillis(1_500);

  /** While invokers are still starting, the first ones must not receive the whole fleet. */
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final Network network;
  private final List<InvokerLink> invokers;
  private final List<LongConsumer> exitListeners = new ArrayList<>();
  private long lastDiscoveryNanos;

  public InvokerPool(EventLoop loop, Network network, Settings settings) {
    this.loop = loop;
    this.network = network;
    Zones zones = Zones.fromSettings(settings);
    invokers =
        settings.getAddresses(Setting.INVOKER_ADDRESSES).stream()
            .map(address -> new InvokerLink(address, zones.requireZone(address)))
            .toList();
  }

  /** Connects to the invokers. Must be called on the event loop. */
  public void start() {
    invokers.forEach(InvokerLink::checkConnection);
    loop.scheduleRepeating(CHECK_INTERVAL, () -> invokers.forEach(InvokerLink::checkConnection));
  }

  @Override
  public int getCapacity() {
    return invokers.stream()
        .filter(invoker -> invoker.available)
        .mapToInt(invoker -> invoker.state.getCapacity())
        .sum();
  }

  /** Includes unavailable invokers, whose instances may still serve. */
  @Override
  public int getCoreCount() {
    return invokers.stream().mapToInt(invoker -> invoker.state.getCoreCount()).sum();
  }

  @Override
  public int getIdleCoreCount() {
    return invokers.stream()
        .filter(invoker -> invoker.available)
        .mapToInt(invoker -> invoker.state.getIdleCoreCount())
        .sum();
  }

  @Override
  public List<String> listUnavailableInvokers() {
    return invokers.stream()
        .filter(invoker -> !invoker.available)
        .map(invoker -> invoker.address)
        .toList();
  }

  @Override
  public boolean startInstance(long instanceId) {
    return listHosts().stream().anyMatch(host -> startInstance(instanceId, host, false));
  }

  @Override
  public boolean startInstance(long instanceId, Host host, boolean train) {
    Optional<InvokerLink> link =
        invokers.stream()
            .filter(invoker -> host.acceptsStart() && invoker.address.equals(host.address()))
            .findAny();
    link.ifPresent(invoker -> invoker.startInstance(instanceId, train));
    return link.isPresent();
  }

  @Override
  public List<Host> listHosts() {
    boolean discovering =
        loop.getMonotonicNanos() - lastDiscoveryNanos < DISCOVERY_TIMEOUT.toNanos()
            && invokers.stream().anyMatch(invoker -> invoker.state.getCapacity() == 0);
    return invokers.stream()
        .filter(invoker -> invoker.available)
        .map(invoker -> invoker.describeHost(discovering))
        .toList();
  }

  /** A namenode has no state to save, and only SIGKILL ends a frozen one. */
  @Override
  public void stopInstance(long instanceId) {
    signalInstance(instanceId, InstanceSignal.KILL, _ -> {});
  }

  @Override
  public void signalInstance(long instanceId, InstanceSignal signal, Consumer<Boolean> callback) {
    SignalRequest.Builder request =
        SignalRequest.newBuilder().setInstanceId(instanceId).setSignal(signal);
    invokers.stream()
        .filter(invoker -> invoker.listedIds.contains(instanceId))
        .findAny()
        .ifPresentOrElse(
            invoker -> invoker.call(InvokerMessage.newBuilder().setSignal(request), callback),
            () -> loop.execute(() -> callback.accept(false)));
  }

  @Override
  public List<InstanceProcess> listInstances() {
    return invokers.stream().flatMap(invoker -> invoker.state.getInstancesList().stream()).toList();
  }

  @Override
  public List<InstanceProcess> listReachableInstances() {
    return invokers.stream()
        .filter(invoker -> invoker.available)
        .flatMap(invoker -> invoker.state.getInstancesList().stream())
        .toList();
  }

  @Override
  public void addExitListener(LongConsumer listener) {
    exitListeners.add(listener);
  }

  private final class InvokerLink implements Network.Handler {
    private final String address;
    private final String zone;
    private final Map<Long, Consumer<Boolean>> calls = new HashMap<>();
    private final Set<Long> listedIds = new HashSet<>();

    /** Requested instances that {@code state} does not list yet. */
    private final Set<Long> requestedIds = new HashSet<>();

    private @Nullable Connection connection;
    private InvokerState state = InvokerState.getDefaultInstance();
    private boolean available;
    private int silentCheckCount;
    private long lastCallId;

    InvokerLink(String address, String zone) {
      this.address = address;
      this.zone = zone;
    }

    Host describeHost(boolean discovering) {
      List<Long> instanceIds = List.copyOf(Sets.union(listedIds, requestedIds));
      return new Host(
          address,
          zone,
          state.getCoreCount(),
          state.getCapacity(),
          state.getStealPercent(),
          instanceIds,
          instanceIds.size() < (discovering ? 1 : state.getCapacity()));
    }

    void checkConnection() {
      if (connection == null) {
        silentCheckCount = 0;
        connection = network.connect(address, this);
        connection.send(
            Envelope.newBuilder()
                .setInvoker(InvokerMessage.newBuilder().setSubscribe(true))
                .build());
      } else if (++silentCheckCount > MAX_SILENT_CHECK_COUNT) {
        connection.close();
      }
    }

    void startInstance(long instanceId, boolean train) {
      requestedIds.add(instanceId);
      call(
          InvokerMessage.newBuilder()
              .setStart(StartRequest.newBuilder().setInstanceId(instanceId).setTrain(train)),
          accepted -> {
            requestedIds.remove(instanceId);
            // The next attempt goes to another invoker, unless this one reports its state again.
            available &= accepted;
          });
    }

    void call(InvokerMessage.Builder request, Consumer<Boolean> callback) {
      long callId = ++lastCallId;
      calls.put(callId, callback);
      loop.schedule(
          connection == null ? Duration.ZERO : CALL_TIMEOUT, () -> completeCall(callId, false));
      if (connection != null) {
        connection.send(Envelope.newBuilder().setCallId(callId).setInvoker(request).build());
      }
    }

    private void completeCall(long callId, boolean succeeded) {
      Consumer<Boolean> callback = calls.remove(callId);
      if (callback != null) {
        callback.accept(succeeded);
      }
    }

    @Override
    public void onMessage(Connection source, Envelope envelope) {
      if (envelope.getInvoker().hasState()) {
        silentCheckCount = 0;
        available = true;
        if (state.getCapacity() == 0) {
          lastDiscoveryNanos = loop.getMonotonicNanos();
        }
        state = envelope.getInvoker().getState();
        listedIds.clear();
        state.getInstancesList().forEach(instance -> listedIds.add(instance.getInstanceId()));
      } else if (envelope.getInvoker().hasExitedInstanceId()) {
        // The replacement is started before the next state arrives, and belongs on this machine.
        listedIds.remove(envelope.getInvoker().getExitedInstanceId());
        exitListeners.forEach(
            listener -> listener.accept(envelope.getInvoker().getExitedInstanceId()));
      } else {
        completeCall(envelope.getReplyTo(), envelope.getInvoker().getSucceeded());
      }
    }

    @Override
    public void onClose(Connection closed) {
      connection = null;
      available = false;
      // Running instances outlive their invoker, but queued starts do not.
      List<InstanceProcess> started =
          state.getInstancesList().stream().filter(process -> process.getPid() != 0).toList();
      state = state.toBuilder().clearInstances().addAllInstances(started).build();
    }
  }
}
