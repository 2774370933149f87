package io.spatefs.cli.fs;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.wire.Attributes;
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
    if (source.endsWith("/") && !Entries.isDirectory(client.statLink(source))) {
      Entries.rejectTrailingSlash(source);
    }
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
    if (isSameFile(client, source, destination)) {
      throw new IllegalArgumentException(source + " and " + destination + " are the same file");
    }
    client.withoutDirectoryTimes().rename(source, destination, !noClobber);
    createdPaths.add(destination);
  }

  /** A symbolic link would replace its own target, and a hard link would silently stay. */
  private static boolean isSameFile(SpateClient client, String source, String destination)
      throws SpateException {
    try {
      Attributes moved = client.statLink(source);
      return (moved.getType() == EntryType.SYMLINK || HardLinks.getLinkCount(moved) > 1)
          && client.statTargetOrLink(source).getId() == client.statLink(destination).getId();
    } catch (OperationFailedException e) {
      e.throwIfTokenRefused();
      return false;
    }
  }
}
