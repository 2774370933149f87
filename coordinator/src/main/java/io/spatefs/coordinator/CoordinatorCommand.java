package io.spatefs.coordinator;

import io.spatefs.platform.InvokerPool;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.transport.MultithreadedNetwork;
import io.spatefs.protocol.transport.NettyRuntime;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one coordinator until the process is ended. */
@Command(
    name = "coordinator",
    description = "Runs a coordinator: leases, assignment and autoscaling.")
public final class CoordinatorCommand implements Callable<Integer> {
  private static final int MAX_IO_THREAD_COUNT = 4;

  @Mixin private ConfigOptions config = new ConfigOptions();

  @Option(
      names = "--index",
      required = true,
      description = "Index of this coordinator in coordinator.addresses, from 0.")
  private int index;

  @Override
  public Integer call() throws InterruptedException {
    Settings settings = config.loadSettings();
    try (NettyRuntime runtime = NettyRuntime.createServer(settings);
        MultithreadedNetwork network =
            new MultithreadedNetwork(
                runtime,
                settings,
                Math.min(MAX_IO_THREAD_COUNT, Runtime.getRuntime().availableProcessors()),
                envelope ->
                    envelope.getCoordinator().hasRevokeRequest()
                        || envelope.getCoordinator().hasListHolders())) {
      runtime.runAndWait(
          () -> {
            InvokerPool platform = new InvokerPool(runtime, runtime, settings);
            new Coordinator(runtime, network, settings, index, platform).start();
            platform.start();
          });
      Thread.currentThread().join();
    }
    return 0;
  }
}
