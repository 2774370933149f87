package io.spatefs.client.scan;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.spatefs.client.DirectoryTimes;
import io.spatefs.client.Futures;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.RetryableException;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Scans;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ScanCursor;
import io.spatefs.protocol.wire.ScanEntry;
import io.spatefs.protocol.wire.ScanPage;
import io.spatefs.protocol.wire.ScanRequest;
import io.spatefs.protocol.wire.ScanTicket;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Walks a subtree with many requests at once, each for many directories of one partition. The
 * servers keep no state, so a lost instance costs a retry. The walk follows no symbolic link and is
 * not atomic: it finds once each entry that stays in place, and a concurrent rename can hide or
 * repeat a subtree.
 */
public final class TreeScan {
  /** The sum of the row limits in flight. A request counts for at least 1/256 of it. */
  private static final int MAX_PENDING_ROW_COUNT = 16 * Scans.MAX_ROW_COUNT;

  private static final int MIN_REQUEST_ROW_COUNT = MAX_PENDING_ROW_COUNT / 256;

  /** A directory's next page is this many times larger, up to the limit of a request. */
  private static final int PAGE_GROWTH_FACTOR = 16;

  private static final int MAX_TICKET_RENEWAL_COUNT = 3;

  private final RequestSender sender;
  private final ScanRequest options;
  private final ScanVisitor visitor;

  /** Partitions take turns. Each has a stack, so that the walk goes deep first and stays small. */
  private final Map<Integer, Deque<Cursor>> cursorsByPartition = new LinkedHashMap<>();

  private final Queue<Batch> completedBatches = new ConcurrentLinkedQueue<>();
  private final Semaphore completions = new Semaphore(0);
  private int pendingRowCount;
  private long replyCount;
  private long entryCount;

  /** Of the reply that is being handled. */
  private List<ScanPage> pages = List.of();

  /** Runs requests. A simulation replaces the blocking calls. */
  public interface RequestSender {
    /** The future fails unless the reply is {@code OK}. */
    CompletableFuture<ClientReply> sendRequest(ClientRequest.Builder request);

    /** Called before the scan blocks until {@code condition} holds. */
    default void waitUntil(BooleanSupplier condition) {}
  }

  private record Cursor(ScannedEntry entry, int partition, ScanCursor position, int renewalCount) {}

  private record Batch(
      List<Cursor> cursors,
      int rowCount,
      long startReplyCount,
      CompletableFuture<ClientReply> reply) {}

  /** {@code options} has the fields that all requests share. */
  public TreeScan(RequestSender sender, ScanRequest options, ScanVisitor visitor) {
    this.sender = sender;
    this.options = options;
    this.visitor = visitor;
  }

  /** Walks {@code path} and returns its totals, which are 0 if the visitor has not entered it. */
  public ScannedEntry scanTree(String path, boolean followSymlink) throws IOException {
    ScannedEntry root = new ScannedEntry(null, ByteString.copyFromUtf8(path));
    addEntry(root, fetchEntry(path, followSymlink));
    while (pendingRowCount > 0 || !cursorsByPartition.isEmpty()) {
      while (pendingRowCount < MAX_PENDING_ROW_COUNT && !cursorsByPartition.isEmpty()) {
        sendBatch();
      }
      sender.waitUntil(() -> !completedBatches.isEmpty());
      completions.acquireUninterruptibly();
      handleBatch(completedBatches.remove());
      visitor.reportProgress(entryCount);
    }
    return root;
  }

  private ScanEntry fetchEntry(String path, boolean followSymlink) throws SpateException {
    CompletableFuture<ClientReply> reply =
        Futures.catchInvalidPath(
            () ->
                sender.sendRequest(
                    ClientRequest.newBuilder()
                        .setPath(SpatePath.parse(path).encode())
                        .setFollowSymlink(followSymlink)
                        .setScan(options)));
    sender.waitUntil(reply::isDone);
    return Futures.join(reply).getScanPages(0).getEntries(0);
  }

