package io.spatefs.cli.trash;

import io.spatefs.admin.task.Problems;
import io.spatefs.cli.ErrorReporter;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.config.ConfigOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that continues after a failed entry, and then exits with 1. */
abstract class TrashSubcommand implements Callable<Integer> {
  @Mixin ConfigOptions config = new ConfigOptions();
  @Spec CommandSpec spec = CommandSpec.create();

  private volatile int exitStatus = ExitCode.OK;

  abstract void run(SpateClient client, TrashWalker walker) throws IOException;

  @Override
  public final Integer call() throws IOException {
    try (SpateClient client = SpateClient.connect(config.loadSettings())) {
      SpateClient untimed = client.withoutDirectoryTimes();
      run(untimed, new TrashWalker(untimed, this::reportFailure));
    }
    return exitStatus;
  }

  private synchronized void reportFailure(Exception failure) {
    exitStatus = ErrorReporter.reportFailure(failure, spec.commandLine());
  }

  /** Fails once the reader is gone, so that {@code list | head} does not walk a whole tree. */
  final void printLine(String line) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    output.println(Problems.escapeControls(line));
    if (output.checkError()) {
      throw new IOException("cannot write to the standard output");
    }
  }

  final void printNote(String note) {
    spec.commandLine().getErr().println(spec.qualifiedName() + ": " + note);
  }

  final void printUnreadableCount(TrashWalker walker) {
    if (walker.getUnreadableCount() > 0) {
      printNote(
          walker.getUnreadableCount()
              + " entries were left out, because you could not read or delete them");
    }
  }
}
