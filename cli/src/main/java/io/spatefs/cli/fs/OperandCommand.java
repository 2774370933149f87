package io.spatefs.cli.fs;

import io.spatefs.cli.ErrorReporter;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that, as in coreutils, continues after a failed operand and then exits with 1. */
abstract class OperandCommand implements Callable<Integer> {
  @Mixin ConfigOptions config = new ConfigOptions();
  @Spec CommandSpec spec = CommandSpec.create();

  abstract List<String> getOperands();

  abstract void processOperand(SpateClient client, String operand) throws IOException;

  @Override
  public final Integer call() throws IOException {
    List<String> operands = getOperands();
    int exitStatus = ExitCode.OK;
    Settings settings = config.loadSettings();
    if (!settings.isSet(Setting.CLIENT_DEADLINE)) {
      // The library's default suits a pipeline; a person should learn sooner of a stopped cluster.
      settings = settings.with(Setting.CLIENT_DEADLINE, "30s");
    }
    try (SpateClient client = SpateClient.connect(settings)) {
      for (String operand : operands) {
        try {
          processOperand(client, operand);
        } catch (OperationFailedException | IllegalArgumentException e) {
          exitStatus = ErrorReporter.reportFailure(e, spec.commandLine());
        }
      }
    }
    return exitStatus;
  }

  /** Fails once the reader is gone, so that {@code ls | head} does not list a whole directory. */
  final void printLine(String line) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    output.println(line);
    if (output.checkError()) {
      throw new IOException("cannot write to the standard output");
    }
  }
}