  private void sendBatch() {
    int partition = cursorsByPartition.keySet().iterator().next();
    Deque<Cursor> stack = requireNonNull(cursorsByPartition.remove(partition));
    List<Cursor> cursors = new ArrayList<>();
    ScanRequest.Builder scan = options.toBuilder();
    int rowCount = 0;
    while (!stack.isEmpty()
        && rowCount + stack.getFirst().position.getRowLimit() <= Scans.MAX_ROW_COUNT) {
      Cursor cursor = stack.removeFirst();
      cursors.add(cursor);
      scan.addCursors(cursor.position);
      rowCount += cursor.position.getRowLimit();
    }
    if (!stack.isEmpty()) {
      cursorsByPartition.put(partition, stack);
    }
    rowCount = Math.max(rowCount, MIN_REQUEST_ROW_COUNT);
    pendingRowCount += rowCount;
    CompletableFuture<ClientReply> reply =
        sender.sendRequest(Requests.addressPartition(partition).setScan(scan));
    Batch batch = new Batch(cursors, rowCount, replyCount, reply);
    var unused =
        reply.whenComplete(
            (result, failure) -> {
              completedBatches.add(batch);
              completions.release();
            });
  }

  private void handleBatch(Batch batch) throws IOException {
    pendingRowCount -= batch.rowCount;
    ClientReply reply;
    try {
      reply = Futures.join(batch.reply);
    } catch (RetryableException e) {
      // Busy servers delay a scan by design, so its deadline bounds the time without any reply.
      if (replyCount == batch.startReplyCount) {
        throw e;
      }
      batch.cursors.forEach(this::pushCursor);
      return;
    }
    replyCount++;
    pages = reply.getScanPagesList();
    for (int index = 0; index < batch.cursors.size(); index++) {
      handlePage(batch.cursors.get(index), pages.get(index));
    }
  }

  private void handlePage(Cursor cursor, ScanPage page) throws IOException {
    ScannedEntry entry = cursor.entry;
    ScanCursor position = cursor.position;
    if (page.getTicketRefused()) {
      renewTicket(cursor);
      return;
    }
    if (position.getTicket().getKind() == ScanTicket.Kind.INODE) {
      if (page.getEntriesCount() == 0) {
        skipEntry(entry);
      } else {
        addEntry(entry, page.getEntries(0));
      }
      return;
    }
    entry.childChangeMicros = Math.max(entry.childChangeMicros, page.getChildChangeMicros());
    if (!entry.readsChildren) {
      completeStep(entry);
      return;
    }
    if (!page.getLastName().isEmpty()) {
      entry.pendingCount++;
      int rowLimit = Math.min(Scans.MAX_ROW_COUNT, PAGE_GROWTH_FACTOR * position.getRowLimit());
      ScanCursor next =
          position.toBuilder()
              .setTicket(page.hasTicket() ? page.getTicket() : position.getTicket())
              .setStartAfter(page.getLastName())
              .setRowLimit(rowLimit)
              .build();
      pushCursor(new Cursor(entry, cursor.partition, next, 0));
    }
    entry.addTotals(0, page.getFileCount(), page.getSize());
    entryCount += page.getFileCount() + page.getEntriesCount();
    if (page.getNamesCount() > 0) {
      visitor.visitNames(entry, page.getNamesList());
    }
    for (ScanEntry child : page.getEntriesList()) {
      entry.pendingCount++;
      addEntry(new ScannedEntry(entry, child.getName()), child);
    }
    completeStep(entry);
  }

  private void addEntry(ScannedEntry entry, ScanEntry scanned) throws IOException {
    ScanTicket.Kind kind = scanned.getTicket().getKind();
    if (kind == ScanTicket.Kind.INODE) {
      startCursors(entry, scanned);
      return;
    }
    entry.attributes = Messages.parse(Attributes.parser(), scanned.getAttributes());
    if (!visitor.enterEntry(entry)) {
      skipEntry(entry);
      return;
    }
    boolean directory = entry.isDirectory();
    entry.addTotals(directory ? 1 : 0, directory ? 0 : 1, entry.attributes.getSize());
    entry.pendingCount = 1;
    entry.readsChildren = directory && visitor.needsChildren(entry);
    if (entry.readsChildren && kind != ScanTicket.Kind.DIRECTORY) {
      entry.readsChildren = false;
      visitor.handleFailure(createDenial(entry));
    }
    if (entry.readsChildren || (directory && options.getWithDirectoryTimes())) {
      entry.pendingCount += scanned.getPartitionsCount();
      startCursors(entry, scanned);
    }
    completeStep(entry);
  }

