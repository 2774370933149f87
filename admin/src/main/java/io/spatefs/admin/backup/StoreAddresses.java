package io.spatefs.admin.backup;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/** Identifies a store by its addresses. A loopback address does so only with its machine's name. */
final class StoreAddresses {
  private static final Pattern LOOPBACK_ADDRESS =
      Pattern.compile("(127\\.[\\d.]+|localhost|\\[::1\\]):\\d+");

  private StoreAddresses() {}

  static List<String> listQualified(Settings settings) throws IOException {
    String hostName = Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst();
    return settings.getAddresses(Setting.STORE_ADDRESSES).stream()
        .map(
            address ->
                LOOPBACK_ADDRESS.matcher(address).matches() ? address + "@" + hostName : address)
        .toList();
  }

  /** Formats 2 and 3 recorded no machine name. */
  static boolean isSameStore(List<String> recorded, Settings settings) throws IOException {
    return !Collections.disjoint(recorded, listQualified(settings))
        || !Collections.disjoint(recorded, settings.getAddresses(Setting.STORE_ADDRESSES));
  }
}
