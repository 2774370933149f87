package io.spatefs.simulation.check;

import com.google.protobuf.ByteString;
import io.spatefs.admin.fsck.Fsck;
import io.spatefs.admin.fsck.FsckReport;
import io.spatefs.admin.storage.InMemoryRows;
import io.spatefs.chaos.history.HistoryChecker;
import io.spatefs.chaos.history.Operation;
import io.spatefs.chaos.history.Verdict;
import io.spatefs.client.Requests;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Table;
import io.spatefs.simulation.cluster.SimulatedCluster;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.store.InMemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** The checks that end a simulation. Each throws an {@link AssertionError}. */
public final class ClusterChecker {
  private static final long CLEANUP_TIMEOUT_NANOS = 60 * Scheduler.SECOND;

  private ClusterChecker() {}

  /** Checks the clients' history alone, with {@code mask} applied to all attributes. */
  public static void checkHistory(SimulatedCluster cluster, UnaryOperator<Attributes> mask) {
    List<Operation> history =
        cluster.getHistory().stream().map(operation -> maskReply(operation, mask)).toList();
    requireValid(HistoryChecker.checkHistory(cluster.getInitialEntries(), history));
  }

  /**
   * Checks that background work ends and leaves no orphan, and that the history is linearizable and
   * ends in what the store holds. Faults and operations must have ended.
   */
  public static void checkCluster(SimulatedCluster cluster) {
    checkCluster(cluster, UnaryOperator.identity());
  }

  /**
   * Like {@link #checkCluster(SimulatedCluster)}, with {@code mask} applied to all attributes in
   * replies.
   */
  public static void checkCluster(SimulatedCluster cluster, UnaryOperator<Attributes> mask) {
    StoredNamespace stored = awaitCleanup(cluster);
    List<Operation> history = new ArrayList<>(cluster.getHistory());
    long nowNanos = cluster.getScheduler().getNanos();
    for (var listing : stored.listReachableDirectories().entrySet()) {
      ClientRequest request = Requests.list(listing.getKey(), Integer.MAX_VALUE).build();
      ClientReply reply =
          ClientReply.newBuilder()
              .setStatus(Status.OK)
              .setPage(listing.getValue().toByteString())
              .build();
      nowNanos++;
      history.add(new Operation(-1, Principal.SERVER, request, reply, nowNanos, nowNanos));
    }
    history.replaceAll(operation -> maskReply(operation, mask));
    requireValid(HistoryChecker.checkHistory(cluster.getInitialEntries(), history));
    checkStructure(cluster, stored);
  }

  private static StoredNamespace awaitCleanup(SimulatedCluster cluster) {
    Scheduler scheduler = cluster.getScheduler();
    long deadlineNanos = scheduler.getNanos() + CLEANUP_TIMEOUT_NANOS;
    StoredNamespace stored;
    do {
      scheduler.runFor(100 * Scheduler.MILLISECOND);
      stored = new StoredNamespace(cluster.getStore().getContents(), cluster.getPartitionCount());
    } while (!stored.getPendingRecords().isEmpty() && scheduler.getNanos() < deadlineNanos);
    if (!stored.getPendingRecords().isEmpty()) {
      throw new AssertionError("leftover records: " + stored.getPendingRecords());
    }
    return stored;
  }

  private static void checkStructure(SimulatedCluster cluster, StoredNamespace stored) {
    if (!stored.findOrphans().isEmpty()) {
      throw new AssertionError("orphans: " + stored.findOrphans());
    }
    new PageChecker(cluster.getStore().getContents(), cluster.getPartitionCount()).checkPages();
    TrashChecker.checkTrash(cluster.getStore().getContents(), cluster.getPartitionCount());
    runFsck(cluster);
  }

  private static Operation maskReply(Operation operation, UnaryOperator<Attributes> mask) {
    ClientReply reply = operation.reply();
    if (reply == null) {
      return operation;
    }
    UnaryOperator<ByteString> maskEncoded =
        encoded ->
            encoded.isEmpty()
                ? encoded
                : mask.apply(Messages.parse(Attributes.parser(), encoded)).toByteString();
    ListingPage page = Messages.parse(ListingPage.parser(), reply.getPage());
    ListingPage maskedPage =
        page.toBuilder()
            .clearAttributes()
            .addAllAttributes(page.getAttributesList().stream().map(maskEncoded).toList())
            .build();
    ClientReply masked =
        reply.toBuilder()
            .setAttributes(maskEncoded.apply(reply.getAttributes()))
            .setPage(maskedPage.toByteString())
            .build();
    return new Operation(
        operation.client(),
        operation.caller(),
        operation.request(),
        masked,
        operation.startNanos(),
        operation.endNanos());
  }

  /** Returns the headers and the NAMESPACE table of {@code store}. */
  public static InMemoryRows copyRows(InMemoryStore store, int partitionCount) {
    InMemoryRows rows = new InMemoryRows(partitionCount);
    for (int partition = 0; partition < partitionCount; partition++) {
      rows.getRows(partition).putAll(store.copyRows(partition, Table.NAMESPACE));
      rows.setHeader(partition, store.getState(partition).getHeader());
    }
    return rows;
  }

  /** Checks what the store holds now, which must be consistent at any instant. */
  public static void runFsck(SimulatedCluster cluster) {
    FsckReport report =
        Fsck.checkRows(copyRows(cluster.getStore().getContents(), cluster.getPartitionCount()), 1);
    if (!report.isClean()) {
      throw new AssertionError(report.toString());
    }
    checkEntryCounts(cluster);
  }

  private static void checkEntryCounts(SimulatedCluster cluster) {
    InMemoryStore store = cluster.getStore().getContents();
    for (int partition = 0; partition < cluster.getPartitionCount(); partition++) {
      PartitionHeader header =
          Messages.parse(PartitionHeader.parser(), store.getState(partition).getHeader());
      long rowCount =
          store.copyRows(partition, Table.NAMESPACE).keySet().stream()
              .filter(RecordKeys::isNamedEntryKey)
              .count();
      if (header.getEntryCountExact() && header.getEntryCount() != rowCount) {
        throw new AssertionError(
            "partition %d has %d entries, but its entry_count is %d"
                .formatted(partition, rowCount, header.getEntryCount()));
      }
    }
  }

  private static void requireValid(Verdict verdict) {
    if (!verdict.isValid()) {
      throw new AssertionError(verdict.explanation());
    }
  }
}
