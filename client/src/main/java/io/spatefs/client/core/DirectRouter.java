package io.spatefs.client.core;

import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.RoutedInstance;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends to the owner or a read replica, and through another namenode while that one is silent. */
final class DirectRouter implements Router {
  private static final long RECONNECT_INTERVAL_NANOS = 250_000_000;
  private static final long MAX_ACTIVE_SILENCE_NANOS = 20_000_000;

  private final ClientCore core;
  private final Map<String, Link> links = new LinkedHashMap<>();
  private long tableVersion;

  DirectRouter(ClientCore core) {
    this.core = core;
  }

  @Override
  public @Nullable Link selectLink(
      int partition, boolean ownerRequired, @Nullable Link failedLink) {
    RoutingView view = core.discovery.getView();
    if (view.getVersion() != tableVersion) {
      tableVersion = view.getVersion();
      removeUnlistedLinks(view);
    }
    RoutedInstance target = view.getOwner(partition);
    if (!ownerRequired && failedLink == null) {
      List<RoutedInstance> replicas = view.getReadReplicas(partition);
      int index = replicas.isEmpty() ? 0 : core.loop.getRandom().nextInt(replicas.size() + 1);
      if (index < replicas.size() && getLink(replicas.get(index)).isHealthy()) {
        target = replicas.get(index);
      }
    }
    Link link = target == null ? null : getLink(target);
    if (link != null && link.isHealthy() && link != failedLink) {
      return link.hasAnswered() || failedLink != null ? link : bypassHandshake(link);
    }
    core.discovery.requestRefresh(this);
    if (link != null && link.isEstablished()) {
      return link;
    }
    Link relay = selectEstablishedLink();
    if (relay == null) {
      relay = findLink(this::getLink, Link::isHealthy);
    }
    return relay != null || link == null || link.isClosed() ? relay : link;
  }

  /** One more hop is quicker than the round trips of a handshake, in which a new server is slow. */
  private Link bypassHandshake(Link connecting) {
    Link relay = findActiveLink();
    if (relay == null) {
      return connecting;
    }
    connecting.sendPing();
    return relay;
  }

  @Override
  public @Nullable Link selectEstablishedLink() {
    Link active = findActiveLink();
    return active != null ? active : findLink(this::findOpenedLink, Link::isEstablished);
  }

  private @Nullable Link findOpenedLink(RoutedInstance instance) {
    return links.get(instance.getAddress());
  }

  /** A namenode that has just frozen is not suspected yet, and asking it would cost a timeout. */
  private @Nullable Link findActiveLink() {
    long nowNanos = core.readTimeoutClock();
    return findLink(
        this::findOpenedLink,
        link -> link.isEstablished() && link.getSilenceNanos(nowNanos) < MAX_ACTIVE_SILENCE_NANOS);
  }

  /** Searches the table's instances, starting at a random one. */
  private @Nullable Link findLink(
      Function<RoutedInstance, @Nullable Link> lookup, Predicate<Link> filter) {
    List<RoutedInstance> instances = core.discovery.getView().getTable().getInstancesList();
    int startIndex = instances.isEmpty() ? 0 : core.loop.getRandom().nextInt(instances.size());
    for (int offset = 0; offset < instances.size(); offset++) {
      Link link = lookup.apply(instances.get((startIndex + offset) % instances.size()));
      if (link != null && filter.test(link)) {
        return link;
      }
    }
    return null;
  }

  private Link getLink(RoutedInstance instance) {
    Link previous = links.get(instance.getAddress());
    if (previous != null && !needsReconnect(previous)) {
      return previous;
    }
    Link link = new Link(core, instance.getAddress());
    links.put(instance.getAddress(), link);
    if (previous != null) {
      previous.closeWhenIdle();
      link.probe();
    }
    return link;
  }

  private boolean needsReconnect(Link link) {
    return link.isClosed()
        && link.getSilenceNanos(core.readTimeoutClock()) > RECONNECT_INTERVAL_NANOS;
  }

  private void removeUnlistedLinks(RoutingView view) {
    Map<String, Link> unlisted = new LinkedHashMap<>(links);
    view.getTable().getInstancesList().forEach(instance -> unlisted.remove(instance.getAddress()));
    unlisted.values().forEach(Link::closeWhenIdle);
    links.keySet().removeAll(unlisted.keySet());
  }

  @Override
  public @Nullable RoutedInstance getOwner(int partition) {
    return core.discovery.getView().getOwner(partition);
  }

  @Override
  public boolean hasReplaced(Link link) {
    return link.isBypassed() && selectEstablishedLink() != null;
  }

  @Override
  public void applyAdvice(Link link, int partition, ClientReply reply) {
    long version = core.discovery.getView().getVersion();
    if (reply.getRoutingVersion() > version) {
      core.discovery.requestRefresh(this);
    } else if (reply.getRoutingVersion() == version && !Statuses.isRetryable(reply.getStatus())) {
      // A relay has forwarded the attempt, by the same table.
      RoutedInstance owner = getOwner(partition);
      Link ownerLink = owner == null ? null : findOpenedLink(owner);
      if (ownerLink != null) {
        ownerLink.recordRelayedAnswer();
      }
    }
  }

  @Override
  public void close() {
    links.values().forEach(Link::closeWhenIdle);
    links.clear();
  }
}
