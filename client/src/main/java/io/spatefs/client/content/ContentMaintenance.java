package io.spatefs.client.content;

import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.OpenForWriteRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The first part of a collector's pass: the work on live files, and the reading of the pins. */
final class ContentMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContentMaintenance.class);

  private final SpateClient client;
  private final FileContents contents;
  private final long leaseTimeoutMicros;
  private final BitSet garbageFreePartitions = new BitSet();
  private Duration partitionDelay = Duration.ZERO;

  /** The oldest pinned version of each open file that was opened before {@code completeMicros}. */
  record Pins(Map<Long, Long> versionsByFileId, long completeMicros) {
    boolean holds(Garbage garbage) {
      return versionsByFileId.getOrDefault(garbage.getFileId(), Long.MAX_VALUE)
          < garbage.getVersion();
    }
  }

  ContentMaintenance(SpateClient client, BlobStore blobStore, Duration leaseTimeout) {
    this.client = client;
    contents = new FileContents(client, blobStore);
    leaseTimeoutMicros = TimeUnit.MICROSECONDS.convert(leaseTimeout);
  }

  void setPartitionDelay(Duration delay) {
    partitionDelay = delay;
  }

  Pins startPass() throws SpateException {
    List<EntryLocator> dueEntries = new ArrayList<>();
    Pins pins = readRecords(leaseTimeoutMicros, dueEntries);
    if (dueEntries.isEmpty()) {
      return pins;
    }
    for (EntryLocator entry : dueEntries) {
      try {
        maintainEntry(entry);
      } catch (IOException e) {
        LOGGER.warn(
            "a file in directory {} was not maintained: {}", entry.getDirectoryId(), e.toString());
      }
    }
    contents.close();
    // Only pins that are read now allow this pass to collect what the maintenance has left.
    return readRecords(leaseTimeoutMicros, new ArrayList<>());
  }

  /** Returns whether {@code partition} had no garbage when its pins were last read. */
  boolean wasGarbageFree(int partition) {
    return garbageFreePartitions.get(partition);
  }

  /** Expires nothing. */
  void contactAllPartitions() throws SpateException {
    readRecords(Long.MAX_VALUE, new ArrayList<>());
  }

  private Pins readRecords(long timeoutMicros, List<EntryLocator> dueEntries)
      throws SpateException {
    Map<Long, Long> versionsByFileId = new HashMap<>();
    long completeMicros =
        client.withoutDirectoryTimes().execute(Requests.stat(SpatePath.ROOT)).getTimestampMicros();
    int partitionCount = 1;
    for (int partition = 0; partition < partitionCount; partition++) {
      LockSupport.parkNanos(partitionDelay.toNanos());
      ClientRequest.Builder request = ContentCalls.createRequest(partition);
      request.getListContentRecordsBuilder().setMinAgeMicros(timeoutMicros);
      do {
        ContentReply page = client.execute(request).getContent();
        partitionCount = page.getPartitionCount();
        garbageFreePartitions.set(partition, page.getGarbageEmpty());
        page.getPinsList()
            .forEach(pin -> versionsByFileId.merge(pin.getFileId(), pin.getVersion(), Math::min));
        completeMicros =
            page.getIncompleteSinceMicrosList().stream().reduce(completeMicros, Math::min);
        dueEntries.addAll(page.getMaintainedEntriesList());
        request.getListContentRecordsBuilder().setStartKey(page.getNextKey());
      } while (!request.getListContentRecords().getStartKey().isEmpty());
    }
    return new Pins(versionsByFileId, completeMicros);
  }

  private void maintainEntry(EntryLocator entry) throws IOException {
    ClientRequest.Builder request = ContentCalls.createRequest(entry);
    request.getMaintainContentBuilder().setMinAgeMicros(leaseTimeoutMicros);
    FileContent remaining;
    do {
      remaining = client.execute(request).getContent().getContent();
    } while (remaining.getDetachedPagesCount() > 0);
    if (remaining.getCompactionRequested()) {
      try (OpenFile file =
          contents.openForWrite(
              ContentCalls.createRequest(entry)
                  .setOpenForWrite(OpenForWriteRequest.getDefaultInstance()))) {
        file.compact();
      }
    }
  }
}
