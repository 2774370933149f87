package io.spatefs.client.core;

import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.RoutedInstance;
import org.jspecify.annotations.Nullable;

/** Chooses the connection for each attempt. */
interface Router {
  /**
   * Returns the link for an attempt, or null if no namenode is known to be reachable.
   *
   * @param failedLink the link on which the previous attempt failed, avoided if possible
   */
  @Nullable Link selectLink(int partition, boolean ownerRequired, @Nullable Link failedLink);

  /** Returns an established link, if there is one, on which to ask for routing information. */
  @Nullable Link selectEstablishedLink();

  /** Returns the owner of {@code partition}, if this router uses a routing table. */
  @Nullable RoutedInstance getOwner(int partition);

  /** Learns from {@code reply}, which answers an attempt for {@code partition}. */
  void applyAdvice(Link link, int partition, ClientReply reply);

  /** Returns whether attempts go to a relay that is chosen regardless of their partition. */
  default boolean usesRelay() {
    return false;
  }

  /**
   * Returns whether {@code link} has failed, and this router now has a better relay or can open
   * one. Resends then need no retry budget, because they add no load to a slow server.
   */
  boolean hasReplaced(Link link);

  /** Closes each link once its calls have ended. */
  void close();
}
