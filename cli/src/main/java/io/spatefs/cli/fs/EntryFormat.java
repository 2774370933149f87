package io.spatefs.cli.fs;

import io.spatefs.protocol.EntryTypes;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Formats attributes by the directives of {@code stat --format}. */
final class EntryFormat {
  private static final Pattern DIRECTIVE = Pattern.compile("%(-?[1-9]\\d{0,2})?(.?)");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss.SSSSSSSSS Z")
          .withZone(ZoneId.systemDefault());

  private EntryFormat() {}

  static String formatEntry(String format, String name, Attributes attributes) {
    return DIRECTIVE
        .matcher(format)
        .replaceAll(
            directive -> {
              String padding = "%" + Objects.requireNonNullElse(directive.group(1), "") + "s";
              return Matcher.quoteReplacement(
                  padding.formatted(getField(directive.group(2), name, attributes)));
            });
  }

  static String formatTime(long micros) {
    return TIME.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
  }

  private static Object getField(String letter, String name, Attributes attributes) {
    return switch (letter) {
      case "%" -> "%";
      case "n" -> name;
      case "N" ->
          attributes.getType() == EntryType.SYMLINK
              ? name + " -> " + attributes.getSymlinkTarget()
              : name;
      case "a" -> Integer.toOctalString(attributes.getMode());
      case "A" -> Modes.formatMode(attributes);
      case "F" -> EntryTypes.getDescription(attributes.getType());
      case "h" -> HardLinks.getLinkCount(attributes);
      case "i" -> Long.toUnsignedString(attributes.getId());
      case "s" -> attributes.getSize();
      case "U" -> attributes.getOwner();
      case "G" -> attributes.getGroup();
      case "r" -> Long.toUnsignedString(attributes.getDevice());
      case "x" -> TIME.format(Timestamps.getAtime(attributes));
      case "X" -> Timestamps.getAtime(attributes).getEpochSecond();
      case "y" -> TIME.format(Timestamps.getMtime(attributes));
      case "Y" -> Math.floorDiv(attributes.getMtimeMicros(), 1_000_000);
      case "z" -> formatTime(attributes.getCtimeMicros());
      case "Z" -> Math.floorDiv(attributes.getCtimeMicros(), 1_000_000);
      default ->
          throw new IllegalArgumentException("format has the unknown directive '%" + letter + "'");
    };
  }
}
