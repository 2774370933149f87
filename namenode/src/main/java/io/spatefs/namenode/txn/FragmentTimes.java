package io.spatefs.namenode.txn;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.txn.DirectoryReads.ChildChange;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Reads the child change time of split directories from all their fragments (F4). */
public final class FragmentTimes {

  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  private final EventLoop loop;
  private final PeerClient peers;

  /** For each directory with a query in flight, the query that later readers share. */
  private final Map<Long, Query> nextQueries = new HashMap<>();

  /** A request to all fragments, which is sent after the arrival of every reader that uses it. */
  static final class Query {

    private final WaitList waiters = new WaitList();
    private long lastChangeMicros;
    private int missingReplyCount;

    private Query(EntryRow directory) {

      missingReplyCount = directory.getFragmentPartitionsCount();
    }
  }

  /** A reader's query, and the directory's entry and the time when it joined that. */
  record Subscription(Query query, EntryRow directory, long timeMicros) {}

  public FragmentTimes(EventLoop loop, PeerClient peers) {
    this.loop = loop;
    this.peers = peers;
  }

  ChildChange readChildChange(OwnerTransaction transaction, EntryRow directory) {

    Subscription earlier = transaction.getTimeSubscription();
    if (earlier != null
        && earlier.directory.getId() == directory.getId()
        && earlier.query.missingReplyCount == 0) {
      long micros = earlier.query.lastChangeMicros;
      if (earlier.directory.getCtimeMicros() == directory.getCtimeMicros()
          || directory.getCtimeMicros() <= micros) {
        return new ChildChange(directory, micros);
      }
      // The newer entry may follow a child change that the query has missed.
      if (micros <= earlier.timeMicros) {
        return new ChildChange(earlier.directory, micros);
      }
    }
    Query query = nextQueries.get(directory.getId());
    if (query == null) {
      query = new Query(directory);
      sendQuery(directory, query);
    }
    transaction.setTimeSubscription(
        new Subscription(query, directory, transaction.getTimeMicros()));
    throw transaction.suspendOn(query.waiters);
  }

  private void sendQuery(EntryRow directory, Query query) {
    nextQueries.put(directory.getId(), new Query(directory));
    Fragments.listFragments(directory)
        .forEach(fragment -> queryFragment(directory, fragment, query));
  }

  /** Repeats only a refused request: a bound on pending requests may never admit all at once. */
  private void queryFragment(EntryRow directory, EntryRow fragment, Query query) {
    peers.call(
        PeerClient.createRequest(fragment, Name.MIN).setReadChildChangeTime(true),
        reply -> {
          if (reply.getStatus() != Status.OK) {
            loop.schedule(RETRY_DELAY, () -> queryFragment(directory, fragment, query));
            return;
          }
          query.lastChangeMicros = Math.max(query.lastChangeMicros, reply.getChildChangeMicros());
          if (--query.missingReplyCount == 0) {
            endQuery(directory, query);
          }
        });
  }

  private void endQuery(EntryRow directory, Query query) {
    Query next = Objects.requireNonNull(nextQueries.remove(directory.getId()));
    query.waiters.wakeAll();
    if (!next.waiters.isEmpty()) {
      sendQuery(directory, next);
    }
  }
}
