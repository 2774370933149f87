package io.spatefs.namenode.ownership;

import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.protocol.wire.HandoffRequest;

/** This instance's relation to one partition. Giving it up is allowed, and safe, in every state. */
sealed interface OwnershipState {
  /** Requests go to the instance that the routing table names. */
  record Unowned() implements OwnershipState {}

  /** A state on the way to ownership. */
  sealed interface Acquiring extends OwnershipState {
    Acquisition acquisition();
  }

  /** The recorded owner is being read. Requests wait. */
  record Reading(Acquisition acquisition) implements Acquiring {}

  /** The recorded owner still serves, and its handoff has not been requested yet. */
  record Queued(Acquisition acquisition) implements Acquiring {}

  /** A handoff or a takeover, and the claim, are in progress. Requests wait. */
  record Transferring(Acquisition acquisition) implements Acquiring {}

  /** A state in which the partition's cache is valid. */
  sealed interface Owned extends OwnershipState {
    OwnedPartition partition();
  }

  record Serving(OwnedPartition partition) implements Owned {}

  /** The last commits of a handoff are in flight. Requests wait. */
  record Draining(OwnedPartition partition) implements Owned {}

  /** Handed to an instance that has a newer routing table than this one. Requests go there. */
  record Forwarding(HandoffRequest request) implements OwnershipState {}

  default boolean canBecome(OwnershipState next) {
    return switch (next) {
      case Unowned _ -> true;
      case Reading _ -> this instanceof Unowned || this instanceof Acquiring;
      case Queued _ -> this instanceof Reading || this instanceof Transferring;
      case Transferring _ -> this instanceof Acquiring;
      case Serving _ -> this instanceof Transferring;
      case Draining _ -> this instanceof Serving;
      case Forwarding _ -> this instanceof Unowned || this instanceof Forwarding;
    };
  }

  default String getName() {
    return getClass().getSimpleName();
  }
}
