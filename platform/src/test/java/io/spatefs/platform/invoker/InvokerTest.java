package io.spatefs.platform.invoker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.platform.InvokerPool;
import io.spatefs.platform.local.FreeAddresses;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.InstanceProcess;
import io.spatefs.protocol.wire.InstanceSignal;
import io.spatefs.protocol.wire.StartRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs an invoker and a pool over real sockets, with {@code sleep} as the instance. */
@SuppressWarnings("NullAway.Init")
@Timeout(60)
class InvokerTest {
  private static final InstanceCommand SLEEP =
      (request, _) -> List.of("sleep", Long.toString(100 + request.getInstanceId()));

  private final List<ProcessHandle> started = new ArrayList<>();
  @TempDir Path directory;
  private Settings settings;
  private NettyRuntime invokerRuntime;
  private Invoker invoker;
  private NettyRuntime poolRuntime;
  private InvokerPool pool;
  private InstanceCommand command = SLEEP;

  @BeforeEach
  void startPool() throws Exception {
    ClusterSecret.generate().write(directory.resolve("secret"));
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      settings =
          Settings.DEFAULTS
              .with(Setting.SECRET_FILE, directory.resolve("secret"))
              .with(Setting.INVOKER_CAPACITY, 2)
              .with(Setting.INVOKER_ADDRESSES, "127.0.0.1:" + socket.getLocalPort());
    }
    startInvoker();
    poolRuntime = NettyRuntime.createOperator(settings);
    pool = new InvokerPool(poolRuntime, poolRuntime, settings);
    poolRuntime.runAndWait(pool::start);
    waitUntil(() -> pool.getCapacity() == 2);
  }

  @AfterEach
  void stopProcesses() {
    poolRuntime.close();
    stopInvoker();
    started.forEach(ProcessHandle::destroyForcibly);
  }

  @Test
  void capacityIsEnforcedAndFreedByAnExit() throws Exception {
    ProcessHandle first = startInstance(1);
    startInstance(2);
    assertThat(poolRuntime.callAndWait(() -> pool.startInstance(3))).isFalse();
    assertThat(poolRuntime.callAndWait(pool::listInstances))
        .extracting(InstanceProcess::getAddress)
        .doesNotHaveDuplicates();

    first.destroyForcibly();

    waitUntil(() -> pool.listInstances().size() == 1);
    assertThat(startInstance(3).isAlive()).isTrue();
  }

  @Test
  void frozenInstanceIsStoppedAndOthersAreUntouched() throws Exception {
    ProcessHandle frozen = startInstance(1);
    ProcessHandle other = startInstance(2);

    assertThat(signalInstance(1, InstanceSignal.STOP)).isTrue();
    assertThat(signalInstance(99, InstanceSignal.KILL)).isFalse();
    assertThat(signalInstance(2, InstanceSignal.SIGNAL_UNSPECIFIED)).isFalse();
    poolRuntime.runAndWait(() -> pool.stopInstance(1));

    waitUntil(() -> !frozen.isAlive());
    assertThat(other.isAlive()).isTrue();
  }

  @Test
  void exitIsReportedAndFreezeIsNot() throws Exception {
    List<Long> exitedIds = new ArrayList<>();
    poolRuntime.runAndWait(() -> pool.addExitListener(exitedIds::add));
    startInstance(1);
    ProcessHandle killed = startInstance(2);

    assertThat(signalInstance(1, InstanceSignal.STOP)).isTrue();
    killed.destroyForcibly();

    waitUntil(() -> !exitedIds.isEmpty());
    assertThat(exitedIds).containsExactly(2L);
  }

  @Test
  void restartedInvokerAdoptsItsInstances() throws Exception {
    ProcessHandle instance = startInstance(1);

    stopInvoker();
    startInvoker();
    startInstance(2);

    assertThat(instance.isAlive()).isTrue();
    assertThat(signalInstance(1, InstanceSignal.KILL)).isTrue();
    waitUntil(() -> !instance.isAlive() && pool.listInstances().size() == 1);
  }

  @Test
  void instanceWhoseExecutableWasReplacedIsAdopted() throws Exception {
    Path executable = Files.copy(Path.of("/bin/sleep"), directory.resolve("sleep"));
    command = (_, _) -> List.of(executable.toString(), "100");
    ProcessHandle instance = startInstance(1);
    waitUntil(() -> instance.info().command().orElse("").endsWith("/sleep"));
    stopInvoker();
    waitUntil(() -> pool.listHosts().isEmpty());
    Files.delete(executable);
    startInvoker();
    waitUntil(() -> !pool.listHosts().isEmpty());

    assertThat(signalInstance(1, InstanceSignal.KILL)).isTrue();
  }

  @ParameterizedTest(name = "connectionClosed={0}")
  @ValueSource(booleans = {true, false})
  void lostOrHungInvokerHasNoCapacityAndNoQueuedStart(boolean connectionClosed) throws Exception {
    CompletableFuture<List<String>> arguments = new CompletableFuture<>();
    command = (_, _) -> arguments.join();
    try {
      waitUntil(() -> pool.startInstance(1));
      waitUntil(() -> pool.listInstances().size() == 1);
      if (connectionClosed) {
        invokerRuntime.close();
      }
      waitUntil(() -> !pool.listUnavailableInvokers().isEmpty());

      assertThat(
              poolRuntime.callAndWait(
                  () -> List.of(pool.listInstances().size(), pool.getCapacity())))
          .containsExactly(0, 0);
      assertThat(poolRuntime.callAndWait(pool::getCoreCount)).isPositive();
    } finally {
      arguments.complete(List.of("true"));
    }
  }

  @Test
  @Timeout(10)
  void startThatThrowsAnErrorDoesNotBlockLaterStarts() throws Exception {
    command =
        (request, address) -> {
          if (request.getInstanceId() == 1) {
            throw new OutOfMemoryError("unable to create native thread");
          }
          return SLEEP.buildArguments(request, address);
        };
    waitUntil(() -> pool.startInstance(1));

    startInstance(2);

    assertThat(poolRuntime.callAndWait(pool::listInstances))
        .extracting(InstanceProcess::getInstanceId)
        .containsExactly(2L);
  }

  @Test
  @Timeout(10)
  void stopCancelsAQueuedStart() throws Exception {
    CompletableFuture<List<String>> arguments = new CompletableFuture<>();
    command = (_, _) -> arguments.join();
    try {
      waitUntil(() -> pool.startInstance(1));
      waitUntil(() -> pool.startInstance(2));
      waitUntil(() -> pool.listInstances().size() == 2);

      poolRuntime.runAndWait(() -> pool.stopInstance(2));

      waitUntil(() -> pool.listInstances().size() == 1);
      assertThat(poolRuntime.callAndWait(pool::listInstances).getFirst().getInstanceId()).isOne();
    } finally {
      arguments.complete(List.of("true"));
    }
  }

  @Test
  void suspensionOutlastsInvokerRestart() throws Exception {
    Path statusFile = Path.of("/proc/" + startInstance(1).pid() + "/status");
    assertThat(signalInstance(1, InstanceSignal.SUSPEND)).isTrue();
    stopInvoker();
    startInvoker();
    startInstance(2);

    assertThat(poolRuntime.callAndWait(pool::listInstances))
        .extracting(InstanceProcess::getSuspended)
        .containsExactly(true, false);
    assertThat(statusFile).content().contains("(stopped)");

    assertThat(signalInstance(1, InstanceSignal.RESUME)).isTrue();
    waitUntil(() -> pool.listInstances().stream().noneMatch(InstanceProcess::getSuspended));
    assertThat(statusFile).content().doesNotContain("(stopped)");
  }

  @ParameterizedTest(name = "invokerRestarts={0}")
  @ValueSource(booleans = {false, true})
  void spareWithOldStoreAddressesIsNotResumed(boolean invokerRestarts) throws Exception {
    Path instanceDirectory = Files.createDirectory(directory.resolve("instances"));
    Path file = instanceDirectory.resolve("namenode.properties");
    Settings oldSettings = settings.with(Setting.STORE_ADDRESSES, "old:1");
    AtomicReference<Settings> current = new AtomicReference<>(oldSettings);
    var config = new AtomicReference<>(new NamenodeConfig(file, oldSettings, current::get));
    config.get().write();
    var processes =
        new InstanceProcesses(
            instanceDirectory,
            new PortRange(settings, getInvokerAddress()),
            new InstanceCommand() {
              @Override
              public List<String> buildArguments(StartRequest request, String address) {
                return SLEEP.buildArguments(request, address);
              }

              @Override
              public boolean updateSettings() throws IOException {
                return config.get().update();
              }
            });
    try {
      for (long id = 1; id <= 2; id++) {
        processes.startProcess(StartRequest.newBuilder().setInstanceId(id).build(), () -> {});
        started.add(ProcessHandle.of(processes.listProcesses().getLast().getPid()).orElseThrow());
        processes.signalProcess(id, InstanceSignal.SUSPEND);
      }
      assertThat(processes.signalProcess(1, InstanceSignal.RESUME)).isTrue();
      current.set(settings.with(Setting.STORE_ADDRESSES, "new:1"));
      if (invokerRestarts) {
        config.set(new NamenodeConfig(file, current.get(), current::get));
        config.get().write();
      }

      processes.signalProcess(2, InstanceSignal.RESUME);

      assertThat(started.getLast().onExit()).succeedsWithin(Duration.ofSeconds(10));
      assertThat(started.getFirst().isAlive()).isTrue();
      assertThat(Settings.load(file).getString(Setting.STORE_ADDRESSES)).isEqualTo("new:1");
    } finally {
      processes.close();
    }
  }

  @Test
  void failedStartsLeaveABoundedNumberOfFiles() throws IOException {
    Path instanceDirectory = Files.createDirectory(directory.resolve("instances"));
    String port = FreeAddresses.findLoopbackAddress().replaceFirst(".*:", "");
    var processes =
        new InstanceProcesses(instanceDirectory, createPortRange(port + "-" + port), SLEEP);
    try {
      for (long id = 1; id <= 205; id++) {
        // No record can replace a directory.
        Path record = instanceDirectory.resolve("namenode-%x-%s.process".formatted(id, port));
        Files.createDirectory(record);
        StartRequest request = StartRequest.newBuilder().setInstanceId(id).build();
        assertThatThrownBy(() -> processes.startProcess(request, () -> {}))
            .isInstanceOf(IOException.class);
        Files.delete(record);
      }
      processes.removeExitedProcesses();
    } finally {
      processes.close();
    }

    assertThat(instanceDirectory.toFile().list())
        .hasSize(200)
        .allMatch(name -> name.endsWith(".log"));
  }

  @Test
  void busyPortIsNotAssigned() throws IOException {
    try (ServerSocket busy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      PortRange ports = createPortRange(busy.getLocalPort() + " - " + busy.getLocalPort());

      assertThatThrownBy(() -> ports.findFreePort(_ -> false)).hasMessageContaining("is in use");
    }
  }

  @Test
  void invalidPortRangeIsRejected() {
    for (String range : List.of("9000", "9100-9000", "0-10", "1-70000")) {
      assertThatThrownBy(() -> createPortRange(range))
          .hasMessageContaining("invoker.port.range is '" + range + "'");
    }
  }

  private PortRange createPortRange(String range) {
    return new PortRange(settings.with(Setting.INVOKER_PORT_RANGE, range), getInvokerAddress());
  }

  private String getInvokerAddress() {
    return settings.getAddress(Setting.INVOKER_ADDRESSES, 0);
  }

  private void startInvoker() throws IOException {
    invokerRuntime = NettyRuntime.createOperator(settings);
    invoker =
        new Invoker(
            invokerRuntime,
            invokerRuntime,
            settings,
            getInvokerAddress(),
            directory,
            (request, address) -> command.buildArguments(request, address));
    invokerRuntime.runAndWait(invoker::start);
  }

  private void stopInvoker() {
    invokerRuntime.close();
    invoker.close();
  }

  private ProcessHandle startInstance(long instanceId) throws InterruptedException {
    waitUntil(() -> pool.startInstance(instanceId));
    Supplier<Long> pid =
        () ->
            pool.listInstances().stream()
                .filter(process -> process.getInstanceId() == instanceId)
                .mapToLong(InstanceProcess::getPid)
                .sum();
    waitUntil(() -> pid.get() != 0);
    started.add(ProcessHandle.of(poolRuntime.callAndWait(pid)).orElseThrow());
    return started.getLast();
  }

  private boolean signalInstance(long instanceId, InstanceSignal signal) {
    CompletableFuture<Boolean> delivered = new CompletableFuture<>();
    poolRuntime.execute(() -> pool.signalInstance(instanceId, signal, delivered::complete));
    return delivered.join();
  }

  private void waitUntil(Supplier<Boolean> condition) throws InterruptedException {
    while (!poolRuntime.callAndWait(condition)) {
      Thread.sleep(10);
    }
  }
}
