package io.spatefs.cli.fs;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.cli.ErrorReporter;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.ContentException;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ListingPage;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that, as in coreutils, continues after a failed entry and then exits with 1. */
abstract class OperandCommand implements Callable<Integer> {
  /** A walk recurses once for each of the up to 1,000 names of a path. */
  private static final long STACK_BYTES = 32 << 20;

  @Mixin ConfigOptions config = new ConfigOptions();
  @Spec CommandSpec spec = CommandSpec.create();

  private int exitStatus = ExitCode.OK;

  /** The work on one operand, or on one entry of its subtree. */
  interface Step {
    void run() throws IOException;
  }

  /** Receives the entries of a subtree. */
  interface Visitor {
    void visitEntry(String path, Attributes attributes) throws IOException;
  }

  abstract List<String> getOperands();

  abstract void processOperand(SpateClient client, String operand) throws IOException;

  /** Checks what a parsed path no longer shows. */
  void checkOperand(SpateClient client, String operand) throws IOException {
    Entries.checkTrailingSlash(client, operand);
  }

  /** Runs after the last operand. */
  void finishOperands() throws IOException {}

  @Override
  public final Integer call() throws IOException {
    FutureTask<Integer> task = new FutureTask<>(this::processOperands);
    Thread.ofPlatform().name("spate-fs").stackSize(STACK_BYTES).start(task);
    try {
      return Uninterruptibles.getUninterruptibly(task);
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfUnchecked(cause);
      throw (IOException) cause;
    }
  }

  private int processOperands() throws IOException {
    List<String> operands = getOperands();
    Settings settings = config.loadSettings();
    if (!settings.isSet(Setting.CLIENT_DEADLINE)) {
      // The library's default suits a pipeline; a person should learn sooner of a stopped cluster.
      settings = settings.with(Setting.CLIENT_DEADLINE, "30s");
    }
    try (SpateClient client = SpateClient.connect(settings).withSymlinksFollowed()) {
      for (String operand : operands) {
        runStep(
            () -> {
              checkOperand(client, operand);
              processOperand(client, operand);
            });
      }
    }
    finishOperands();
    return exitStatus;
  }

  /** Reports a failure that concerns one entry. Any other, such as an outage, ends the command. */
  final void runStep(Step step) throws IOException {
    try {
      step.run();
    } catch (OperationFailedException
        | FileSystemException
        | ContentException
        | IllegalArgumentException e) {
      if (e instanceof OperationFailedException failure) {
        failure.throwIfTokenRefused();
      }
      exitStatus = ErrorReporter.reportFailure(e, spec.commandLine());
    }
  }

  /** Visits {@code path} and then, if {@code recursive}, its descendants, parents first. */
  final void visitTree(
      SpateClient client, String path, Attributes attributes, boolean recursive, Visitor visitor)
      throws IOException {
    runStep(() -> visitor.visitEntry(path, attributes));
    if (recursive && Entries.isDirectory(attributes)) {
      visitChildren(
          client,
          path,
          attributes.getId(),
          (childPath, child) -> visitTree(client, childPath, child, true, visitor));
    }
  }

  /** {@code id} stops the walk at a symbolic link that has replaced {@code directory}. */
  final void visitChildren(SpateClient client, String directory, long id, Visitor visitor)
      throws IOException {
    runStep(
        () -> {
          SpatePath path = SpatePath.parse(directory);
          ClientRequest.Builder request =
              Requests.list(path, Requests.DEFAULT_PAGE_SIZE).setExpectedId(id);
          while (true) {
            ListingPage page = ListingPage.parseFrom(client.execute(request).getPage());
            for (int index = 0; index < page.getNamesCount(); index++) {
              DirectoryEntry child = DirectoryEntry.decode(page, index);
              visitor.visitEntry(
                  Entries.joinPath(directory, child.name()), child.requireAttributes(directory));
            }
            if (!page.getHasMore()) {
              return;
            }
            request = Requests.listAfter(path, Requests.selectNextPageSize(page), page);
          }
        });
  }

  /** Fails once the reader is gone, so that {@code ls | head} does not list a whole directory. */
  final void printLine(String line) throws IOException {
    printText(line + "\n");
  }

  final void printText(String text) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    output.print(text);
    if (output.checkError()) {
      throw new IOException("cannot write to the standard output");
    }
  }
}
