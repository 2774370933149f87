package io.spatefs.observability;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.File;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reports a full or hung {@code content.directory}, if this machine has it. Not thread-safe. */
final class ContentDirectoryCheck {
  private static final long MIN_USABLE_BYTES = 1 << 20;
  private static final long TIMEOUT_SECONDS = 2;

  private final Settings settings;
  private CompletableFuture<List<String>> check = CompletableFuture.completedFuture(List.of());

  ContentDirectoryCheck(Settings settings) {
    this.settings = settings;
  }

  List<String> listProblems() {
    if (!settings.isSet(Setting.CONTENT_DIRECTORY) || settings.isSet(Setting.CONTENT_URL)) {
      return List.of();
    }
    File directory = settings.getPath(Setting.CONTENT_DIRECTORY).toFile();
    String name = Setting.CONTENT_DIRECTORY.getKey() + " " + directory;
    // A network file system can block for ever, so one thread at most waits for it.
    if (check.isDone()) {
      check =
          CompletableFuture.supplyAsync(
              () ->
                  directory.isDirectory() && directory.getUsableSpace() < MIN_USABLE_BYTES
                      ? List.of(name + " is full")
                      : List.of(),
              Thread.ofPlatform().daemon()::start);
    }
    return check
        .copy()
        .completeOnTimeout(List.of(name + " does not answer"), TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }
}
