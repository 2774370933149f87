package io.spatefs.protocol.security;

/** A token can be neither accepted nor refused yet, so its holder should retry. */
public final class ClockUnavailableException extends AuthenticationException {
  private static final long serialVersionUID = 1;

  ClockUnavailableException() {
    super("the expiry of tokens cannot be checked until a majority of the coordinators answers");
  }
}
