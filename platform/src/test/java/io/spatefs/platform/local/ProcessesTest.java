package io.spatefs.platform.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ProcessesTest {
  private static final int POLLS_UNTIL_EXIT = 5;

  @Test
  void stopReturnsOnlyWhenTheNextStartFindsNoProcess(@TempDir Path directory) throws IOException {
    Path record = directory.resolve("role.process");
    Process process = ProcessRecord.startProcess(record, new ProcessBuilder("sleep", "100"));
    try {
      Processes.terminateAll(List.of(createSlowlyExitingHandle(process.toHandle())));

      assertThat(ProcessRecord.findProcess(record)).isEmpty();
    } finally {
      process.destroyForcibly();
    }
  }

  /**
   * Shows {@code process} as one whose last thread is freeing its memory: it has no command, and is
   * no zombie until {@link #POLLS_UNTIL_EXIT} calls of {@code isAlive} have been made.
   */
  private static ProcessHandle createSlowlyExitingHandle(ProcessHandle process) {
    ProcessHandle.Info emptyInfo =
        Reflection.newProxy(ProcessHandle.Info.class, (_, _, _) -> Optional.empty());
    AtomicInteger pollCount = new AtomicInteger();
    return Reflection.newProxy(
        ProcessHandle.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "info" -> emptyInfo;
              case "destroy" -> true;
              case "isAlive" -> {
                if (pollCount.incrementAndGet() == POLLS_UNTIL_EXIT) {
                  process.destroyForcibly();
                }
                yield process.isAlive();
              }
              default -> method.invoke(process, arguments);
            });
  }
}
