package io.spatefs.protocol.security;

/** A token can be neither accepted nor refused yet, so its holder should retry. */
public final class ClockUnavailableException extends AuthenticationException {
  private static final long serialVersionUID = 1;

  ClockUnavailableException(String condition) {
    super("the expiry of a token cannot be checked until " + condition);
  }
}
