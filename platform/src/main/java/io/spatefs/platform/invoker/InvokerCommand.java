package io.spatefs.platform.invoker;

import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.PrivateFiles;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.transport.NettyRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one invoker until the process is ended. Its namenodes keep running after that. */
@Command(
    name = "invoker",
    description = "Runs an invoker, which starts and stops this machine's namenodes.")
public final class InvokerCommand implements Callable<Integer> {
  @Mixin private ConfigOptions config = new ConfigOptions();

  @Option(
      names = "--index",
      required = true,
      description = "Index of this invoker in invoker.addresses, from 0.")
  private int index;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the namenodes' logs and process records.")
  private Path directory = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    Settings settings = config.loadSettings();
    String address = settings.getAddress(Setting.INVOKER_ADDRESSES, index);
    Path configFile =
        PrivateFiles.createDirectory(directory).toAbsolutePath().resolve("namenode.properties");
    restrictExistingFiles(settings);
    NamenodeConfig namenodeConfig = new NamenodeConfig(configFile, settings, config::loadSettings);
    NamenodeCommand command =
        new NamenodeCommand(
            settings, configFile, namenodeConfig, NettyRuntime.mayUseTls(settings, address));
    try (NettyRuntime runtime = NettyRuntime.createServer(settings);
        Invoker invoker = new Invoker(runtime, runtime, settings, address, directory, command)) {
      namenodeConfig.write();
      runtime.runAndWait(invoker::start);
      command.startTraining();
      Runtime.getRuntime().addShutdownHook(new Thread(invoker::close));
      Thread.currentThread().join();
    }
    return 0;
  }

  /** Version 0.1.0 left these readable. Their directories may hold other programs' files. */
  private void restrictExistingFiles(Settings settings) throws IOException {
    PrivateFiles.restrictMatches(directory, "{namenode-*,training.*}");
    if (settings.isSet(Setting.AUDIT_DIRECTORY)
        && Files.isReadable(settings.getPath(Setting.AUDIT_DIRECTORY))) {
      PrivateFiles.restrictMatches(settings.getPath(Setting.AUDIT_DIRECTORY), "audit-*.jsonl");
    }
  }
}
