package io.spatefs.cli.fs;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.FileContents;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A copy whose destination is never partial, and keeps its mode if it exists. */
abstract class TransferCommand extends OperandCommand {
  static final String MODE_ATTRIBUTE = "unix:mode";
  static final int PERMISSION_BITS = 0777;
  static final int GROUP_BITS = 0070;

  @Option(
      names = {"-f", "--force"},
      description = "Replaces an existing file.")
  boolean force;

  @Parameters(arity = "2..*", paramLabel = "SOURCE... DESTINATION", hideParamSyntax = true)
  List<String> paths = new ArrayList<>();

  private final Set<String> writtenDestinations = new HashSet<>();

  /** Returns the destination, as it was passed to {@link #validateDestination}. */
  abstract String copyFile(FileContents contents, String source) throws IOException;

  @Override
  final List<String> getOperands() {
    return paths.subList(0, paths.size() - 1);
  }

  @Override
  final void processOperand(SpateClient client, String source) throws IOException {
    try (FileContents contents = new FileContents(client, config.loadSettings())) {
      writtenDestinations.add(copyFile(contents, source));
    }
  }

  /** Runs {@code transfer}. If a signal ends the process meanwhile, runs {@code cleanup} first. */
  static void runWithCleanup(FileContents contents, Step transfer, Step cleanup)
      throws IOException {
    Thread hook =
        new Thread(
            () -> {
              try (contents) {
                cleanup.run();
              } catch (IOException e) {
                System.err.println(
                    "spate: the interrupted copy was not removed: " + e.getMessage());
              }
            });
    Runtime.getRuntime().addShutdownHook(hook);
    try {
      transfer.run();
    } finally {
      try {
        Runtime.getRuntime().removeShutdownHook(hook);
      } catch (IllegalStateException shuttingDown) {
        // The hook still needs the client, which the caller is about to close.
        Uninterruptibles.joinUninterruptibly(hook);
      }
    }
  }

  /** Fails before any byte is copied. */
  final void validateDestination(String destination, boolean inDirectory, boolean exists) {
    if (!inDirectory && (paths.size() > 2 || paths.getLast().endsWith("/"))) {
      throw new IllegalArgumentException(paths.getLast() + " is not a directory");
    }
    if (writtenDestinations.contains(destination)) {
      throw new IllegalArgumentException("an earlier source was copied to " + destination);
    }
    if (exists && !force) {
      throw new IllegalArgumentException(destination + " already exists; -f replaces it");
    }
  }
}
