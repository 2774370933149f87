package io.spatefs.integration.edgecase;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.SpateClient;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.integration.TestSize;
import io.spatefs.protocol.wire.Status;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent operations that could leave a cycle, an orphan or a conflict. */
class RaceIT extends NamespaceFixture {
  private static final int ROUND_COUNT = 30;

  @Test
  void exactlyOneOfTwoCyclicRenamesSucceeds() throws Exception {
    for (int round = 0; round < ROUND_COUNT; round++) {
      String base = root + "/" + round;
      first.mkdirs(base + "/p/q/r");
      first.mkdirs(base + "/s/t/u");
      List<Status> statuses =
          runRace(
              () -> first.rename(base + "/p", base + "/s/t/u/p"),
              () -> second.rename(base + "/s/t", base + "/p/q/r/t"));
      assertThat(statuses).containsExactlyInAnyOrder(Status.OK, Status.NOT_FOUND);
      String deepest = statuses.getFirst() == Status.OK ? "/s/t/u/p/q/r" : "/p/q/r/t/u";
      assertThat(runRace(() -> first.stat(base + deepest), () -> first.stat(base + "/s")))
          .containsOnly(Status.OK);
    }
  }

  @Test
  void createFollowsRenamedParentOrFails() throws Exception {
    for (int round = 0; round < ROUND_COUNT; round++) {
      String base = root + "/" + round;
      first.mkdirs(base + "/in");
      first.mkdir(base + "/out");
      List<Status> statuses =
          runRace(
              () -> second.create(base + "/in/f"),
              () -> first.rename(base + "/in", base + "/out", true));
      assertThat(statuses)
          .isIn(List.of(Status.OK, Status.OK), List.of(Status.NOT_FOUND, Status.OK));
      assertThat(listNames(base)).containsExactly("out");
      assertThat(listNames(base + "/out"))
          .isEqualTo(statuses.getFirst() == Status.OK ? List.of("f") : List.of());
    }
  }

  @ParameterizedTest(name = "directoryTimes={0}")
  @ValueSource(booleans = {false, true})
  void exactlyOneOfCreateAndParentDeleteSucceeds(boolean directoryTimes) throws Exception {
    for (int round = 0; round < ROUND_COUNT; round++) {
      String directory = root + "/" + round;
      first.mkdir(directory);
      assertThat(
              runRace(
                  () -> second.create(directory + "/f"),
                  () -> selectClient(first, directoryTimes).delete(directory)))
          .isIn(List.of(Status.OK, Status.NOT_EMPTY), List.of(Status.NOT_FOUND, Status.OK));
    }
  }

  @Test
  void closeAfterRecursiveDeleteLeavesNewDirectoryEmpty() throws Exception {
    first.mkdir(root + "/d");
    try (FileContents contents = new FileContents(first, getCluster().loadSettings())) {
      OpenFile file = contents.create(root + "/d/f", 0644, false);
      file.append(ByteBuffer.allocate(100));
      second.delete(root + "/d", true);
      second.mkdir(root + "/d");
      assertThat(
              getStatus(
                  () -> {
                    file.close();
                    return file;
                  }))
          .isIn(Status.OK, Status.NOT_FOUND);
      assertThat(listNames(root + "/d")).isEmpty();
    }
  }

  @Test
  void allWorkersPublishIntoOneDirectory() throws Exception {
    first.mkdir(root + "/stage");
    first.mkdir(root + "/final");
    List<SpateClient> sessions = openLightSessions(TestSize.select(100, 10_000));
    List<Long> ids =
        runConcurrently(
            TestSize.select(2_000, 10_000),
            index -> {
              SpateClient client = sessions.get(index % sessions.size());
              String directory = root + "/stage/" + index;
              client.mkdir(directory);
              client.create(directory + "/part");
              return client
                  .rename(directory + "/part", root + "/final/%05d".formatted(index))
                  .getId();
            });
    assertThat(first.list(root + "/final"))
        .extracting(entry -> entry.attributes().getId())
        .isEqualTo(ids);
  }

  @Test
  void everyMkdirsSucceedsAndOneExclusiveCreateWins() throws Exception {
    List<SpateClient> clients = openLightSessions(TestSize.select(500, 1_000));
    clients.addAll(Collections.nCopies(500, first));
    Collections.shuffle(clients, new Random(1));
    List<Status> statuses =
        runConcurrently(
            clients.size(),
            index -> {
              SpateClient client = clients.get(index);
              client.mkdirs(root + "/a/b/c");
              return getStatus(() -> client.create(root + "/a/b/c/lock"));
            });
    assertThat(statuses).containsOnly(Status.OK, Status.ALREADY_EXISTS).containsOnlyOnce(Status.OK);
  }

  @ParameterizedTest(name = "directoryTimes={0}")
  @ValueSource(booleans = {false, true})
  void recursiveDeleteIsImmediateAndSparesSiblings(boolean directoryTimes) throws Exception {
    List<String> names = createFiles(root + "/tree/sub", 1500);
    assertThat(
            runRace(
                () -> selectClient(second, directoryTimes).delete(root + "/tree", true),
                () -> createFiles(root + "/sibling", 200)))
        .containsOnly(Status.OK);
    assertThat(
            runConcurrently(
                names.size(),
                index -> getStatus(() -> first.stat(root + "/tree/sub/" + names.get(index)))))
        .containsOnly(Status.NOT_FOUND);
    first.mkdirs(root + "/tree/sub");
    assertThat(listNames(root + "/tree/sub")).isEmpty();
    assertThat(listNames(root + "/sibling")).hasSize(200);
  }
}
