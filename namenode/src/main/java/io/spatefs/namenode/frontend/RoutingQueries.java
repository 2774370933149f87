package io.spatefs.namenode.frontend;

import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RoutingReply;
import io.spatefs.protocol.wire.RoutingRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** Answers clients' requests for routes. A long poll gets a new table as soon as it arrives. */
public final class RoutingQueries {
  /** Below the time after which a client asks another namenode. */
  private static final Duration LONG_POLL_TIMEOUT = Duration.ofMillis(60);

  private final Environment environment;
  private final FleetView fleet;

  /** At most one per connection. */
  private final Map<Connection, Query> longPolls = new LinkedHashMap<>();

  private record Query(long callId, RoutingRequest request) {}

  public RoutingQueries(Environment environment, FleetView fleet) {
    this.environment = environment;
    this.fleet = fleet;
  }

  public void handleRequest(Connection connection, long callId, RoutingRequest request) {
    Query query = new Query(callId, request);
    if (request.getAwaitChange()
        && request.getKnownVersion() == fleet.getRouting().getVersion()
        && longPolls.putIfAbsent(connection, query) == null) {
      environment
          .loop()
          .schedule(
              LONG_POLL_TIMEOUT,
              () -> {
                if (longPolls.remove(connection, query)) {
                  sendReply(connection, query);
                }
              });
    } else {
      sendReply(connection, query);
    }
  }

  public void onRoutingChange() {
    longPolls.forEach(this::sendReply);
    longPolls.clear();
  }

  private void sendReply(Connection connection, Query query) {
    RoutingReply.Builder reply =
        fleet
            .getRouting()
            .answerRequest(
                query.request,
                environment.options().partitionCount(),
                environment.clock().readMicros(),
                environment.loop().getRandom())
            .toBuilder()
            .setLeaseDurationNanos(environment.lease().getTimeouts().leaseNanos())
            .setLeaseLapsed(!fleet.hasValidLease() || !fleet.isListed(fleet.getInstanceId()));
    connection.reply(query.callId, Envelope.newBuilder().setRoutingReply(reply));
  }
}