  private static OperationFailedException createDenial(ScannedEntry directory) {
    return new OperationFailedException(
        Status.PERMISSION_DENIED, "list " + directory.getPath() + ": permission denied");
  }

  private void startCursors(ScannedEntry entry, ScanEntry scanned) throws IOException {
    ScanCursor position =
        ScanCursor.newBuilder()
            .setTicket(scanned.getTicket())
            .setRowLimit(Scans.MIN_ROW_LIMIT)
            .build();
    for (int partition : scanned.getPartitionsList()) {
      Cursor cursor = new Cursor(entry, partition, position, 0);
      if (scanned.getPageIndex() == 0) {
        pushCursor(cursor);
      } else {
        handlePage(cursor, pages.get(scanned.getPageIndex()));
      }
    }
  }

  private void pushCursor(Cursor cursor) {
    cursorsByPartition
        .computeIfAbsent(cursor.partition, partition -> new ArrayDeque<>())
        .addFirst(cursor);
  }

  /** Passes the permission checks of the entry's path again. */
  private void renewTicket(Cursor cursor) throws IOException {
    ScannedEntry entry = cursor.entry;
    if (cursor.renewalCount == MAX_TICKET_RENEWAL_COUNT) {
      throw new OperationFailedException(
          Status.PERMISSION_DENIED,
          "scan " + entry.getPath() + ": the servers refuse their tickets");
    }
    ScanEntry current = ScanEntry.getDefaultInstance();
    try {
      current = fetchEntry(entry.getPath(), entry.getDepth() == 0);
    } catch (OperationFailedException e) {
      e.throwIfTokenRefused();
      if (e.getStatus() != Status.NOT_FOUND && e.getStatus() != Status.NOT_DIRECTORY) {
        visitor.handleFailure(e);
      }
    }
    ScanTicket expired = cursor.position.getTicket();
    boolean found =
        Messages.parse(Attributes.parser(), current.getAttributes()).getId() == expired.getId();
    if (expired.getKind() == ScanTicket.Kind.INODE) {
      if (found) {
        addEntry(entry, current);
      } else {
        skipEntry(entry);
      }
    } else if (!found) {
      completeStep(entry);
    } else {
      if (entry.readsChildren && current.getTicket().getKind() != ScanTicket.Kind.DIRECTORY) {
        visitor.handleFailure(createDenial(entry));
      }
      ScanCursor position = cursor.position.toBuilder().setTicket(current.getTicket()).build();
      pushCursor(new Cursor(entry, cursor.partition, position, cursor.renewalCount + 1));
    }
  }

  private void skipEntry(ScannedEntry entry) throws IOException {
    completeStep(entry.getParent());
  }

  /** Ends one pending step of {@code start}, and leaves each entry that is then complete. */
  private void completeStep(@Nullable ScannedEntry start) throws IOException {
    for (ScannedEntry entry = start;
        entry != null && --entry.pendingCount == 0;
        entry = entry.getParent()) {
      if (entry.isDirectory() && options.getWithDirectoryTimes()) {
        long micros =
            EntryRows.getChildChangeMicros(
                EntryRows.fromAttributes(entry.attributes), entry.childChangeMicros);
        entry.attributes = DirectoryTimes.apply(entry.attributes, micros);
      }
      visitor.leaveEntry(entry);
      ScannedEntry parent = entry.getParent();
      if (parent != null) {
        parent.addTotals(entry.getDirectoryCount(), entry.getFileCount(), entry.getSize());
      }
    }
  }
}
