package io.spatefs.platform.invoker;

import com.sun.management.OperatingSystemMXBean;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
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
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The function platform's agent on one machine. It starts and signals namenodes, and runs nothing
 * else. Closing it leaves its instances running.
 */
public final class Invoker implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Invoker.class);
  private static final Duration EXIT_CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(2);

  private static final int MAX_STALLED_HEARTBEAT_COUNT = 2;

  /** The resident memory of a lightly loaded instance, for the default capacity. */
  private static final long INSTANCE_BYTES = 200L << 20;

  private static final Duration START_INTERVAL = Duration.ofMillis(10);

  private final EventLoop loop;
  private final Network network;
  private final String address;
  private final InstanceProcesses processes;
  private final int capacity;
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final StartLimiter startLimiter =
      new StartLimiter(
          coreCount,
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getCpuLoad,
          System.nanoTime());
  private final CpuMeter cpuMeter = new CpuMeter(CpuMeter.PROC_STAT, coreCount);
  private final ExecutorService processExecutor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("spate-processes").daemon().factory());
  private final Set<Connection> subscribers = new LinkedHashSet<>();

  /** The first one is being started, or waits for earlier starts to complete. */
  private final LinkedHashMap<Long, StartRequest> queuedStarts = new LinkedHashMap<>();

  private List<InstanceProcess> running;
  private InvokerState publishedState = InvokerState.getDefaultInstance();
  private boolean starting;

  /** The heartbeats since a process task last completed. */
  private int stalledHeartbeatCount;

  /** Adopts the instances that {@code directory} records. Blocks. */
  public Invoker(
      EventLoop loop,
      Network network,
      Settings settings,
      String address,
      Path directory,
      InstanceCommand command)
      throws IOException {
    this.loop = loop;
    this.network = network;
    this.address = address;
    PortRange ports = new PortRange(settings, address);
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    capacity =
        settings.isSet(Setting.INVOKER_CAPACITY)
            ? settings.getInt(Setting.INVOKER_CAPACITY, 1, ports.getSize())
            : Math.clamp(memoryBytes / INSTANCE_BYTES, 1, ports.getSize());
    processes = new InstanceProcesses(directory, ports, command);
    processes.adoptRecordedProcesses();
    cpuMeter.takeSample();
    running = processes.listProcesses();
  }

  /** Must be called on the event loop. */
  public void start() {
    network.listen(address, new RequestHandler());
    publishChanges();
    loop.scheduleRepeating(HEARTBEAT_INTERVAL, this::sendHeartbeats);
    checkExits();
  }

  private void sendHeartbeats() {
    stalledHeartbeatCount++;
    subscribers.forEach(this::sendState);
  }

  private void checkExits() {
    runProcessTask(
        () -> {
          processes.removeExitedProcesses();
          cpuMeter.takeSample();
          return true;
        },
        _ -> loop.schedule(EXIT_CHECK_INTERVAL, this::checkExits));
  }

  private boolean enqueueStart(StartRequest request) {
    long instanceId = request.getInstanceId();
    if (queuedStarts.containsKey(instanceId)
        || running.stream().anyMatch(process -> process.getInstanceId() == instanceId)) {
      return true;
    }
    if (running.size() + queuedStarts.size() >= capacity) {
      return false;
    }
    queuedStarts.put(instanceId, request);
    if (!starting) {
      startNextInstance();
    }
    return true;
  }

  private void startNextInstance() {
    starting = !queuedStarts.isEmpty();
    if (starting) {
      StartRequest request = queuedStarts.firstEntry().getValue();
      long instanceId = request.getInstanceId();
      int runningCount = running.size();
      runProcessTask(
          () -> {
            boolean postponed =
                !startLimiter.tryStart(
                    runningCount, processes.countStartingProcesses(), System.nanoTime());
            if (!postponed) {
              processes.startProcess(request, () -> loop.execute(() -> publishExit(instanceId)));
            }
            return postponed;
          },
          postponed -> {
            if (!postponed) {
              queuedStarts.remove(instanceId);
            }
            loop.schedule(START_INTERVAL, this::startNextInstance);
          });
    }
  }

  /** A kill also cancels a queued start. If that has just begun, the signal follows it. */
  private void signalInstance(SignalRequest request, Consumer<Boolean> callback) {
    if (request.getSignal() == InstanceSignal.KILL
        && queuedStarts.remove(request.getInstanceId()) != null) {
      // One state covers a batch of requests.
      loop.execute(this::publishChanges);
    }
    runProcessTask(
        () -> processes.signalProcess(request.getInstanceId(), request.getSignal()), callback);
  }

  /** Runs {@code task} off the event loop. {@code callback} receives false if it failed. */
  private void runProcessTask(Callable<Boolean> task, Consumer<Boolean> callback) {
    try {
      processExecutor.execute(
          () -> {
            boolean succeeded = callAndLog(task);
            List<InstanceProcess> listed = processes.listProcesses();
            loop.execute(
                () -> {
                  running = listed;
                  stalledHeartbeatCount = 0;
                  callback.accept(succeeded);
                  publishChanges();
                });
          });
    } catch (RejectedExecutionException e) {
      LOGGER.debug("The invoker is closed", e);
    }
  }

  private static boolean callAndLog(Callable<Boolean> task) {
    try {
      return task.call();
    } catch (Exception | Error e) {
      // Without a result the queue of starts would stop, as at a limit on threads.
      LOGGER.error("A process operation failed", e);
      return false;
    }
  }

  private void publishChanges() {
    InvokerState.Builder builder =
        InvokerState.newBuilder()
            .setCapacity(capacity)
            .setCoreCount(coreCount)
            .setIdleCoreCount(cpuMeter.getIdleCoreCount())
            .setStealPercent(cpuMeter.getStealPercent())
            .addAllInstances(running);
    queuedStarts
        .keySet()
        .forEach(
            instanceId ->
                builder.addInstances(InstanceProcess.newBuilder().setInstanceId(instanceId)));
    InvokerState state = builder.build();
    if (!state.equals(publishedState)) {
      publishedState = state;
      subscribers.forEach(this::sendState);
    }
  }

  /** Only for children: the lookup of an adopted process can fail while that is running. */
  private void publishExit(long instanceId) {
    Envelope report =
        Envelope.newBuilder()
            .setInvoker(InvokerMessage.newBuilder().setExitedInstanceId(instanceId))
            .build();
    subscribers.forEach(subscriber -> subscriber.send(report));
  }

  /** An invoker that can start nothing, as on a hung disk, is silent and so becomes unavailable. */
  private void sendState(Connection subscriber) {
    if (stalledHeartbeatCount > MAX_STALLED_HEARTBEAT_COUNT) {
      return;
    }
    subscriber.send(
        Envelope.newBuilder()
            .setInvoker(InvokerMessage.newBuilder().setState(publishedState))
            .build());
  }

  /** Waits until a process that is being started has been recorded. */
  @Override
  public void close() {
    processExecutor.close();
    processes.close();
  }

  private final class RequestHandler implements Network.Handler {
    @Override
    public void onMessage(Connection connection, Envelope envelope) {
      InvokerMessage message = envelope.getInvoker();
      Consumer<Boolean> respond =
          succeeded ->
              connection.reply(
                  envelope.getCallId(),
                  Envelope.newBuilder()
                      .setInvoker(InvokerMessage.newBuilder().setSucceeded(succeeded)));
      switch (connection.getPrincipal().server()
          ? message.getBodyCase()
          : InvokerMessage.BodyCase.BODY_NOT_SET) {
        case SUBSCRIBE -> {
          subscribers.add(connection);
          sendState(connection);
        }
        case START -> {
          boolean accepted = enqueueStart(message.getStart());
          // One state covers a batch of requests, and precedes their replies.
          loop.execute(
              () -> {
                publishChanges();
                respond.accept(accepted);
              });
        }
        case SIGNAL -> signalInstance(message.getSignal(), respond);
        default -> connection.close();
      }
    }

    @Override
    public void onClose(Connection connection) {
      subscribers.remove(connection);
    }
  }
}
