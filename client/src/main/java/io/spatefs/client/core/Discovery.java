package io.spatefs.client.core;

import io.spatefs.protocol.RoutingTables;
import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.Timeouts;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RoutingReply;
import io.spatefs.protocol.wire.RoutingRequest;
import io.spatefs.protocol.wire.RoutingTable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the routing table or, for a few light sessions, a sample of addresses. Asks namenodes,
 * one at a time; coordinators only at the start and when namenodes do not help.
 */
final class Discovery {
  private static final long MIN_INTERVAL_NANOS = 30_000_000;
  private static final long MAX_INTERVAL_NANOS = 1_000_000_000;
  private static final long ESTABLISHED_TIMEOUT_NANOS = 100_000_000;
  private static final long CONNECT_TIMEOUT_NANOS = 250_000_000;
  private static final long MAX_QUERY_AGE_NANOS = 5_000_000_000L;
  private static final long MAX_SAMPLE_AGE_NANOS = 1_000_000_000;
  private static final long MAX_TIME_LAG_MICROS = 1_000_000;
  private static final int FAILURES_PER_COORDINATOR_QUERY = 3;
  private static final int SAMPLE_SIZE = 16;

  /** One refusal is not final: that server may not have reloaded a rotated secret yet. */
  private static final int MAX_REFUSAL_COUNT = 3;

  private final ClientCore core;
  private final List<String> coordinatorAddresses;
  private final List<String> addresses = new ArrayList<>();

  /** Overdue queries stay open beside the next one, so that a slow server's reply still counts. */
  private final Map<Long, Query> queries = new LinkedHashMap<>();

  private RoutingView view = new RoutingView(RoutingTable.getDefaultInstance());

  private @Nullable Router requester;
  private boolean tableRequired;
  private int sessionCount;
  private int partitionCount;
  private int coordinatorIndex;
  private int unansweredCount;
  private int refusalCount;
  private long nextQueryNanos;
  private long lastReplyNanos;

  private record Query(Link link, long startNanos) {}

  Discovery(ClientCore core, EventLoop loop, List<String> coordinatorAddresses) {
    this.core = core;
    this.coordinatorAddresses = coordinatorAddresses;
    coordinatorIndex = loop.getRandom().nextInt(coordinatorAddresses.size());
    nextQueryNanos = loop.getMonotonicNanos();
  }

  void registerSession(ClientMode mode) {
    // Many light sessions would overload a sample, so they draw from all addresses of the table.
    tableRequired |= mode == ClientMode.DIRECT || ++sessionCount > SAMPLE_SIZE;
  }

  RoutingView getView() {
    return view;
  }

  /** Returns 0 before the first reply. */
  int getPartitionCount() {
    return partitionCount;
  }

  /** Returns a random namenode's address other than {@code excludedAddress}, if one is known. */
  @Nullable String drawAddress(Router router, String excludedAddress) {
    String address = null;
    if (!addresses.isEmpty()) {
      int index = core.loop.getRandom().nextInt(addresses.size());
      if (addresses.get(index).equals(excludedAddress)) {
        index = (index + 1) % addresses.size();
      }
      address = addresses.get(index).equals(excludedAddress) ? null : addresses.get(index);
    }
    if (address == null) {
      requestRefresh(router);
    } else {
      refreshIfOlder(router, MAX_SAMPLE_AGE_NANOS);
    }
    return address;
  }

  void refreshIfOlder(Router router, long maxAgeNanos) {
    if (core.readTimeoutClock() - lastReplyNanos > maxAgeNanos) {
      requestRefresh(router);
    }
  }

  /** Returns whether the latest table or sample has {@code address}. */
  boolean isListed(String address) {
    return addresses.contains(address);
  }

  void removeAddress(String address) {
    addresses.remove(address);
  }

  /** Queries as soon as the rate limit allows, on a link of {@code router} if it has one. */
  void requestRefresh(Router router) {
    requester = router;
    sendQueryIfDue(core.readTimeoutClock());
    core.scheduleCheck();
  }

  boolean isActive() {
    return requester != null || !queries.isEmpty();
  }

  void checkProgress(long nowNanos) {
    for (Iterator<Query> iterator = queries.values().iterator(); iterator.hasNext(); ) {
      Query query = iterator.next();
      if (query.link.isClosed() || nowNanos - query.startNanos > MAX_QUERY_AGE_NANOS) {
        iterator.remove();
        query.link.endCall();
        if (queries.isEmpty()) {
          nextQueryNanos = query.startNanos + drawIntervalNanos();
        }
        String refusal = query.link.getRefusal();
        if (refusal != null && ++refusalCount >= MAX_REFUSAL_COUNT) {
          requester = null;
          core.refuseCalls(
              "authentication with " + query.link.getAddress() + " failed: " + refusal);
          return;
        }
      }
    }
    sendQueryIfDue(nowNanos);
  }

