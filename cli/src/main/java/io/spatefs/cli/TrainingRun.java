package io.spatefs.cli;

import io.spatefs.client.AttributeChanges;
import io.spatefs.client.SpateClient;
import io.spatefs.coordinator.Coordinator;
import io.spatefs.namenode.Namenode;
import io.spatefs.namenode.NamenodeOptions;
import io.spatefs.namenode.lease.CoordinatorLease;
import io.spatefs.platform.FunctionPlatform;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.control.ControlClient;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.InstanceProcess;
import io.spatefs.protocol.wire.InstanceSignal;
import io.spatefs.store.InMemoryStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The workload from which an invoker records the namenodes' AOT cache. It runs every operation, and
 * handoffs, on a private cluster inside this process, with its own secret and an in-memory store.
 */
public final class TrainingRun implements FunctionPlatform {
  private static final int INSTANCE_COUNT = 3;
  private static final int WORKER_COUNT = 4;
  private static final Duration WORKLOAD_DURATION = Duration.ofSeconds(3);

  private final Settings settings;
  private final InMemoryStore store = new InMemoryStore();

  private TrainingRun(Settings settings) {
    this.settings = settings;
  }

  public static void main(String[] arguments) throws IOException {
    Path secretFile = Files.createTempFile("spate-training", null);
    try {
      ClusterSecret.generate().write(secretFile);
      Settings settings =
          Settings.DEFAULTS
              .with(Setting.SECRET_FILE, secretFile)
              .with(Setting.COORDINATOR_ADDRESSES, findFreeAddress())
              .with(Setting.TLS_MODE, "always")
              .with(Setting.PARTITION_COUNT, 256)
              .with(Setting.LEASE_DURATION, "1s")
              .with(Setting.TLS_MODE, "always")
              .with(Setting.MIN_INSTANCES, INSTANCE_COUNT - 1);
      new TrainingRun(settings).runWorkload();
    } finally {
      Files.delete(secretFile);
    }
  }

  private void runWorkload() throws IOException {
    NettyRuntime runtime = NettyRuntime.createOperator(settings);
    runtime.runAndWait(() -> new Coordinator(runtime, runtime, settings, 0, this).start());
    try (ControlClient control = new ControlClient(settings);
        SpateClient direct = SpateClient.connect(settings);
        SpateClient light = SpateClient.connect(settings.with(Setting.CLIENT_MODE, "light"));
        ExecutorService workers = Executors.newFixedThreadPool(WORKER_COUNT)) {
      direct.mkdir("/results");
      control.overrideLimits(INSTANCE_COUNT, INSTANCE_COUNT);
      long endNanos = System.nanoTime() + WORKLOAD_DURATION.toNanos();
      IntStream.range(0, WORKER_COUNT)
          .mapToObj(
              worker ->
                  CompletableFuture.runAsync(
                      () -> runTasks(worker % 2 == 0 ? direct : light, worker, endNanos), workers))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static void runTasks(SpateClient client, int worker, long endNanos) {
    try {
      for (int task = worker; System.nanoTime() - endNanos < 0; task += WORKER_COUNT) {
        String directory = "/work/" + task % 16 + "/" + task;
        client.mkdirs(directory + "/empty");
        for (String name : List.of("/a", "/b", "/c")) {
          client.create(directory + name);
          client.stat(directory + name);
          client.listPage(directory, 100, null);
        }
        client.setAttributes(directory + "/a", new AttributeChanges().setMode(0600));
        client.rename(directory + "/a", "/results/" + worker, true);
        client.delete(directory + "/empty");
        client.rename(directory, directory + ".done");
        client.stat(directory + ".done/b");
        client.delete(directory + ".done", true);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String findFreeAddress() {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getInetAddress().getHostAddress() + ":" + socket.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public int getCapacity() {
    return INSTANCE_COUNT;
  }

  @Override
  public boolean startInstance(long instanceId) {
    NettyRuntime runtime = NettyRuntime.createOperator(settings);
    String address = findFreeAddress();
    runtime.execute(
        () -> {
          CoordinatorLease lease =
              new CoordinatorLease(runtime, runtime, settings, instanceId, address);
          new Namenode(
                  runtime,
                  runtime,
                  store.createView(runtime),
                  lease,
                  NamenodeOptions.from(settings),
                  instanceId,
                  address)
              .start();
        });
    return true;
  }

  /** Instances are daemon threads, which end with the process. */
  @Override
  public void stopInstance(long instanceId) {}

  @Override
  public void signalInstance(long instanceId, InstanceSignal signal, Consumer<Boolean> callback) {
    callback.accept(false);
  }

  @Override
  public List<InstanceProcess> listInstances() {
    return List.of();
  }
}
