package io.spatefs.cli;

import io.spatefs.namenode.NamenodeMain;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.transport.NettyRuntime;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spate namenode}, for a function platform other than the invoker. */
@Command(name = "namenode", description = "Runs one namenode. Normally an invoker does this.")
final class NamenodeCommand implements Callable<Integer> {
  @Mixin ConfigOptions config = new ConfigOptions();

  @Option(
      names = "--address",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The address at which clients and peers reach it.")
  String address = "";

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "A positive instance id that was never used before. Default: random.")
  long instanceId = new SecureRandom().nextLong(1, Long.MAX_VALUE);

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (instanceId < 1) {
      throw new IllegalArgumentException("--id is " + instanceId + "; expected a positive integer");
    }
    try (NettyRuntime _ = NamenodeMain.start(config.loadSettings(), instanceId, address)) {
      Thread.currentThread().join();
    }
    return ExitCode.OK;
  }
}
