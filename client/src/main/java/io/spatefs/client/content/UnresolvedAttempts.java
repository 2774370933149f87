package io.spatefs.client.content;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.OutcomeUnknownException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ContentReply;
import java.util.ArrayDeque;
import java.util.Deque;

/** The attempts of one edit whose outcomes are unknown. A later error must not deny them. */
final class UnresolvedAttempts {
  private final Deque<OutcomeUnknownException> attempts = new ArrayDeque<>();

  /** Returns the error for an attempt that failed with {@code cause} after an unresolved one. */
  static OutcomeUnknownException createUnknownOutcome(SpateException cause) {
    OutcomeUnknownException unknown =
        new OutcomeUnknownException(
            "an earlier attempt may have taken effect; the last one failed: " + cause.getMessage());
    unknown.initCause(cause);
    return unknown;
  }

  void clearAttempts() {
    attempts.clear();
  }

  /**
   * Returns the reply of an earlier attempt that was applied, now that the last one has ended with
   * {@code failure}. Throws {@code failure} only if it is true of all attempts.
   */
  ClientReply resolveFailure(SpateClient client, SpateException failure) throws SpateException {
    if (failure instanceof OutcomeUnknownException unknown) {
      attempts.add(unknown);
      throw unknown;
    }
    for (; !attempts.isEmpty(); attempts.remove()) {
      if (!(failure instanceof OperationFailedException)) {
        throw createUnknownOutcome(failure);
      }
      try {
        ClientReply reply =
            client.resume(attempts.element().getRequest().orElseThrow(attempts::element));
        if (reply.getContent().getResult() == ContentReply.Result.APPLIED) {
          return reply;
        }
      } catch (OperationFailedException e) {
        // This attempt had no effect.
      } catch (SpateException e) {
        throw createUnknownOutcome(failure);
      }
    }
    throw failure;
  }
}
