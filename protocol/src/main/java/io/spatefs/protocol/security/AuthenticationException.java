package io.spatefs.protocol.security;

/** A refused connection. The message is meant for the operator and contains no secret. */
public sealed class AuthenticationException extends Exception permits ClockUnavailableException {
  private static final long serialVersionUID = 1;

  public AuthenticationException(String message) {
    super(message);
  }
}
