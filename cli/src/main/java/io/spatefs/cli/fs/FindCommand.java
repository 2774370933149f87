package io.spatefs.cli.fs;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.spatefs.client.SpateClient;
import io.spatefs.client.scan.ScannedEntry;
import io.spatefs.protocol.Scans;
import io.spatefs.protocol.wire.EntryFilter;
import io.spatefs.protocol.wire.ScanRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "find",
    description = "Prints the paths below each DIR that pass all tests, in no fixed order.")
final class FindCommand extends ScanCommand {
  @Mixin FindFilters filters = new FindFilters();

  @Option(names = "--name", paramLabel = "GLOB", description = "The last name matches GLOB.")
  List<String> globs = new ArrayList<>();

  @Option(names = "--iname", paramLabel = "GLOB", description = "Like --name, ignoring case.")
  List<String> caseInsensitiveGlobs = new ArrayList<>();

  @Option(names = "--mindepth", paramLabel = "N", description = "At least N levels below DIR.")
  int minDepth;

  @Option(names = "--maxdepth", paramLabel = "N", description = "Descends at most N levels.")
  int maxDepth = Integer.MAX_VALUE;

  @Option(names = "--print0", description = "Ends each path with NUL, for xargs -0.")
  boolean nulTerminated;

  @Parameters(paramLabel = "DIR", arity = "1..*")
  List<String> paths = new ArrayList<>();

  private Predicate<String> nameTest = _ -> true;
  private EntryFilter filter = EntryFilter.getDefaultInstance();

  @Override
  List<String> getOperands() {
    checkArgument(minDepth >= 0, "--mindepth is %s; expected at least 0", minDepth);
    checkArgument(maxDepth >= 0, "--maxdepth is %s; expected at least 0", maxDepth);
    globs.forEach(glob -> nameTest = nameTest.and(NameGlob.compileGlob(glob, false)));
    caseInsensitiveGlobs.forEach(glob -> nameTest = nameTest.and(NameGlob.compileGlob(glob, true)));
    // This reports a malformed option once, and before any request.
    filter = filters.createFilter(0);
    return paths;
  }

  @Override
  void processOperand(SpateClient client, String path) throws IOException {
    boolean testsTime = !filters.ages.isEmpty();
    if (testsTime) {
      filter = filters.createFilter(client.fetchServerTime().getTimestampMicros());
    }
    boolean selectsDirectories = filters.types.isEmpty() || filters.types.contains("d");
    scanTree(
        client,
        path,
        ScanRequest.newBuilder()
            .setFilter(filter)
            .setWithDirectoryTimes(testsTime && selectsDirectories));
  }

  @Override
  public boolean needsChildren(ScannedEntry directory) {
    return directory.getDepth() < maxDepth;
  }

  @Override
  public void leaveEntry(ScannedEntry entry) {
    if (entry.getDepth() >= minDepth
        && Scans.matches(filter, entry.getAttributes())
        && nameTest.test(entry.getDepth() == 0 ? getLastName(entry.getName()) : entry.getName())) {
      addLine("", entry.getPath(), nulTerminated);
    }
  }

  @Override
  public void visitNames(ScannedEntry directory, List<ByteString> names) {
    if (directory.getDepth() + 1 < minDepth) {
      return;
    }
    Supplier<String> path = Suppliers.memoize(directory::getPath);
    for (ByteString encoded : names) {
      String name = encoded.toStringUtf8();
      if (nameTest.test(name)) {
        addLine("", Entries.joinPath(path.get(), name), nulTerminated);
      }
    }
  }

  private static String getLastName(String path) {
    return path.replaceFirst("(?s)^.*/([^/]+)/*$", "$1");
  }
}
