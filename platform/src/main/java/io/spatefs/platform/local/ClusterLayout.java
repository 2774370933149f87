package io.spatefs.platform.local;

import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.config.Zones;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the ports and sizes of a new cluster. */
public final class ClusterLayout {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int HTTP_PORT_OFFSET = 10;

  /** The roles' listeners, then their HTTP listeners. */
  private static final int ROLE_PORT_COUNT = 2 * HTTP_PORT_OFFSET;

  private static final int MAX_PROCESSES_PER_ROLE_AND_HOST = 3;
  private static final int INSTANCE_PORT_COUNT = 980;
  private static final int MAX_BASE_PORT = 65_536 - ROLE_PORT_COUNT - INSTANCE_PORT_COUNT;

  // Automatic ports lie below the kernel's ephemeral range. Namenodes have a range of their own,
  // so that they cannot take the port of a stopped role of another cluster.
  private static final int FIRST_AUTOMATIC_ROLE_PORT = 17_000;
  private static final int FIRST_AUTOMATIC_INSTANCE_PORT = 22_000;
  private static final int END_AUTOMATIC_PORT = 32_768;

  private static final Queue<ServerSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();

  private ClusterLayout() {}

  /** Returns the address settings for one process of each role on each of its hosts. */
  public static Map<Setting, String> assignPorts(
      Map<Role, List<String>> hostsByRole, int basePort) {
    if (basePort < 1 || basePort > MAX_BASE_PORT) {
      throw new IllegalArgumentException(
          "--base-port is " + basePort + "; expected 1 to " + MAX_BASE_PORT);
    }
    Map<Setting, String> values = new EnumMap<>(Setting.class);
    hostsByRole.forEach(
        (role, hosts) -> {
          List<String> addresses = new ArrayList<>();
          for (String host : hosts) {
            int indexOnHost = Collections.frequency(hosts.subList(0, addresses.size()), host);
            if (indexOnHost == MAX_PROCESSES_PER_ROLE_AND_HOST) {
              throw new IllegalArgumentException(
                  "host "
                      + host
                      + " has more than "
                      + indexOnHost
                      + " processes of role "
                      + role.getCommandName());
            }
            addresses.add(host + ":" + (basePort + role.getPortOffset() + indexOnHost));
          }
          values.put(role.getAddressSetting(), String.join(",", addresses));
          if (role == Role.STORE) {
            // Each node then leads one shard. More add commit latency and load the nodes unevenly.
            values.put(Setting.SHARD_COUNT, Integer.toString(hosts.size()));
          }
        });
    values.put(Setting.HTTP_PORT_OFFSET, Integer.toString(HTTP_PORT_OFFSET));
    values.put(Setting.INVOKER_PORT_RANGE, formatInstancePorts(basePort + ROLE_PORT_COUNT));
    return values;
  }

  /** Requires a zone for every server of a cluster with zones, and a server for every entry. */
  static void validateZones(Settings settings) {
    Zones zones = Zones.fromSettings(settings);
    Set<String> unusedLocations = new TreeSet<>(zones.zonesByLocation().keySet());
    for (Role role : Role.SERVERS) {
      for (String address : settings.getAddresses(role.getAddressSetting())) {
        zones.requireZone(address);
        unusedLocations.remove(address);
        unusedLocations.remove(RoutingView.getHost(address));
      }
    }
    if (!unusedLocations.isEmpty()) {
      throw new ConfigurationException("zones names " + unusedLocations + ", where no server runs");
    }
  }

  /** Also requires that a new cluster with zones would survive the loss of any one. */
  public static void validateNewZones(Settings settings) {
    validateZones(settings);
    for (Setting role : List.of(Setting.STORE_ADDRESSES, Setting.COORDINATOR_ADDRESSES)) {
      Set<String> names =
          new TreeSet<>(
              Zones.fromSettings(settings).requireZones(settings.getAddresses(role)).values());
      if (!names.isEmpty() && names.size() < Zones.MIN_COUNT) {
        throw new ConfigurationException(
            "%s are in the zones %s; expected at least %d zones"
                .formatted(role.getKey(), names, Zones.MIN_COUNT));
      }
    }
  }

