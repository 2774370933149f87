package io.spatefs.client.core;

import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.RoutedInstance;
import org.jspecify.annotations.Nullable;

/** Sends everything to one namenode, and opens a second connection when an attempt fails there. */
final class LightRouter implements Router {
  /** Both namenodes may be cut off from the rest, so one is replaced if failures last this long. */
  private static final long FIRST_REPLACEMENT_INTERVAL_NANOS = 375_000_000;

  /** In an outage no namenode is better, so the interval doubles up to this. */
  private static final long MAX_REPLACEMENT_INTERVAL_NANOS = 3_000_000_000L;

  private final ClientCore core;
  private @Nullable Link primary;
  private @Nullable Link fallback;

  /** The fallback is where a namenode asked this session to move. */
  private boolean moving;

  /** Named by the latest reply, and so more likely to be running than one of an old sample. */
  private String advisedAddress = "";

  private boolean failing;
  private long failingSinceNanos;
  private long replacementIntervalNanos;
  private boolean replacedEarly;

  LightRouter(ClientCore core) {
    this.core = core;
  }

  @Override
  public @Nullable Link selectLink(
      int partition, boolean ownerRequired, @Nullable Link failedLink) {
    if (moving && fallback != null && fallback.isEstablished()) {
      swapLinks();
      closeFallback();
    }
    if (primary != null && primary.isHealthy() && primary != failedLink) {
      return primary;
    }
    if (fallback != null && fallback.isClosed()) {
      core.discovery.removeAddress(fallback.getAddress());
      closeFallback();
    } else if (recordFailure() || claimEarlyReplacement()) {
      if (fallback != null && selectEstablishedLink() == fallback) {
        // The only link that answers must not be the one that is replaced.
        swapLinks();
      }
      if (fallback != null && (!fallback.hasAnswered() || fallback.isFailing())) {
        // A namenode that only this client cannot reach stays listed, and could be drawn again.
        core.discovery.removeAddress(fallback.getAddress());
      }
      closeFallback();
    }
    if (fallback == null) {
      String address = selectAddress();
      fallback = address == null ? null : new Link(core, address);
    }
    if (fallback != null || (primary != null && primary.isClosed())) {
      swapLinks();
    }
    return primary;
  }

  @Override
  public boolean usesRelay() {
    return true;
  }

  @Override
  public boolean hasReplaced(Link link) {
    return link.isFailing()
        && ((primary != null && primary.isEstablished() && !primary.isFailing())
            || checkEarlyReplacement());
  }

  private @Nullable String selectAddress() {
    String excludedAddress = primary == null ? "" : primary.getAddress();
    String advised = advisedAddress;
    advisedAddress = "";
    return advised.isEmpty() || advised.equals(excludedAddress)
        ? core.discovery.drawAddress(this, excludedAddress)
        : advised;
  }

  /**
   * Both namenodes can be lost together, as with their zone. A failing one that the fleet no longer
   * lists is replaced at once, but only once per interval, because a sample omits live ones too.
   */
  private boolean checkEarlyReplacement() {
    if (replacedEarly
        || primary == null
        || fallback == null
        || !primary.isFailing()
        || !fallback.isFailing()
        || selectEstablishedLink() != null) {
      return false;
    }
    boolean listed = core.discovery.isListed(fallback.getAddress());
    if (listed) {
      core.discovery.refreshIfOlder(this, replacementIntervalNanos / 2);
    }
    return !listed;
  }

  private boolean claimEarlyReplacement() {
    boolean due = checkEarlyReplacement();
    replacedEarly |= due;
    return due;
  }

  /** Returns whether a link is due for replacement. */
  private boolean recordFailure() {
    long nowNanos = core.readTimeoutClock();
    boolean due = failing && nowNanos - failingSinceNanos > replacementIntervalNanos;
    if (due || !failing) {
      replacementIntervalNanos =
          due
              ? Math.min(2 * replacementIntervalNanos, MAX_REPLACEMENT_INTERVAL_NANOS)
              : FIRST_REPLACEMENT_INTERVAL_NANOS;
      failingSinceNanos = nowNanos;
      replacedEarly = false;
    }
    failing = true;
    return due;
  }

  @Override
  public @Nullable Link selectEstablishedLink() {
    if (primary != null && primary.isEstablished()) {
      return primary;
    }
    return fallback != null && fallback.isEstablished() ? fallback : null;
  }

  @Override
  public @Nullable RoutedInstance getOwner(int partition) {
    return null;
  }

  @Override
  public void applyAdvice(Link link, int partition, ClientReply reply) {
    failing &= Statuses.isRetryable(reply.getStatus());
    if (!reply.getFallbackAddress().isEmpty()) {
      advisedAddress = reply.getFallbackAddress();
    }
    String address = reply.getReconnectAddress();
    if (address.isEmpty() || link != primary || address.equals(link.getAddress())) {
      return;
    }
    if (!moving || fallback == null || fallback.isClosed()) {
      // Requests stay here until the new connection answers, so none waits for a handshake.
      closeFallback();
      fallback = new Link(core, address);
      fallback.probe();
      moving = true;
    }
  }

  private void swapLinks() {
    Link previousPrimary = primary;
    primary = fallback;
    fallback = previousPrimary;
    moving = false;
  }

  private void closeFallback() {
    if (fallback != null) {
      fallback.closeWhenIdle();
      fallback = null;
    }
  }

  @Override
  public void close() {
    closeFallback();
    swapLinks();
    closeFallback();
  }
}
