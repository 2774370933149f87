package io.spatefs.cli.fs;

import io.spatefs.client.SpateClient;
import io.spatefs.client.content.FileContents;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A copy that goes through a temporary name, so that its destination is never partial. */
abstract class TransferCommand extends OperandCommand {
  static final String MODE_ATTRIBUTE = "unix:mode";

  @Option(
      names = {"-f", "--force"},
      description = "Replaces an existing file.")
  boolean force;

  @Parameters(arity = "2..*", paramLabel = "SOURCE... DESTINATION", hideParamSyntax = true)
  List<String> paths = new ArrayList<>();

  abstract void copyFile(FileContents contents, String source, String temporaryName)
      throws IOException;

  @Override
  final List<String> getOperands() {
    return paths.subList(0, paths.size() - 1);
  }

  @Override
  final void processOperand(SpateClient client, String source) throws IOException {
    try (FileContents contents = new FileContents(client, config.loadSettings())) {
      copyFile(contents, source, ".spate-" + UUID.randomUUID());
    }
  }

  /** Fails before any byte is copied. */
  final void validateDestination(String destination, boolean inDirectory, boolean exists) {
    if (!inDirectory && (paths.size() > 2 || paths.getLast().endsWith("/"))) {
      throw new IllegalArgumentException(paths.getLast() + " is not a directory");
    }
    if (exists && !force) {
      throw new IllegalArgumentException(destination + " already exists; -f replaces it");
    }
  }
}
