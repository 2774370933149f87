package io.spatefs.cli.fs;

import io.spatefs.cli.Sizes;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.client.scan.ScannedEntry;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Scans;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryFilter;
import io.spatefs.protocol.wire.ScanRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "du", description = "Sums the sizes of files by directory, in KiB rounded up.")
final class DuCommand extends ScanCommand {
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

  @Option(
      names = {"-c", "--total"},
      description = "Prints the sum of all PATHs last.")
  boolean printsTotal;

  @Option(
      names = {"-0", "--null"},
      description = "Ends each line with NUL.")
  boolean nulTerminated;

  @Option(
      names = {"-k", "--apparent-size"},
      description = "Has no effect: sizes are apparent, and in KiB.")
  boolean defaultUnits;

  @Parameters(paramLabel = "PATH", defaultValue = "/")
  List<String> paths = new ArrayList<>();

  /** An entry with several names, or below several operands, counts only the first time. */
  private final Set<Long> countedIds = new HashSet<>();

  /** Two operands overlap only below one of them, so other entries need not be remembered. */
  private final Set<Long> operandIds = new HashSet<>();

  private boolean operandIdsFetched;
  private boolean hasFileOperand;
  private long grandTotal;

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
    ScanRequest.Builder options = ScanRequest.newBuilder();
    if ((all && !summarize) || hasFileOperand) {
      options.setFilter(EntryFilter.getDefaultInstance()).setWithAttributes(true);
    }
    scanTree(client, path, options);
  }

  @Override
  void finishOperands() throws IOException {
    if (printsTotal) {
      addLine(formatTotal("total", grandTotal) + "\t", "total", nulTerminated);
      flushOutput();
    }
  }

  private void fetchOperandIds(SpateClient client) throws SpateException {
    for (String path : paths) {
      try {
        Attributes operand = Entries.statOperand(client, path);
        operandIds.add(operand.getId());
        hasFileOperand |= !Entries.isDirectory(operand);
      } catch (OperationFailedException e) {
        e.throwIfTokenRefused();
        // It is reported when the operand has its turn.
      }
    }
    operandIdsFetched = true;
  }

  @Override
  public boolean enterEntry(ScannedEntry entry) {
    Attributes attributes = entry.getAttributes();
    return (!operandIds.contains(attributes.getId()) && HardLinks.getLinkCount(attributes) == 1)
        || countedIds.add(attributes.getId());
  }

  @Override
  public void leaveEntry(ScannedEntry entry) throws IOException {
    long total = inodes ? entry.getDirectoryCount() + entry.getFileCount() : entry.getSize();
    int depth = entry.getDepth();
    if (depth == 0 || (!summarize && depth <= maxDepth && (entry.isDirectory() || all))) {
      String path = entry.getPath();
      addLine(formatTotal(path, total) + "\t", path, nulTerminated);
    }
    if (depth == 0) {
      grandTotal = Scans.addSizes(grandTotal, total);
    }
  }

  private String formatTotal(String path, long total) throws IOException {
    if (total < 0) {
      throw new IOException(path + ": the total size exceeds " + Long.MAX_VALUE + " bytes");
    }
    return humanReadable
        ? Sizes.formatSize(total)
        : Long.toString(bytes || inodes ? total : Math.ceilDiv(total, 1024));
  }
}
