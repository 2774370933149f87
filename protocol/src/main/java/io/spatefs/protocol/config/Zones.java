package io.spatefs.protocol.config;

import io.spatefs.protocol.RoutingView;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The setting {@code zones}: which servers can fail together, as those of one rack do.
 *
 * @param zonesByLocation the zone of each host, or of each host:port, which takes precedence
 */
public record Zones(Map<String, String> zonesByLocation) {
  /** The zone of every server of a cluster without zones. */
  public static final String NONE = "";

  /** The fewest zones in which three replicas survive the loss of any one. */
  public static final int MIN_COUNT = 3;

  private static final Pattern ENTRY =
      Pattern.compile("((?:[\\w.-]+|\\[[\\p{XDigit}:.]+])(?::\\d{1,5})?)\\s*=\\s*([\\w.-]{1,63})");

  public static Zones fromSettings(Settings settings) {
    Map<String, String> zones = new LinkedHashMap<>();
    if (settings.isSet(Setting.ZONES)) {
      for (String entry : settings.getString(Setting.ZONES).split("\\s*,\\s*", -1)) {
        Matcher matcher = ENTRY.matcher(entry);
        if (!matcher.matches()) {
          throw new ConfigurationException(
              "zones has the entry '%s'; expected HOST=ZONE or HOST:PORT=ZONE, where ZONE has up to 63 letters, digits, '.', '-' and '_'"
                  .formatted(entry));
        }
        if (zones.put(matcher.group(1), matcher.group(2)) != null) {
          throw new ConfigurationException("zones has two entries for " + matcher.group(1));
        }
      }
    }
    return new Zones(zones);
  }

  /** Returns the zone of the server at {@code address}, or {@link #NONE}. */
  public String findZone(String address) {
    String host = RoutingView.getHost(address);
    return zonesByLocation.getOrDefault(address, zonesByLocation.getOrDefault(host, NONE));
  }

  /** Like {@link #findZone}, but in a cluster with zones {@code address} must have one. */
  public String requireZone(String address) {
    String zone = findZone(address);
    if (zone.isEmpty() && !zonesByLocation.isEmpty()) {
      throw new ConfigurationException(
          "zones has no entry for " + address + " or its host; every server needs a zone");
    }
    return zone;
  }

  /** Returns the zone of each of {@code addresses}, or nothing for a cluster without zones. */
  public Map<String, String> requireZones(Collection<String> addresses) {
    Map<String, String> zones = new LinkedHashMap<>();
    if (!zonesByLocation.isEmpty()) {
      addresses.forEach(address -> zones.put(address, requireZone(address)));
    }
    return zones;
  }
}
