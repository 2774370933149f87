package io.spatefs.client;

import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Symlink;
import org.jspecify.annotations.Nullable;

/** A final error, such as {@code NOT_FOUND}. The operation had no effect. */
public final class OperationFailedException extends SpateException {
  private static final long serialVersionUID = 1;

  private final ClientReply reply;
  private final @Nullable ClientRequest request;
  private final boolean tokenRefused;

  public OperationFailedException(Status status, String message) {
    this(message, ClientReply.newBuilder().setStatus(status).build());
  }

  OperationFailedException(String message, ClientReply reply) {
    this(message, reply, null, false);
  }

  OperationFailedException(
      String message, ClientReply reply, @Nullable ClientRequest request, boolean tokenRefused) {
    super(reply.getStatus(), message);
    this.reply = reply;
    this.request = request;
    this.tokenRefused = tokenRefused;
  }

  /** Returns whether the caller's token was refused, which says nothing about any entry. */
  public boolean isTokenRefused() {
    return tokenRefused;
  }

  /** Must precede any use of this error as a fact about an entry. */
  public void throwIfTokenRefused() throws OperationFailedException {
    if (tokenRefused) {
      throw this;
    }
  }

  /** Returns the sequence under which a namenode gave this error, after any redirects, or 0. */
  long getSequence() {
    return request == null ? 0 : request.getSequence();
  }

  /** Returns this error of the same request, with other details. */
  OperationFailedException withDetails(String message, ClientReply details) {
    return new OperationFailedException(message, details, request, tokenRefused);
  }

  /** For a read that failed with {@code NOT_FOUND}, returns the missing path, after any links. */
  public @Nullable SpatePath findMissingPath() {
    if (request == null || getStatus() != Status.NOT_FOUND) {
      return null;
    }
    SpatePath path = SpatePath.decode(request.getPath());
    return reply.getMissingDepth() == 0 ? path : path.getPrefix(reply.getMissingDepth());
  }

  /** Returns the details of the error, such as the attributes of an entry that already exists. */
  public ClientReply getReply() {
    return reply;
  }

  /** Returns the symbolic link at which the operation stopped, if that is why it failed. */
  @Nullable Symlink getSymlink() {
    return reply.hasSymlink() ? reply.getSymlink() : null;
  }
}
