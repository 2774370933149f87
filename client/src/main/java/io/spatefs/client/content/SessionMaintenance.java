package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import io.spatefs.client.SpateClient;
import io.spatefs.client.session.SessionRequests;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ExpiryRule;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.Pin;
import io.spatefs.protocol.wire.SessionCredential;
import io.spatefs.protocol.wire.SessionReply;
import io.spatefs.protocol.wire.SessionRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The collector's work on client sessions. It contacts all partitions only after one has ended. */
final class SessionMaintenance {
  private final SpateClient client;
  private final ParallelTasks tasks;
  private final long timeoutMicros;

  /** The oldest pinned version of each open file that was opened before {@code completeMicros}. */
  record Pins(Map<Long, Long> versionsByFileId, long completeMicros) {
    boolean holds(Garbage garbage) {
      return versionsByFileId.getOrDefault(garbage.getFileId(), Long.MAX_VALUE)
          < garbage.getVersion();
    }
  }

  SessionMaintenance(SpateClient client, Duration leaseTimeout, ParallelTasks tasks) {
    this.client = client;
    this.tasks = tasks;
    timeoutMicros = TimeUnit.MICROSECONDS.convert(leaseTimeout);
  }

  /** Waits until the partitions of all sessions answer. Expires nothing. */
  void contactPartitions() throws IOException {
    listSessions(Long.MAX_VALUE);
  }

  /** Ends the overdue sessions, and removes the writers, locks and pins of all that have ended. */
  void removeDeadSessions() throws IOException {
    List<SessionReply> pages = listSessions(timeoutMicros);
    List<Long> endedIds =
        pages.stream().flatMap(page -> page.getEndedSessionIdsList().stream()).distinct().toList();
    if (endedIds.isEmpty()) {
      return;
    }
    List<ClientRequest.Builder> expiries =
        readPages(pages.get(0).getPartitionCount(), SessionRequests::sweepSessions).stream()
            .flatMap(page -> page.getDeadWritersList().stream())
            .map(
                writer ->
                    SessionRequests.expireWriter(
                        writer.getPartition(), writer.getToken(), writer.getSessionId()))
            .toList();
    tasks.runAll(expiries, client::execute);
    readPages(
        endedIds.size(),
        (index, startName) ->
            SessionRequests.changeSession(
                SessionCredential.newBuilder().setId(endedIds.get(index)).build(),
                SessionRequest.Action.REMOVE));
  }

  /** {@code startMicros} is a fleet time before this call. */
  Pins readPins(long startMicros) throws IOException {
    List<SessionReply> pages = listSessions(timeoutMicros);
    return new Pins(
        pages.stream()
            .flatMap(page -> page.getPinsList().stream())
            .collect(Collectors.toMap(Pin::getFileId, Pin::getVersion, Math::min)),
        pages.stream()
            .flatMap(page -> page.getHoldSinceMicrosList().stream())
            .reduce(startMicros, Math::min));
  }

  private List<SessionReply> listSessions(long expiryMicros) throws IOException {
    // A live client renews at least four times per timeout, and so is never marked.
    ExpiryRule rule =
        ExpiryRule.newBuilder()
            .setTimeoutMicros(expiryMicros)
            .setMarkDelayMicros(expiryMicros / 2)
            .build();
    return readPages(
        SessionKeys.SLOT_COUNT,
        (slot, startName) -> SessionRequests.listSessions(slot, rule, startName));
  }

  /** Returns all pages of {@code scanCount} scans. {@code requestFactory} gets the index of one. */
  private List<SessionReply> readPages(
      int scanCount, BiFunction<Integer, ByteString, ClientRequest.Builder> requestFactory)
      throws IOException {
    Collection<SessionReply> pages = new ConcurrentLinkedQueue<>();
    tasks.runAll(
        IntStream.range(0, scanCount).boxed().toList(),
        index -> {
          SessionReply page = SessionReply.getDefaultInstance();
          do {
            page = client.execute(requestFactory.apply(index, page.getNextName())).getSession();
            pages.add(page);
          } while (page.getHasMore());
        });
    return List.copyOf(pages);
  }
}
