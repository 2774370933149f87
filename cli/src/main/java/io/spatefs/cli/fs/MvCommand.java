package io.spatefs.cli.fs;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.wire.EntryType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "mv",
    description =
        "Renames SOURCE to DESTINATION, or moves each SOURCE into that directory, atomically.")
final class MvCommand extends OperandCommand {
  @Option(
      names = {"-n", "--no-clobber"},
      description = "Fails instead of replacing an entry.")
  boolean noClobber;

  @Option(
      names = {"-T", "--no-target-directory"},
      description = "Never moves into DESTINATION.")
  boolean noTargetDirectory;

  @Option(
      names = {"-f", "--force"},
      hidden = true)
  boolean force;

  @Parameters(arity = "2..*", paramLabel = "SOURCE... DESTINATION", hideParamSyntax = true)
  List<String> paths = new ArrayList<>();

  private final Set<String> createdPaths = new HashSet<>();

  @Override
  List<String> getOperands() {
    return paths.subList(0, paths.size() - 1);
  }

  @Override
  void processOperand(SpateClient client, String source) throws IOException {
    String target = paths.getLast();
    String destination =
        noTargetDirectory ? target : Entries.resolveDestination(client, source, target);
    if (destination.equals(target)
        && (paths.size() > 2
            || (target.endsWith("/") && !Entries.isDirectory(client.statLink(source))))) {
      throw new IllegalArgumentException(
          "cannot move " + source + ": " + target + " is not a directory");
    }
    if (createdPaths.contains(destination)) {
      throw new IllegalArgumentException(
          "cannot move " + source + ": an earlier source was moved to " + destination);
    }
    if (isLinkTo(client, source, destination)) {
      throw new IllegalArgumentException(source + " and " + destination + " are the same file");
    }
    client.withoutDirectoryTimes().rename(source, destination, !noClobber);
    createdPaths.add(destination);
  }

  /** Moving a link over its own target would destroy the file, so {@code mv} refuses that too. */
  private static boolean isLinkTo(SpateClient client, String source, String destination)
      throws SpateException {
    try {
      return client.statLink(source).getType() == EntryType.SYMLINK
          && client.stat(source).getId() == client.statLink(destination).getId();
    } catch (OperationFailedException e) {
      return false;
    }
  }
}
