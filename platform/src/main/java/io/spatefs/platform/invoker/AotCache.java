package io.spatefs.platform.invoker;

import io.spatefs.platform.local.ProcessRecord;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JDK's ahead-of-time cache of a namenode's classes and method profiles. It is valid for one
 * JVM, class path and set of options, so it is created on the machine, by a training run.
 */
final class AotCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(AotCache.class);
  private static final String TRAINING_CLASS = "io.spatefs.cli.training.TrainingRun";
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);

  private final List<String> jvmCommand;
  private final Path invokerDirectory;
  private final String tlsMode;
  private final Path cacheDirectory;
  private final long newestJarMillis;
  private final Path cacheFile;

  /** {@code jvmCommand} is a namenode's command line up to its main class; it runs {@code jar}. */
  AotCache(List<String> jvmCommand, Path jar, Path invokerDirectory, boolean usesTls) {
    tlsMode = usesTls ? "always" : "off";
    this.jvmCommand = jvmCommand;
    this.invokerDirectory = invokerDirectory;
    Path libraryDirectory = jar.toAbsolutePath().resolveSibling("");
    // Beside the installation, one cache serves every invoker and every later cluster.
    boolean writable = Files.isWritable(libraryDirectory.resolveSibling(""));
    cacheDirectory =
        writable ? libraryDirectory.resolveSibling("aot") : invokerDirectory.resolve("aot");
    newestJarMillis =
        listFiles(libraryDirectory, ".jar").mapToLong(File::lastModified).max().orElse(0);
    String key = Runtime.version() + " " + jvmCommand + " " + newestJarMillis + " " + tlsMode;
    cacheFile =
        cacheDirectory.resolve(
            UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)) + ".aot");
  }

  /** Returns no option until the cache exists. */
  List<String> getJvmOptions() {
    return Files.exists(cacheFile) ? List.of("-XX:AOTCache=" + cacheFile) : List.of();
  }

  /** Blocks for about 20 s. A failure only makes instances start more slowly. */
  void createIfMissing() {
    try (FileChannel lockFile =
            FileChannel.open(
                Files.createDirectories(cacheDirectory).resolve("lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        FileLock _ = lockFile.lock()) {
      if (Files.exists(cacheFile)) {
        return;
      }
      for (File cache : listFiles(cacheDirectory, ".aot").toList()) {
        if (cache.lastModified() < newestJarMillis) {
          Files.delete(cache.toPath());
        }
      }
      Path recording = cacheDirectory.resolve("recording.tmp");
      Path output = cacheDirectory.resolve("cache.tmp");
      List<String> training =
          new ArrayList<>(List.of(TRAINING_CLASS, invokerDirectory.toString(), tlsMode));
      training.addAll(jvmCommand);
      Collections.addAll(training, "-XX:AOTMode=record", "-XX:AOTConfiguration=" + recording);
      runJvm(training);
      runJvm(
          List.of(
              "-XX:AOTMode=create", "-XX:AOTConfiguration=" + recording, "-XX:AOTCache=" + output));
      Files.move(output, cacheFile, StandardCopyOption.ATOMIC_MOVE);
      Files.delete(recording);
      LOGGER.info("Created the AOT cache {}", cacheFile);
    } catch (IOException | InterruptedException e) {
      LOGGER.warn("Instances start without an AOT cache: {}", e.toString());
    }
  }

  private void runJvm(List<String> arguments) throws IOException, InterruptedException {
    Path log = invokerDirectory.resolve("training.log");
    Path record = invokerDirectory.resolve("training" + ProcessRecord.SUFFIX);
    // The training saturates several cores, which the running instances may need.
    List<String> command = new ArrayList<>(List.of("nice"));
    command.addAll(jvmCommand);
    command.addAll(arguments);
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      ProcessRecord.write(record, process.toHandle());
      if (!process.waitFor(STEP_TIMEOUT) || process.exitValue() != 0) {
        throw new IOException("the step " + arguments.getFirst() + " failed; see " + log);
      }
    } finally {
      process.destroyForcibly();
      Files.deleteIfExists(record);
    }
  }

  private static Stream<File> listFiles(Path directory, String suffix) {
    return Stream.ofNullable(directory.toFile().listFiles((_, name) -> name.endsWith(suffix)))
        .flatMap(Stream::of);
  }
}
