package io.spatefs.client;

import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A mutation may have taken effect, or still may. Resuming it is safe; repeating it is not. */
public final class OutcomeUnknownException extends SpateException {
  private static final long serialVersionUID = 1;

  private final @Nullable ClientRequest request;
  private final boolean expired;

  /** For a call of several requests, which cannot be resumed. */
  public OutcomeUnknownException(String message) {
    this(message, null, false);
  }

  OutcomeUnknownException(String message, @Nullable ClientRequest request, boolean expired) {
    super(Status.OUTCOME_UNKNOWN, message);
    this.request = request;
    this.expired = expired;
  }

  /** Returns whether the request's id is outside the retry history, so that it can never run. */
  public boolean isExpired() {
    return expired;
  }

  /**
   * Returns the argument for {@link SpateClient#resume}, which another process may use too. Empty
   * for {@code mkdirs}, which is idempotent: call it again. Also empty if a file was opened for
   * writing, but not pinned.
   */
  public Optional<ClientRequest> getRequest() {
    return Optional.ofNullable(request);
  }
}
