package io.spatefs.client.content;

import io.spatefs.client.Futures;
import io.spatefs.client.SpateClient;
import io.spatefs.client.session.LeasedSession;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CollectGarbageRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.Garbage;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deletes what deleted, replaced and overwritten files and dead writers leave. A record is removed
 * only after its blobs, so a collector may be killed at any time, and several may run. Needs a
 * superuser's token. Not thread-safe.
 */
public final class GarbageCollector {
  private static final int THREAD_COUNT = 64;
  private static final int PAGE_SIZE = 1000;

  /** Most records of a first page may be too recent, and are read in vain. */
  private static final int FIRST_PAGE_SIZE = 100;

  private final SpateClient client;
  private final GarbageDeleter deleter;
  private final Duration retention;
  private final ContentMaintenance maintenance;
  private final SessionMaintenance sessions;
  private final SharedHoldReader holdReader;
  private final ParallelTasks requestTasks = new ParallelTasks("collector-request", THREAD_COUNT);

  /**
   * By partition. A backup may keep millions of records, which are not read again until it ends.
   */
  private final Map<Integer, Long> skippedEndIndexes = new ConcurrentHashMap<>();

  private final Set<Long> skippingHoldIds = ConcurrentHashMap.newKeySet();

  /** Only for {@link #collectPartition(int)}. */
  private @Nullable Pass currentPass;

  private int lastPartition;

  /** Garbage that {@code withGarbage} lacks is newer than the pins, and so cannot be collected. */
  private record Pass(BitSet withGarbage, SessionMaintenance.Pins pins) {}

  public GarbageCollector(SpateClient client, BlobStore blobStore, Duration retention) {
    this(
        client, blobStore, retention, Settings.DEFAULTS.getDuration(Setting.CONTENT_LEASE_TIMEOUT));
  }

  /** Client sessions that have not been renewed for {@code leaseTimeout} expire. */
  public GarbageCollector(
      SpateClient client, BlobStore blobStore, Duration retention, Duration leaseTimeout) {
    this.client = client;
    BlobStore guardedStore = new ClusterCheck(client).guardStore(blobStore);
    deleter = new GarbageDeleter(client, guardedStore);
    this.retention = retention;
    maintenance = new ContentMaintenance(client, blobStore, requestTasks);
    sessions = new SessionMaintenance(client, leaseTimeout, requestTasks);
    holdReader = new SharedHoldReader(guardedStore);
  }

  /**
   * Waits until the partitions of sessions answer, and then until clients with {@code settings}
   * have renewed their sessions. Call it at the start and after an outage, during which they could
   * not.
   */
  public void awaitRenewals(Settings settings) throws IOException, InterruptedException {
    currentPass = null;
    sessions.contactPartitions();
    Thread.sleep(2 * LeasedSession.getRenewalInterval(settings).toMillis());
  }

  /**
   * Makes one pass: expires the dead writers, reads the pins, and collects all partitions that have
   * garbage, in parallel. Returns the number of blobs deleted.
   */
  public long collectAll() throws IOException {
    Pass pass = startPass();
    requestTasks.runAll(
        Survey.shufflePartitions(pass.withGarbage),
        partition -> collectQueue(partition, pass.pins));
    return deleter.takeDeletedCount();
  }

  /**
   * Like {@link #collectAll}, for one {@code partition}. One that is not above the previous one
   * starts a pass.
   */
  public long collectPartition(int partition) throws IOException {
    if (currentPass == null || partition <= lastPartition) {
      currentPass = startPass();
    }
    lastPartition = partition;
    if (currentPass.withGarbage.get(partition)) {
      collectQueue(partition, currentPass.pins);
    }
    return deleter.takeDeletedCount();
  }

  private Pass startPass() throws IOException {
    if (!skippingHoldIds.isEmpty()
        && !holdReader.readHolds().getIds().containsAll(skippingHoldIds)) {
      skippingHoldIds.clear();
      skippedEndIndexes.clear();
    }
    sessions.removeDeadSessions();
    Survey survey = Survey.fetchSurvey(client);
    List<EntryLocator> dueEntries = maintenance.listDueEntries(survey);
    if (!dueEntries.isEmpty()) {
      maintenance.maintainEntries(dueEntries);
      survey = Survey.fetchSurvey(client);
    }
    return new Pass(survey.withGarbage(), sessions.readPins(survey.startMicros()));
  }

  private void collectQueue(int partition, SessionMaintenance.Pins pins) throws IOException {
    boolean complete;
    do {
      complete = scanQueue(partition, pins);
    } while (!complete);
  }

  /** Returns false if another collector, or an earlier attempt, has removed records meanwhile. */
  private boolean scanQueue(int partition, SessionMaintenance.Pins pins) throws IOException {
    ClientRequest.Builder request = ContentCalls.createRequest(partition);
    // An open file that the pins lack has only later garbage.
    CollectGarbageRequest.Builder arguments =
        CollectGarbageRequest.newBuilder()
            .setStartIndex(skippedEndIndexes.getOrDefault(partition, 0L))
            .setLimit(FIRST_PAGE_SIZE)
            .setMaxTimestampMicros(
                pins.completeMicros() - TimeUnit.MICROSECONDS.convert(retention));
    long firstKeptIndex = arguments.getStartIndex() == 0 ? Long.MAX_VALUE : 0;
    ContentReply page = client.execute(request.setCollectGarbage(arguments)).getContent();
    while (page.getGarbageCount() > 0) {
      // The holds must be read after the records are fetched.
      CollectionHolds holds = holdReader.readHolds();
      if (holds.isSuspended()) {
        break;
      }
      long endIndex = page.getGarbageIndexes(page.getGarbageCount() - 1) + 1;
      CompletableFuture<ClientReply> nextPage = null;
      if (page.getHasMoreGarbage()) {
        // Removes the previous page and fetches the next, while this one's blobs are deleted.
        arguments
            .setExpectedRemovalCount(page.getGarbageRemovalCount())
            .setStartIndex(endIndex)
            .setLimit(PAGE_SIZE);
        nextPage = client.getAsyncClient().execute(request.setCollectGarbage(arguments));
        arguments.clearCollectedIndexes();
      }
      Predicate<Garbage> needed = garbage -> holds.needs(partition, garbage);
      boolean[] collected = deleter.deleteContents(page.getGarbageList(), needed.or(pins::holds));
      for (int offset = 0; offset < collected.length; offset++) {
        if (collected[offset]) {
          arguments.addCollectedIndexes(page.getGarbageIndexes(offset));
        } else {
          firstKeptIndex = Math.min(firstKeptIndex, page.getGarbageIndexes(offset));
        }
      }
      arguments.setCollectedEndIndex(Math.min(firstKeptIndex, endIndex));
      if (page.getGarbageList().stream().anyMatch(needed)) {
        skippingHoldIds.addAll(holds.getIds());
        skippedEndIndexes.put(partition, endIndex);
      }
      if (nextPage == null) {
        break;
      }
      page = Futures.join(nextPage).getContent();
    }
    if (page.getResult() != ContentReply.Result.CONFLICT
        && arguments.getCollectedIndexesCount() > 0) {
      arguments.setExpectedRemovalCount(page.getGarbageRemovalCount()).setLimit(0);
      page = client.execute(request.setCollectGarbage(arguments)).getContent();
    }
    return page.getResult() != ContentReply.Result.CONFLICT;
  }
}
