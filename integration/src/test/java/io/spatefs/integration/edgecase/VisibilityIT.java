package io.spatefs.integration.edgecase;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.AttributeChanges;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

/** What one session has had acknowledged, the other sees. */
class VisibilityIT extends NamespaceFixture {
  private static final int ROUND_COUNT = 30;

  @Test
  void cachedAbsenceEndsWithCreate() throws Exception {
    for (int round = 0; round < ROUND_COUNT; round++) {
      String directory = root + "/" + round;
      assertThat(getStatus(() -> first.stat(directory + "/out"))).isEqualTo(Status.NOT_FOUND);
      second.mkdir(directory);
      assertThat(getStatus(() -> first.stat(directory + "/out"))).isEqualTo(Status.NOT_FOUND);
      Attributes created = second.create(directory + "/out");
      assertThat(first.stat(directory + "/out")).isEqualTo(created);
    }
  }

  @Test
  void markerImpliesFinalSizeAndEarlierMtime() throws Exception {
    first.mkdir(root + "/data");
    for (int round = 0; round < ROUND_COUNT; round++) {
      String output = root + "/data/" + round;
      String marker = root + "/done-" + round;
      second.create(output);
      assertThat(
              runRace(
                  () -> {
                    second.setAttributes(output, new AttributeChanges().setSize(4096));
                    return second.create(marker);
                  },
                  () -> {
                    while (getStatus(() -> first.stat(marker)) == Status.NOT_FOUND) {
                      first.stat(output);
                    }
                    return assertThat(first.stat(output).getSize()).isEqualTo(4096);
                  }))
          .containsOnly(Status.OK);
      assertThat(first.stat(marker).getMtimeMicros())
          .isGreaterThanOrEqualTo(first.stat(output).getMtimeMicros());
    }
  }

  @Test
  void pollersNeitherStarveWriterNorMissItsFile() throws Exception {
    List<ProcessHandle> namenodes = getCluster().findNamenodes();
    String marker = root + "/done";
    IndexedTask<Attributes> poller =
        _ -> {
          while (getStatus(() -> first.stat(marker)) == Status.NOT_FOUND) {
            Thread.onSpinWait();
          }
          return first.stat(root + "/99");
        };
    Callable<Attributes> writer =
        () -> {
          for (int index = 0; index < 100; index++) {
            second.create(root + "/" + index);
          }
          return second.create(marker);
        };
    assertThat(runRace(() -> runConcurrently(500, poller), writer)).containsOnly(Status.OK);
    assertThat(getCluster().findNamenodes())
        .as("busy namenodes are not replaced")
        .containsExactlyInAnyOrderElementsOf(namenodes);
  }
}
