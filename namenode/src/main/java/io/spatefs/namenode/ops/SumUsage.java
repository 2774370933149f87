package io.spatefs.namenode.ops;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.DirectorySummary;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.UsageRange;
import io.spatefs.protocol.wire.UsageReply;
import io.spatefs.protocol.wire.UsageScan;
import io.spatefs.protocol.wire.UsageTotals;
import java.util.ArrayList;
import java.util.List;

/**
 * Sums a bounded part of a subtree by rounds of parallel {@link ScanUsage} calls, and returns the
 * ranges that remain. A later run continues after the completed rounds, whose results are durable.
 */
final class SumUsage extends ClientOperation {
  private static final int MAX_ROUND_COUNT = 8;
  private static final int MAX_SCANS_PER_ROUND = 64;
  private static final int MAX_ENTRIES_PER_ROUND = 8192;

  /** A stack: going deep first leaves few and large remainders. */
  private final List<Scan> pendingScans = new ArrayList<>();

  /** A stack of the completed scans that have unvisited subdirectories. */
  private final List<Parent> parents = new ArrayList<>();

  private final UsageReply.Builder usage = UsageReply.newBuilder();
  private List<PartitionRequest> calls = List.of();
  private boolean started;
  private int roundCount;

  /** {@code names} lead from the request's path to {@code directory}. */
  private record Scan(List<ByteString> names, EntryRow directory, UsageRange range) {}

  private record Subdirectory(ByteString name, EntryRow entry) {}

  private record Parent(Scan scan, List<Subdirectory> unvisited) {}

  SumUsage(ClientRequest request, Principal principal) {
    super(request, principal);
    UsageRange range = request.getSumUsage();
    Arguments.require(
        Math.max(range.getStartName().size(), range.getEndName().size())
                <= SpatePath.MAX_ESCAPED_NAME_BYTES + 1
            && Name.decode(range.getStartName()).isBefore(getEnd(range))
            && !Name.MAX.isBefore(getEnd(range)),
        "start_name and end_name are not a range of names");
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    if (!started) {
      EntryRow directory = transaction.resolveDirectory(principal, path);
      requireExpectedId(directory);
      Permissions.requireAccess(principal, directory, Permissions.READ);
      Arguments.requirePartition(transaction, request.getSumUsage().getPartition());
      addScans(new Scan(List.of(), directory, request.getSumUsage()));
      started = true;
      prepareRound();
    }
    while (!calls.isEmpty()) {
      List<PartitionReply> replies = transaction.callAll(calls);
      List<Scan> scans = List.copyOf(getRoundScans());
      getRoundScans().clear();
      for (int index = 0; index < scans.size(); index++) {
        addResult(scans.get(index), replies.get(index));
      }
      calls = List.of();
      if (++roundCount < MAX_ROUND_COUNT) {
        prepareRound();
      }
    }
    pendingScans.forEach(scan -> addRemainder(scan, scan.range.getPartition()));
    parents.forEach(this::addRemainders);
    return ClientReply.newBuilder().setStatus(Status.OK).setUsage(usage);
  }

  private void prepareRound() {
    while (pendingScans.size() < MAX_SCANS_PER_ROUND && !parents.isEmpty()) {
      Parent parent = parents.getLast();
      Subdirectory child = parent.unvisited.removeLast();
      if (parent.unvisited.isEmpty()) {
        parents.removeLast();
      }
      List<ByteString> names = new ArrayList<>(parent.scan.names);
      names.add(child.name);
      Scan scan = new Scan(names, child.entry, UsageRange.getDefaultInstance());
      if (principal.hasAccess(parent.scan.directory, Permissions.EXECUTE)
          && principal.hasAccess(child.entry, Permissions.READ)) {
        addScans(scan);
      } else {
        addRemainder(scan, child.entry.getChildPartition());
      }
    }
    List<Scan> scans = getRoundScans();
    calls =
        scans.stream().map(scan -> createCall(scan, MAX_ENTRIES_PER_ROUND / scans.size())).toList();
  }

  private List<Scan> getRoundScans() {
    return pendingScans.subList(
        Math.max(0, pendingScans.size() - MAX_SCANS_PER_ROUND), pendingScans.size());
  }

  private void addScans(Scan scan) {
    if (scan.range.hasPartition()) {
      pendingScans.add(scan);
      return;
    }
    for (EntryRow fragment : Fragments.listFragments(scan.directory)) {
      pendingScans.add(
          withRange(scan, scan.range.toBuilder().setPartition(fragment.getChildPartition())));
    }
  }

  private void addResult(Scan scan, PartitionReply reply) {
    if (reply.getStatus() != Status.OK) {
      throw new OperationException(reply.getStatus());
    }
    DirectorySummary summary = reply.getSummary();
    UsageTotals.Builder totals = usage.getTotalsBuilder();
    totals
        .setEntryCount(totals.getEntryCount() + summary.getTotals().getEntryCount())
        .setByteCount(totals.getByteCount() + summary.getTotals().getByteCount())
        .putAllLinkedFileSizes(summary.getTotals().getLinkedFileSizesMap());
    if (Name.decode(summary.getEndName()).isBefore(getEnd(scan.range))) {
      pendingScans.add(withRange(scan, scan.range.toBuilder().setStartName(summary.getEndName())));
    }
    ListingPage page = summary.getSubdirectories();
    List<Subdirectory> subdirectories = new ArrayList<>();
    for (int index = 0; index < page.getNamesCount(); index++) {
      subdirectories.add(
          new Subdirectory(
              page.getNames(index), Messages.parse(EntryRow.parser(), page.getAttributes(index))));
    }
    if (!subdirectories.isEmpty()) {
      parents.add(new Parent(scan, subdirectories));
    }
  }

  private void addRemainders(Parent parent) {
    for (List<Subdirectory> part : Lists.partition(parent.unvisited, MAX_SCANS_PER_ROUND)) {
      addRemainder(
          withRange(
              parent.scan,
              parent.scan.range.toBuilder()
                  .setStartName(part.getFirst().name)
                  .setEndName(Name.decode(part.getLast().name).getSuccessor().encode())
                  .setChildrenCounted(true)),
          part.getLast().entry.getChildPartition());
    }
  }

  private void addRemainder(Scan scan, int requestPartition) {
    usage
        .addRemaindersBuilder()
        .setRequestPartition(requestPartition)
        .addAllNames(scan.names)
        .setDirectoryId(scan.directory.getId())
        .setRange(scan.range);
  }

  private static PartitionRequest createCall(Scan scan, int limit) {
    EntryRow part = Fragments.getFragment(scan.directory, scan.range.getPartition());
    return PeerClient.createRequest(part, Name.decode(scan.range.getStartName()))
        .setScanUsage(
            UsageScan.newBuilder()
                .setEndName(getEnd(scan.range).encode())
                .setLimit(limit)
                .setChildrenCounted(scan.range.getChildrenCounted()))
        .build();
  }

  private static Scan withRange(Scan scan, UsageRange.Builder range) {
    return new Scan(scan.names, scan.directory, range.build());
  }

  private static Name getEnd(UsageRange range) {
    return range.getEndName().isEmpty() ? Name.MAX : Name.decode(range.getEndName());
  }
}
