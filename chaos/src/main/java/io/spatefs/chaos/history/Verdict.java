package io.spatefs.chaos.history;

/** The result of checking a history; {@code explanation} is empty if it is valid. */
public record Verdict(Kind kind, String explanation) {
  static final Verdict VALID = new Verdict(Kind.VALID, "");

  /** {@code UNDECIDED} means that the search reached its bound. */
  public enum Kind {
    VALID,
    VIOLATION,
    UNDECIDED
  }

  public boolean isValid() {
    return kind == Kind.VALID;
  }
}
