package io.spatefs.cli.training;

import io.spatefs.coordinator.Coordinator;
import io.spatefs.namenode.Namenode;
import io.spatefs.namenode.NamenodeOptions;
import io.spatefs.namenode.lease.CoordinatorLease;
import io.spatefs.platform.FunctionPlatform;
import io.spatefs.platform.local.FreeAddresses;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.control.ControlClient;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.InstanceProcess;
import io.spatefs.protocol.wire.InstanceSignal;
import io.spatefs.store.RemoteStore;
import io.spatefs.store.server.StoreServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A private cluster under a {@link TrainingWorkload}, from which an invoker records the AOT cache.
 * One namenode is a child process, so the recording has only a namenode's classes and profiles. The
 * other namenodes, the coordinator, an in-memory store and the clients run in this process.
 */
public final class TrainingRun implements FunctionPlatform {
  private static final int MAX_INSTANCE_COUNT = 3;
  private static final int PARTITION_COUNT = 1024;
  private static final Duration PHASE_DURATION = Duration.ofSeconds(5);

  private final Path configFile;
  private final Settings settings;
  private final List<String> recordingCommand;
  private volatile @Nullable Process recordedProcess;

  private TrainingRun(Path configFile, List<String> recordingCommand) {
    this.configFile = configFile;
    this.settings = Settings.load(configFile);
    this.recordingCommand = recordingCommand;
  }

  /**
   * Takes a directory for its configuration, a {@code tls.mode}, and the recording JVM's command.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path secretFile = Path.of(arguments[0], "training.secret");
    Path configFile = Path.of(arguments[0], "training.properties");
    secretFile.toFile().deleteOnExit();
    configFile.toFile().deleteOnExit();
    ClusterSecret.generate().write(secretFile);
    Settings.DEFAULTS
        .with(Setting.SECRET_FILE, secretFile)
        .with(Setting.COORDINATOR_ADDRESSES, FreeAddresses.findLoopbackAddress())
        .with(Setting.STORE_ADDRESSES, FreeAddresses.findLoopbackAddress())
        .with(Setting.SHARD_COUNT, 1)
        .with(Setting.DEPLOYMENT_COUNT, 1)
        .with(Setting.PARTITION_COUNT, PARTITION_COUNT)
        .with(Setting.TLS_MODE, arguments[1])
        .with(Setting.LEASE_DURATION, "1s")
        .with(Setting.MIN_INSTANCES, 1)
        .with(Setting.MAX_INSTANCES, 1)
        .store(configFile);
    System.exit(
        new TrainingRun(configFile, List.of(arguments).subList(2, arguments.length))
            .recordNamenode());
  }

  /** Returns the exit status of the recorded JVM, which writes the recording as it exits. */
  private int recordNamenode() throws IOException, InterruptedException {
    NettyRuntime runtime = NettyRuntime.createOperator(settings);
    String storeAddress = settings.getAddress(Setting.STORE_ADDRESSES, 0);
    runtime.listen(
        storeAddress, new StoreServer(runtime, new InMemoryBackend(storeAddress, PARTITION_COUNT)));
    runtime.runAndWait(() -> new Coordinator(runtime, runtime, settings, 0, this).start());
    runWorkload();
    Process process = Objects.requireNonNull(recordedProcess);
    process.getOutputStream().close();
    return process.waitFor();
  }

  private void runWorkload() throws IOException, InterruptedException {
    try (ControlClient control = new ControlClient(settings);
        TrainingWorkload workload = new TrainingWorkload(settings)) {
      workload.createInputs();
      for (int instanceCount = 2; instanceCount <= MAX_INSTANCE_COUNT; instanceCount++) {
        control.overrideLimits(instanceCount, instanceCount);
        workload.runTasks(PHASE_DURATION);
      }
    }
  }

  @Override
  public int getCapacity() {
    return MAX_INSTANCE_COUNT;
  }

  @Override
  public boolean startInstance(long instanceId) {
    try {
      String address = FreeAddresses.findLoopbackAddress();
      if (recordedProcess == null) {
        List<String> command = new ArrayList<>(recordingCommand);
        Collections.addAll(
            command,
            RecordedNamenode.class.getName(),
            configFile.toString(),
            Long.toString(instanceId),
            address);
        recordedProcess =
            new ProcessBuilder(command)
                .inheritIO()
                .redirectInput(ProcessBuilder.Redirect.PIPE)
                .start();
      } else {
        startLocalNamenode(instanceId, address);
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void startLocalNamenode(long instanceId, String address) {
    NettyRuntime runtime = NettyRuntime.createOperator(settings);
    runtime.execute(
        () ->
            new Namenode(
                    runtime,
                    runtime,
                    new RemoteStore(runtime, runtime, settings),
                    new CoordinatorLease(runtime, runtime, settings, instanceId, address),
                    NamenodeOptions.from(settings),
                    instanceId,
                    address,
                    ClusterSecret.generate())
                .start());
  }

  /** Instances end with this process. */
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
