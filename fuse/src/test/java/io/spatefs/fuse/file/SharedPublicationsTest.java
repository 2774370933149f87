package io.spatefs.fuse.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.spatefs.client.content.FileSnapshot;
import io.spatefs.fuse.inode.Inode;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ContentReply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedPublicationsTest {
  private static final int SLOW_FILE_COUNT = 80;

  @Test
  void slowFilesDelayNoOtherPublication() throws Exception {
    List<Inode> inodes =
        Stream.generate(
                () ->
                    new Inode(
                        new FileSnapshot(
                            Attributes.getDefaultInstance(), ContentReply.getDefaultInstance())))
            .limit(SLOW_FILE_COUNT + 2)
            .toList();
    try (ExecutorService pool =
        SharedPublications.createPool(1024, Thread.ofPlatform().daemon().factory())) {
      FutureTask<Boolean> change =
          new FutureTask<>(
              () -> {
                new SharedPublications(pool).publishAll(inodes, 0);
                return true;
              });

      runWithMonitors(
          inodes.subList(0, SLOW_FILE_COUNT),
          () -> {
            Thread.ofPlatform().daemon().start(change);
            await()
                .atMost(Duration.ofMinutes(1))
                .until(
                    () ->
                        Iterables.all(
                            Iterables.skip(inodes, SLOW_FILE_COUNT),
                            SharedPublicationsTest::isPublished));
            assertThat(change).isNotDone();
          });

      assertThat(change.get()).isTrue();
      assertThat(inodes).allMatch(SharedPublicationsTest::isPublished);
    }
  }

  private static boolean isPublished(Inode inode) {
    return inode.writes.getCleanCount() > 0;
  }

  /** A publication needs the monitor of its inode. */
  private static void runWithMonitors(List<Inode> inodes, Runnable action) {
    if (inodes.isEmpty()) {
      action.run();
      return;
    }
    synchronized (inodes.getFirst()) {
      runWithMonitors(inodes.subList(1, inodes.size()), action);
    }
  }
}
