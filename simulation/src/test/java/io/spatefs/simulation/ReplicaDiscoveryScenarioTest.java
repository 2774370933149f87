package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class ReplicaDiscoveryScenarioTest {
  private static final int READS_PER_SECOND = 200;

  private final Scenario scenario =
      new Scenario(ClusterOptions.createDefault(4, 4).withSetting(Setting.TARGET_RATE, 100));

  /** No partition moves, so no relayed request tells the client that its table is outdated. */
  @Test
  void spreadsTheReadsOfAClientThatConnectedBeforeTheReplicasExisted() {
    SpatePath file = scenario.makeDirectory(SpatePath.parse("/inputs")).resolve("file");
    runSuccessfully(scenario.first, createFile(file));
    readFile(file, 5);
    Multiset<SimulatedProcess> receivers = countRequests();

    readFile(file, 1);

    assertThat(receivers.count(scenario.getOwner(file.getParent())))
        .isLessThan(READS_PER_SECOND / 2);
  }

  @Test
  void spreadsTheReadsOfACacheOnlyWhileItLacksAnAncestor() {
    SpatePath file = scenario.makeDirectory(SpatePath.parse("/inputs")).resolve("file");
    runSuccessfully(scenario.first, createFile(file));
    readFile(file, 5);
    ScenarioMount mount =
        ScenarioMount.createMount(scenario, scenario.first, scenario.first.openCaches(1 << 27));
    SimulatedProcess owner = scenario.getOwner(file.getParent());
    Multiset<SimulatedProcess> receivers = countRequests();

    scenario.runConcurrently(mount.client(), Collections.nCopies(100, Requests.stat(file)));
    assertThat(receivers.count(owner)).isLessThan(50);

    mount.loadCache(Requests.stat(file));
    receivers.clear();
    scenario.runConcurrently(mount.client(), Collections.nCopies(100, Requests.openForRead(file)));
    assertThat(receivers.elementSet()).containsExactly(owner);
  }

  /** Returns the receivers of the client requests that are sent from now on. */
  private Multiset<SimulatedProcess> countRequests() {
    Multiset<SimulatedProcess> receivers = HashMultiset.create();
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (sender, envelope) -> {
              receivers.add(sender.getPeer().getProcess(), envelope.hasClientRequest() ? 1 : 0);
              return false;
            });
    return receivers;
  }

  private void readFile(SpatePath file, int seconds) {
    for (int index = 0; index < seconds * READS_PER_SECOND; index++) {
      scenario.first.startOperation(Requests.stat(file), _ -> {});
      scenario.scheduler.runFor(Scheduler.SECOND / READS_PER_SECOND);
    }
  }
}
