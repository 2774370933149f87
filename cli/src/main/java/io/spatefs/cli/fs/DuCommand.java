package io.spatefs.cli.fs;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.wire.Attributes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "du", description = "Sums the sizes of files by directory, in KiB rounded up.")
final class DuCommand extends OperandCommand {
  @Option(
      names = {"-s", "--summarize"},
      description = "Prints only the total of each PATH.")
  boolean summarize;

  @Option(
      names = {"-a", "--all"},
      description = "Prints files too.")
  boolean all;

  @Option(
      names = {"-d", "--max-depth"},
      paramLabel = "N",
      description = "Prints entries at most N levels below PATH.")
  int maxDepth = Integer.MAX_VALUE;

  @Option(
      names = {"-b", "--bytes"},
      description = "Prints bytes.")
  boolean bytes;

  @Option(
      names = {"-h", "--human-readable"},
      description = "Prints sizes such as 1.5G.")
  boolean humanReadable;

  @Option(names = "--inodes", description = "Counts entries instead of bytes.")
  boolean inodes;

  @Parameters(paramLabel = "PATH", defaultValue = "/")
  List<String> paths = new ArrayList<>();

  /** The sum over all entries so far; a subtree's total is its increase. */
  private long runningTotal;

  /** An entry with several names, or below several operands, counts only the first time. */
  private final Set<Long> countedIds = new HashSet<>();

  /** Two operands overlap only below one of them, so other entries need not be remembered. */
  private final Set<Long> operandIds = new HashSet<>();

  private boolean operandIdsFetched;

  @Override
  List<String> getOperands() {
    if (maxDepth < 0) {
      throw new IllegalArgumentException("--max-depth is " + maxDepth + "; expected at least 0");
    }
    return paths;
  }

  @Override
  void processOperand(SpateClient client, String path) throws IOException {
    if (paths.size() > 1 && !operandIdsFetched) {
      fetchOperandIds(client.withoutDirectoryTimes());
    }
    sumTree(client, path, Entries.statOperand(client, path), 0);
  }

  private void fetchOperandIds(SpateClient client) throws SpateException {
    for (String path : paths) {
      try {
        operandIds.add(Entries.statOperand(client, path).getId());
      } catch (OperationFailedException e) {
        e.throwIfTokenRefused();
        // It is reported when the operand has its turn.
      }
    }
    operandIdsFetched = true;
  }

  private void sumTree(SpateClient client, String path, Attributes attributes, int depth)
      throws IOException {
    if ((operandIds.contains(attributes.getId()) || HardLinks.getLinkCount(attributes) > 1)
        && !countedIds.add(attributes.getId())) {
      return;
    }
    long startTotal = runningTotal;
    runningTotal += inodes ? 1 : attributes.getSize();
    if (runningTotal < 0) {
      throw new IOException(path + ": the total size exceeds " + Long.MAX_VALUE + " bytes");
    }
    boolean directory = Entries.isDirectory(attributes);
    if (directory) {
      visitChildren(
          client,
          path,
          attributes.getId(),
          (childPath, child) -> sumTree(client, childPath, child, depth + 1));
    }
    if (depth == 0 || (!summarize && depth <= maxDepth && (directory || all))) {
      printLine(formatTotal(runningTotal - startTotal) + "\t" + path);
    }
  }

  private String formatTotal(long total) {
    if (!humanReadable) {
      return Long.toString(bytes || inodes ? total : Math.ceilDiv(total, 1024));
    }
    if (total < 1024) {
      return Long.toString(total);
    }
    int exponent = (63 - Long.numberOfLeadingZeros(total)) / 10;
    long tenths = (long) Math.ceil(total * 10.0 / (1L << (10 * exponent)));
    String number =
        tenths < 100 ? tenths / 10 + "." + tenths % 10 : Long.toString(Math.ceilDiv(tenths, 10));
    return number + "KMGTPE".charAt(exponent - 1);
  }
}
