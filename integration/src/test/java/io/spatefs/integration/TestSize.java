package io.spatefs.integration;

/** Selects between the sizes of every build and those of {@code -DfullSize}. */
public final class TestSize {
  public static final boolean FULL = Boolean.getBoolean("fullSize");

  private TestSize() {}

  public static <T> T select(T reducedValue, T fullValue) {
    return FULL ? fullValue : reducedValue;
  }
}
