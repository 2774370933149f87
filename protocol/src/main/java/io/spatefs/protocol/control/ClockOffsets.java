package io.spatefs.protocol.control;

import io.spatefs.protocol.wire.ClockOffset;
import java.util.Locale;

/** The text of an outlying clock in logs and in the status. */
public final class ClockOffsets {
  private ClockOffsets() {}

  public static String describeOffset(ClockOffset offset) {
    String difference =
        String.format(
            Locale.ROOT,
            "%,d s %s the coordinators' median",
            Math.abs(offset.getSeconds()),
            offset.getSeconds() > 0 ? "ahead of" : "behind");
    if (offset.getSource() == ClockOffset.Source.FLEET) {
      return "timestamps are " + difference + "; correct the clocks, or see 'spate repair-time'";
    }
    return "the clock of %s %s is %s, and is ignored"
        .formatted(
            offset.getSource().name().toLowerCase(Locale.ROOT), offset.getAddress(), difference);
  }
}
