package io.spatefs.protocol.security;

/** A refused connection. The message is meant for the operator and contains no secret. */
public final class AuthenticationException extends Exception {
  private static final long serialVersionUID = 1;

  public AuthenticationException(String message) {
    super(message);
  }
}