  /**
   * Returns the settings of a cluster that has this whole machine and listens on loopback. Each of
   * {@code zoneCount} zones, if any, has its own address, with a store node and an invoker.
   */
  static Map<Setting, String> createLocalValues(@Nullable Integer basePort, int zoneCount)
      throws IOException {
    List<String> zoneHosts =
        IntStream.rangeClosed(1, zoneCount).mapToObj(number -> "127.0.0." + number).toList();
    List<String> hosts = zoneCount == 0 ? Collections.nCopies(3, LOOPBACK) : zoneHosts;
    Map<Setting, String> values =
        assignPorts(
            Map.of(
                Role.STORE,
                hosts,
                Role.COORDINATOR,
                hosts.subList(0, 3),
                Role.INVOKER,
                zoneCount == 0 ? List.of(LOOPBACK) : zoneHosts),
            basePort == null ? reserveFreeBasePort() : basePort);
    if (zoneCount > 0) {
      values.put(
          Setting.ZONES,
          IntStream.range(0, zoneCount)
              .mapToObj(index -> zoneHosts.get(index) + "=" + (char) ('a' + index))
              .collect(Collectors.joining(",")));
    }
    if (basePort == null) {
      int firstPort =
          ThreadLocalRandom.current()
              .nextInt(FIRST_AUTOMATIC_INSTANCE_PORT, END_AUTOMATIC_PORT - INSTANCE_PORT_COUNT);
      values.put(Setting.INVOKER_PORT_RANGE, formatInstancePorts(firstPort));
    }
    // The store and the clients need the other half of the cores.
    int coreCount = Runtime.getRuntime().availableProcessors();
    int minInstances = Math.clamp(coreCount / 3, Math.max(2, zoneCount), 10);
    // All replicas share one disk, and a log entry costs three fsyncs whatever its size.
    values.put(Setting.STORE_BATCH_INTERVAL, "4ms");
    // Without the AOT cache, trainings would take the cores of the store and the clients for 40 s.
    // Enable them if the load comes later than that. See journal/spare-pool.md.
    values.put(Setting.INSTANCE_TRAINING_UNCACHED, "false");
    values.put(Setting.CONTENT_DIRECTORY, "content");
    values.put(Setting.DEPLOYMENT_COUNT, Integer.toString(minInstances));
    values.put(Setting.MIN_INSTANCES, Integer.toString(minInstances));
    values.put(
        Setting.MAX_INSTANCES,
        Integer.toString(Math.max(2 * Math.max(2, zoneCount), coreCount / 2)));
    return values;
  }

  private static String formatInstancePorts(int firstPort) {
    return firstPort + "-" + (firstPort + INSTANCE_PORT_COUNT - 1);
  }

  private static int reserveFreeBasePort() throws IOException {
    return ThreadLocalRandom.current()
        .ints(
            1000,
            FIRST_AUTOMATIC_ROLE_PORT / ROLE_PORT_COUNT,
            FIRST_AUTOMATIC_INSTANCE_PORT / ROLE_PORT_COUNT)
        .map(block -> block * ROLE_PORT_COUNT)
        .filter(ClusterLayout::tryReserveRolePorts)
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "found no " + ROLE_PORT_COUNT + " consecutive free ports; pass --base-port"));
  }

  /**
   * Binds the last port of the block, which no role uses, until this JVM exits. A cluster that is
   * created before the roles have bound their ports then chooses another block.
   */
  private static boolean tryReserveRolePorts(int basePort) {
    int lastPort = basePort + ROLE_PORT_COUNT - 1;
    try {
      return IntStream.range(basePort, lastPort).allMatch(ClusterLayout::isFree)
          && RESERVATIONS.add(new ServerSocket(lastPort, 1, InetAddress.getByName(LOOPBACK)));
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getByName(LOOPBACK))) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
