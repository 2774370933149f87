package io.spatefs.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.SpateClient;
import io.spatefs.client.content.CollectionHold;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.GarbageCollector;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.CutBounds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Collectors work through a partition's queue of several pages, around the records they must keep.
 */
@Timeout(120)
class GarbageQueueIT extends ContentsFixture {
  private static final int FILE_COUNT = 130;
  private static final int FILE_BYTES = 5000;

  @Test
  void concurrentCollectorsSkipHeldGarbageUntilTheHoldEnds() throws Exception {
    alice.writeFile(path, createBytes(FILE_BYTES));
    long heldId = alice.client.stat(path).getId();
    GarbageCollector collector = createCollector();
    List<Long> newerIds = new ArrayList<>();
    try (CollectionHold hold = CollectionHold.acquire(cluster.getContentDirectory())) {
      hold.narrowTo(createBounds(heldId));
      alice.client.delete(path);
      for (int index = 0; index < FILE_COUNT; index++) {
        alice.writeFile(path, createBytes(FILE_BYTES));
        newerIds.add(alice.client.delete(path).getId());
      }
      alice.contents.close();

      FutureTask<Long> concurrentPass = new FutureTask<>(createCollector()::collectAll);
      new Thread(concurrentPass).start();
      collector.collectAll();
      concurrentPass.get();
      collector.collectAll();

      assertThat(findBlobs(heldId)).hasSize(1);
      assertThat(findBlobs(newerIds.get(0))).isEmpty();
      assertThat(findBlobs(newerIds.get(FILE_COUNT - 1))).isEmpty();
    }
    collector.collectAll();

    assertThat(findBlobs(heldId)).isEmpty();
  }

  @Test
  void programThatExitsInABurstOfOpensDelaysNoCollection() throws IOException {
    alice.writeFile(path, createBytes(FILE_BYTES));
    TestCluster.runCommand(
        ProcessHandle.current().info().command().orElseThrow(),
        "-cp",
        System.getProperty("java.class.path"),
        ExitingReader.class.getName(),
        cluster.getUserConfig("bob").toString(),
        path);
    long id = alice.client.delete(path).getId();

    collectGarbage(Duration.ZERO);

    assertThat(findBlobs(id)).isEmpty();
  }

  /** Opens a file repeatedly, and exits without closing its client. */
  static final class ExitingReader {
    private ExitingReader() {}

    public static void main(String[] arguments) throws IOException {
      Settings settings = Settings.load(Path.of(arguments[0]));
      FileContents contents = new FileContents(SpateClient.connect(settings), settings);
      for (int index = 0; index < 20; index++) {
        contents.openForRead(arguments[1]).close();
      }
    }
  }

  private GarbageCollector createCollector() {
    return new GarbageCollector(root.client, root.contents.getBlobStore(), Duration.ZERO);
  }

  /** Returns the bounds of a cut whose newest file is {@code fileId}. */
  private static CutBounds createBounds(long fileId) {
    int partitionCount = Partitioning.MAX_PARTITION_COUNT;
    return CutBounds.newBuilder()
        .addAllFleetTimeMicros(Collections.nCopies(partitionCount, 0L))
        .addAllIdCounts(Collections.nCopies(partitionCount, 0L))
        .setIdCounts((int) (fileId % partitionCount), fileId / partitionCount)
        .build();
  }
}
