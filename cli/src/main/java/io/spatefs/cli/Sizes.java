package io.spatefs.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sizes with the binary suffixes of coreutils, such as 1.5G. */
public final class Sizes {
  private static final String SUFFIXES = "KMGTPE";
  private static final Pattern SIZE =
      Pattern.compile(
          "([0-9]+(?:\\.[0-9]+)?)(?:([KMGTPE])(?:iB)?|[cB])?", Pattern.CASE_INSENSITIVE);

  private Sizes() {}

  /** Rounds up, as {@code du -h} does. */
  public static String formatSize(long size) {
    if (size < 1024) {
      return Long.toString(size);
    }
    int exponent = (63 - Long.numberOfLeadingZeros(size)) / 10;
    long tenths = (long) Math.ceil(size * 10.0 / (1L << (10 * exponent)));
    String number =
        tenths < 100 ? tenths / 10 + "." + tenths % 10 : Long.toString(Math.ceilDiv(tenths, 10));
    return number + SUFFIXES.charAt(exponent - 1);
  }

  /** Throws {@link IllegalArgumentException}, which names {@code option}, for anything else. */
  public static long parseSize(String option, String text) {
    return parseSize(option, text, RoundingMode.CEILING);
  }

  /** {@code rounding} applies to a fraction of a byte. */
  public static long parseSize(String option, String text, RoundingMode rounding) {
    Matcher matcher = SIZE.matcher(text.strip());
    checkArgument(
        matcher.matches(),
        "%s is '%s'; expected a number with an optional K, M, G, T, P or E",
        option,
        text);
    String suffix = matcher.group(2);
    int shift = suffix == null ? 0 : 10 * (SUFFIXES.indexOf(suffix.toUpperCase(Locale.ROOT)) + 1);
    BigInteger size =
        new BigDecimal(matcher.group(1))
            .multiply(BigDecimal.valueOf(1L << shift))
            .setScale(0, rounding)
            .toBigInteger();
    checkArgument(size.bitLength() < Long.SIZE, "%s is '%s'; expected less than 8E", option, text);
    return size.longValue();
  }
}
