package io.spatefs.namenode.exec;

import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.protocol.wire.RoutedInstance;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Routes requests through a third instance while the link to a peer is cut. Other instances still
 * reach both ends of such a link, so neither counts as isolated (L6).
 */
final class IndirectRoutes {
  static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  /** Longer than the routing table needs to drop a frozen peer, for which no other route exists. */
  private static final Duration PING_TIMEOUT = Duration.ofMillis(600);

  private final Environment environment;
  private final FleetView fleet;
  private final Set<String> pingedAddresses = new HashSet<>();
  private final Set<String> unreachableAddresses = new HashSet<>();

  /** Peers that had pending requests at the previous check, and have not replied since. */
  private final Set<String> silentAddresses = new LinkedHashSet<>();

  IndirectRoutes(Environment environment, FleetView fleet) {
    this.environment = environment;
    this.fleet = fleet;
  }

  /** Returns {@code address}, or another instance's if only that one may be reachable. */
  String selectNextHop(String address) {
    if (!unreachableAddresses.contains(address)) {
      return address;
    }
    List<RoutedInstance> listed = listInstances();
    int startIndex = environment.loop().getRandom().nextInt(Math.max(1, listed.size()));
    for (int offset = 0; offset < listed.size(); offset++) {
      String candidate = listed.get((startIndex + offset) % listed.size()).getAddress();
      if (!candidate.equals(fleet.getAddress())
          && !unreachableAddresses.contains(candidate)
          && !pingedAddresses.contains(candidate)) {
        return candidate;
      }
    }
    return address;
  }

  void recordReply(String address) {
    silentAddresses.remove(address);
  }

  /** Called once per {@code CHECK_INTERVAL}, with the peers that have pending requests. */
  void checkLinks(Set<String> awaitedAddresses) {
    for (String address : silentAddresses) {
      if (pingedAddresses.add(address)) {
        pingUntilAnswered(address);
      }
    }
    silentAddresses.clear();
    silentAddresses.addAll(awaitedAddresses);
  }

  private void pingUntilAnswered(String address) {
    environment.pingPeer(
        address,
        PING_TIMEOUT,
        reply -> {
          if (reply != null
              || listInstances().stream().noneMatch(peer -> peer.getAddress().equals(address))) {
            pingedAddresses.remove(address);
            unreachableAddresses.remove(address);
            return;
          }
          if (unreachableAddresses.add(address)) {
            environment.rpc().failCalls(address);
          }
          environment.loop().schedule(CHECK_INTERVAL, () -> pingUntilAnswered(address));
        });
  }

  private List<RoutedInstance> listInstances() {
    return fleet.getRouting().getTable().getInstancesList();
  }
}
