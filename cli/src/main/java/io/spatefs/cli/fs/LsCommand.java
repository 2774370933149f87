package io.spatefs.cli.fs;

import io.spatefs.cli.Terminal;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.wire.Attributes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ls", description = "Lists directories, one name a line, in byte order.")
final class LsCommand extends OperandCommand {
  private static final int MINUTE_PRECISION_LENGTH = "yyyy-MM-dd HH:mm".length();

  @Option(names = "-l", description = "Also prints mode, owner, group, size and mtime.")
  boolean longFormat;

  @Option(
      names = {"-a", "-A", "--all"},
      description = "Includes names that start with a dot.")
  boolean all;

  @Option(
      names = {"-d", "--directory"},
      description = "Lists a directory itself, not its children.")
  boolean directoryItself;

  @Option(
      names = {"-R", "--recursive"},
      description = "Lists subdirectories too.")
  boolean recursive;

  @Option(names = "-1", hidden = true)
  boolean singleColumn;

  @Parameters(paramLabel = "PATH", defaultValue = "/")
  List<String> paths = new ArrayList<>();

  private final boolean terminal = Terminal.isAttached();
  private boolean firstSection = true;

  @Override
  List<String> getOperands() {
    return paths;
  }

  @Override
  void processOperand(SpateClient client, String path) throws IOException {
    Attributes attributes =
        longFormat || directoryItself
            ? Entries.statOperand(client, path)
            : client.statTargetOrLink(path);
    if (Entries.isDirectory(attributes) && !directoryItself) {
      printDirectory(longFormat ? client : client.withoutDirectoryTimes(), path);
    } else {
      printEntry(path, attributes);
      firstSection = false;
    }
  }

  private void printDirectory(SpateClient client, String path) throws IOException {
    if (recursive || paths.size() > 1) {
      printLine((firstSection ? "" : "\n") + hideControlCharacters(path) + ":");
      firstSection = false;
    }
    List<String> subdirectories = new ArrayList<>();
    for (var children = new ByteOrderedListing(client.list(path).iterator());
        children.hasNext(); ) {
      DirectoryEntry child = children.next();
      if (all || !child.name().startsWith(".")) {
        printEntry(child.name(), longFormat ? child.requireAttributes(path) : child.attributes());
        if (recursive && Entries.isDirectory(child.attributes())) {
          subdirectories.add(Entries.joinPath(path, child.name()));
        }
      }
    }
    for (String subdirectory : subdirectories) {
      runStep(() -> printDirectory(client, subdirectory));
    }
  }

  private void printEntry(String name, Attributes attributes) throws IOException {
    String line = name;
    if (longFormat) {
      String time =
          EntryFormat.formatTime(attributes.getMtimeMicros()).substring(0, MINUTE_PRECISION_LENGTH);
      line = EntryFormat.formatEntry("%A %h %-8U %-8G %12s " + time + " %N", name, attributes);
    }
    printLine(hideControlCharacters(line));
  }

  private String hideControlCharacters(String text) {
    return terminal ? Terminal.replaceControlCharacters(text) : text;
  }
}
