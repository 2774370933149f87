package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The link counts of files that have names below a recursively deleted directory (H5). */
class LinkCountScenarioTest {
  private static final SpatePath FILE = SpatePath.parse("/file");
  private static final SpatePath TREE = SpatePath.parse("/tree");

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(3, 8));

  @BeforeEach
  void createFileAndTree() {
    runSuccessfully(scenario.first, createFile(FILE));
    scenario.makeDirectory(TREE);
  }

  @Test
  void acknowledgedDeleteHasRemovedItsLinksFromTheCount() {
    createLinks(TREE);

    Duration duration =
        scenario.measureDuration(
            () -> runSuccessfully(scenario.first, Requests.delete(TREE, true)));

    assertThat(readLinkCount()).isEqualTo(1);
    assertThat(duration).isLessThan(Duration.ofSeconds(1));
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @ParameterizedTest
  @ValueSource(strings = {"link0", "d"})
  void deleteAwaitsLinksThatWereMovedIntoItsTree(String movedName) {
    SpatePath other = scenario.makeDirectory(SpatePath.parse("/other"));
    createLinks(other);
    SpatePath parent = scenario.makeDirectory(TREE.resolve("parent"));
    runSuccessfully(
        scenario.first,
        Requests.rename(other.resolve(movedName), parent.resolve(movedName), false));

    runSuccessfully(scenario.first, Requests.delete(other, true));
    runSuccessfully(scenario.first, Requests.delete(TREE, true));

    assertThat(readLinkCount()).isEqualTo(1);
  }

  @Test
  void retryAtTheNextOwnerAwaitsTheLinksToo() {
    createLinks(TREE);
    var outcome = scenario.startOperation(Requests.delete(TREE, true));
    scenario.interceptNext(envelope -> envelope.getPeer().getRequest().hasReclaimDirectory());

    scenario.getOwner(SpatePath.ROOT).crash();

    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    assertThat(readLinkCount()).isEqualTo(1);
  }

  @Test
  void deleteDoesNotWaitForASlowReclamationUntilTheClientDeadline() {
    createLinks(TREE);
    blockReclamation();

    assertThat(
            scenario.measureDuration(
                () -> runSuccessfully(scenario.first, Requests.delete(TREE, true))))
        .isLessThan(Duration.ofSeconds(15));
  }

  @Test
  @ExpectedFailure("a link count includes the names of a deleted tree until they are reclaimed")
  void countOmitsTheNamesOfADeletedTreeBeforeItsReclamation() {
    createLinks(TREE);
    blockReclamation();

    runSuccessfully(scenario.first, Requests.delete(TREE, true));

    assertThat(readLinkCount()).isEqualTo(1);
  }

  private void blockReclamation() {
    scenario
        .cluster
        .getNetwork()
        .setInterceptor((_, envelope) -> envelope.getPeer().getRequest().hasReclaimDirectory());
  }

  /** Puts links into {@code top} and into a chain of directories below it. */
  private void createLinks(SpatePath top) {
    SpatePath directory = top;
    for (int depth = 0; depth < 6; depth++) {
      for (int index = 0; index < 3; index++) {
        runSuccessfully(scenario.first, Requests.link(FILE, directory.resolve("link" + index)));
      }
      directory = scenario.makeDirectory(directory.resolve("d"));
    }
  }

  private int readLinkCount() {
    return runSuccessfully(scenario.second, Requests.stat(FILE)).getLinkCount();
  }
}