  private void sendQueryIfDue(long nowNanos) {
    if (requester == null || nowNanos - nextQueryNanos < 0) {
      return;
    }
    boolean useCoordinator = ++unansweredCount % FAILURES_PER_COORDINATOR_QUERY == 0;
    Link established = useCoordinator ? null : requester.selectEstablishedLink();
    requester = null;
    Link link =
        established != null ? established : connectUnlessPending(selectServer(useCoordinator));
    long timeoutNanos = established != null ? ESTABLISHED_TIMEOUT_NANOS : CONNECT_TIMEOUT_NANOS;
    nextQueryNanos = nowNanos + Math.max(timeoutNanos, drawIntervalNanos());
    if (link == null) {
      return;
    }
    long callId = core.allocateCallId();
    queries.put(callId, new Query(link, nowNanos));
    var request =
        RoutingRequest.newBuilder()
            .setKnownVersion(view.getVersion())
            .setAwaitChange(tableRequired && established != null)
            .setAddressCount(tableRequired ? 0 : SAMPLE_SIZE);
    link.startCall(Envelope.newBuilder().setCallId(callId).setRoutingRequest(request).build());
    if (established == null) {
      link.closeWhenIdle();
    }
  }

  /** A second handshake with a slow server would only lengthen its queue. */
  private @Nullable Link connectUnlessPending(String address) {
    return queries.values().stream().anyMatch(query -> query.link.getAddress().equals(address))
        ? null
        : new Link(core, address);
  }

  private long drawIntervalNanos() {
    long ceilingNanos =
        Math.min(MAX_INTERVAL_NANOS, MIN_INTERVAL_NANOS * Math.max(1, unansweredCount));
    return core.loop.getRandom().nextLong(ceilingNanos / 2, ceilingNanos);
  }

  private String selectServer(boolean useCoordinator) {
    if (!useCoordinator && !addresses.isEmpty()) {
      return addresses.get(core.loop.getRandom().nextInt(addresses.size()));
    }
    coordinatorIndex = (coordinatorIndex + 1) % coordinatorAddresses.size();
    return coordinatorAddresses.get(coordinatorIndex);
  }

  void handleReply(long callId, RoutingReply reply, long nowNanos) {
    Query query = queries.remove(callId);
    if (query == null) {
      return;
    }
    query.link.endCall();
    refusalCount = 0;
    lastReplyNanos = nowNanos;
    if (partitionCount == 0) {
      // The calls waited for this reply, and ask again if it does not help.
      requester = null;
      core.expediteCheck();
    }
    if (reply.getLeaseDurationNanos() > 0) {
      // A short lease suits the servers' network, and this client's may be slower.
      core.timeouts =
          new Timeouts(Math.max(Timeouts.DEFAULT.leaseNanos(), reply.getLeaseDurationNanos()));
    }
    partitionCount = Math.max(partitionCount, reply.getPartitionCount());

    if (reply.getTimestampMicros() != 0
        && !reply.getLeaseLapsed()
        && reply.getTimestampMicros()
            < RoutingTables.getVersionMicros(view.getVersion()) - MAX_TIME_LAG_MICROS) {
      // Versions follow server time. After a repair has moved that back, none would replace this
      // table.
      view = new RoutingView(RoutingTable.getDefaultInstance());
    }
    if (reply.getTable().getVersion() > view.getVersion()) {
      view = new RoutingView(reply.getTable());
      core.expediteCheck();
    }
    addresses.clear();
    addresses.addAll(reply.getAddressesList());
    view.getTable().getInstancesList().forEach(instance -> addresses.add(instance.getAddress()));
    // A namenode without a lease may be cut off from the coordinators, and so never learn a new
    // table.
    if (!addresses.isEmpty() && !reply.getLeaseLapsed()) {
      unansweredCount = 0;
      queries.values().forEach(overdue -> overdue.link.cancelHandshake());
    }
    nextQueryNanos = query.startNanos + drawIntervalNanos();
    sendQueryIfDue(nowNanos);
  }

  void close() {
    requester = null;
    queries.values().forEach(query -> query.link.endCall());
    queries.clear();
  }

  String describeFailure() {
    return "no namenode is reachable through the coordinators " + coordinatorAddresses;
  }
}
