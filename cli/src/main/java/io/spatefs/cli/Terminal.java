package io.spatefs.cli;

import java.io.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The terminal on the standard streams, if there is one. */
public final class Terminal {
  private Terminal() {}

  public static boolean isAttached() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }

  /** Returns whether the standard error is a terminal, wherever the other streams go. */
  public static boolean isErrorAttached() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/fd/2"))
          .toString()
          .matches("/dev/(pts/|tty).*");
    } catch (IOException _) {
      return isAttached();
    }
  }

  /** Keeps a name that a user chose from sending escape sequences to a terminal. */
  public static String replaceControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }
}
