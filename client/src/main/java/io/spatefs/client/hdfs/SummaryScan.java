package io.spatefs.client.hdfs;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.spatefs.client.Futures;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.client.scan.ScanVisitor;
import io.spatefs.client.scan.ScannedEntry;
import io.spatefs.client.scan.TreeScan;
import io.spatefs.protocol.Scans;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryFilter;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.ScanRequest;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Sums a subtree, and then each directory to which its symbolic links lead. */
final class SummaryScan implements ScanVisitor {
  private static final ScanRequest OPTIONS =
      ScanRequest.newBuilder()
          .setFilter(EntryFilter.newBuilder().setTypeMask(1 << EntryType.SYMLINK_VALUE))
          .setWithAttributes(true)
          .build();

  /** So many links are followed at once. */
  private static final int MAX_PENDING_LINK_COUNT = 1000;

  private final SpateClient client;
  private final Set<Long> visitedIds = new HashSet<>();
  private final Deque<String> linkedDirectories = new ArrayDeque<>();
  private final Map<ScannedEntry, ListingPage.Builder> linksByDirectory = new LinkedHashMap<>();
  private int pendingLinkCount;
  private long directoryCount;
  private long fileCount;
  private long length;

  /** {@code client} must follow symbolic links. */
  SummaryScan(SpateClient client) {
    this.client = client;
  }

  HdfsReader.Summary summarize(SpatePath path) throws SpateException {
    scanTree(path.toString());
    while (!linkedDirectories.isEmpty()) {
      try {
        scanTree(linkedDirectories.removeFirst());
      } catch (OperationFailedException e) {
        requireRemoved(e);
      }
    }
    if (length < 0) {
      throw new OperationFailedException(
          Status.INVALID_ARGUMENT, "the total length exceeds " + Long.MAX_VALUE);
    }
    return new HdfsReader.Summary(directoryCount, fileCount, length);
  }

  private void scanTree(String path) throws SpateException {
    try {
      ScannedEntry root =
          new TreeScan(client.getAsyncClient()::execute, OPTIONS, this).scanTree(path, true);
      directoryCount += root.getDirectoryCount();
      addFiles(root.getFileCount(), root.getSize());
    } catch (IOException e) {
      // This visitor throws nothing else.
      throw (SpateException) e;
    }
    followLinks();
  }

  @Override
  public boolean enterEntry(ScannedEntry entry) throws SpateException {
    Attributes attributes = entry.getAttributes();
    if (attributes.getType() != EntryType.SYMLINK) {
      return !entry.isDirectory() || visitedIds.add(attributes.getId());
    }
    linksByDirectory
        .computeIfAbsent(
            requireNonNull(entry.getParent()),
            directory -> ListingPage.newBuilder().setDirectoryId(directory.getAttributes().getId()))
        .addNames(ByteString.copyFromUtf8(entry.getName()))
        .addAttributes(attributes.toByteString());
    if (++pendingLinkCount == MAX_PENDING_LINK_COUNT) {
      followLinks();
    }
    return false;
  }

  private void followLinks() throws SpateException {
    Map<String, CompletableFuture<List<ListedEntry>>> targetsByDirectory = new LinkedHashMap<>();
    linksByDirectory.forEach(
        (directory, links) -> {
          String path = directory.getPath();
          targetsByDirectory.put(
              path,
              Futures.catchInvalidPath(() -> ListedLinks.decodePage(client, path, links.build())));
        });
    linksByDirectory.clear();
    pendingLinkCount = 0;
    for (var targets : targetsByDirectory.entrySet()) {
      try {
        for (ListedEntry target : Futures.join(targets.getValue())) {
          if (target.attributes().getType() != EntryType.DIRECTORY) {
            addFiles(1, target.attributes().getSize());
          } else if (!visitedIds.contains(target.attributes().getId())) {
            linkedDirectories.add(targets.getKey() + "/" + target.name());
          }
        }
      } catch (OperationFailedException e) {
        requireRemoved(e);
      }
    }
  }

  private void addFiles(long count, long size) {
    fileCount += count;
    length = Scans.addSizes(length, size);
  }

  /** A directory that is removed during a walk does not fail it. */
  private static void requireRemoved(SpateException failure) throws SpateException {
    HdfsOperations.requireStatus(
        failure, Status.NOT_FOUND, Status.NOT_DIRECTORY, Status.ID_MISMATCH);
  }
}
