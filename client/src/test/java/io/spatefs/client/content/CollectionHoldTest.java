package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.CutBounds;
import io.spatefs.protocol.wire.Garbage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CollectionHoldTest {
  private static final CutBounds CUT =
      CutBounds.newBuilder()
          .addAllIdCounts(List.of(5L, 9L))
          .addAllFleetTimeMicros(List.of(100L, 200L))
          .build();

  @TempDir Path root = Path.of("");

  @Test
  void keepsOnlyLaterGarbageOfEarlierFiles() throws IOException {
    try (CollectionHold hold = CollectionHold.acquire(root)) {
      assertThat(isNeeded(10, 99)).isTrue();

      hold.narrowTo(CUT);
      assertThat(isNeeded(9, 100)).isTrue();
      assertThat(isNeeded(10, 100)).isFalse();
      assertThat(isNeeded(9, 99)).isFalse();
    }
    assertThat(isNeeded(9, 100)).isFalse();
    assertThat(root.resolve("holds")).isEmptyDirectory();
  }

  @Test
  void expiresOnlyWithoutAProcess() throws IOException {
    long id;
    try (CollectionHold hold = CollectionHold.acquire(root)) {
      hold.narrowTo(CUT);
      hold.setExpiry(Instant.now().plus(Duration.ofDays(1)));
      id = hold.getId();
    }
    assertThat(isNeeded(9, 100)).isTrue();

    try (CollectionHold hold = Objects.requireNonNull(CollectionHold.attach(root, id))) {
      hold.setExpiry(Instant.EPOCH);
      Objects.requireNonNull(CollectionHold.attach(root, id)).close();
      assertThat(isNeeded(9, 100)).isTrue();
    }
    assertThat(isNeeded(9, 100)).isFalse();
    assertThat(CollectionHold.attach(root, id)).isNull();
  }

  @Test
  void suspendsCollectionIfItsFileCannotBeWritten() throws IOException {
    Path obstacle = Files.createFile(root.resolve("holds"));
    try (CollectionHold hold = CollectionHold.acquire(root)) {
      hold.narrowTo(CUT);
      Files.delete(obstacle);
      assertThat(isNeeded(10, 99)).isTrue();
    }
  }

  @Test
  void keepsTheGarbageOfPartitionsThatItsCutLacks() throws IOException {
    try (CollectionHold hold = CollectionHold.acquire(root)) {
      hold.narrowTo(CutBounds.newBuilder().addIdCounts(5).addFleetTimeMicros(100).build());
      assertThat(isNeeded(10, 99)).isTrue();
    }
  }

  /** Tests a record of partition 0 whose file id is from partition 1. */
  private boolean isNeeded(long idCount, long timestampMicros) throws IOException {
    return CollectionHold.readHolds(root)
        .needs(
            0,
            Garbage.newBuilder()
                .setFileId(RecordKeys.composeId(1, idCount))
                .setTimestampMicros(timestampMicros)
                .build());
  }
}
