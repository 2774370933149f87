package io.spatefs.platform.invoker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExitDetectorTest {
  private static final int PARENT_PID = 7;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "all threads exit, 4194380, 4194380, 2, 7, true",
    "the leader runs, 4194368, 4194380, 2, 7, false",
    "another thread runs, 4194380, 4194368, 2, 7, false",
    "the listing omits a thread, 4194380, 4194380, 3, 7, false",
    "the process has another parent, 4194380, 4194380, 2, 8, false"
  })
  void exitIsProvenOnlyByEveryThread(
      String description,
      long leaderFlags,
      long otherFlags,
      int threadCount,
      int parentPid,
      boolean expected,
      @TempDir Path directory)
      throws IOException {
    List<Long> flags = List.of(leaderFlags, otherFlags);
    for (int index = 0; index < flags.size(); index++) {
      Files.writeString(
          Files.createDirectories(directory.resolve("100/task/" + (100 + index))).resolve("stat"),
          "%d (a) b) R %d 1 1 0 -1 %d 0 0 0 0 0 0 0 0 20 0 %d 0 5 5\n"
              .formatted(100 + index, parentPid, flags.get(index), threadCount));
    }

    assertThat(ExitDetector.isExiting(directory.resolve("100"), PARENT_PID))
        .as(description)
        .isEqualTo(expected);
  }
}
