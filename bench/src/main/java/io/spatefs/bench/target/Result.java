package io.spatefs.bench.target;

import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/**
 * The answer to an {@link Operation}.
 *
 * @param attributes of the entry that was read or changed, if the target returns them
 * @param listing set for a successful list
 * @param message the cause of an error, or empty
 */
public record Result(
    Status status, @Nullable Attributes attributes, @Nullable Listing listing, String message) {
  public static Result of(Status status) {
    return new Result(status, null, null, "");
  }

  public static Result of(Attributes attributes) {
    return new Result(Status.OK, attributes, null, "");
  }

  public static Result of(Listing listing) {
    return new Result(Status.OK, null, listing, "");
  }

  /** Returns false if the client gave up, so that the operation may or may not take effect. */
  public boolean isFinal() {
    return switch (status) {
      case REDIRECT, NOT_OWNER, OVERLOADED, UNAVAILABLE, OUTCOME_UNKNOWN -> false;
      default -> true;
    };
  }

  public String describeStatus() {
    return message.isEmpty() ? status.name() : status + " (" + message + ")";
  }
}
