package io.spatefs.cli;

import java.io.Console;
import java.util.Optional;

/** The terminal on the standard streams, if there is one. */
public final class Terminal {
  private Terminal() {}

  public static boolean isAttached() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }

  /** Keeps a name that a user chose from sending escape sequences to a terminal. */
  public static String replaceControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }
}
