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
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JDK's ahead-of-time cache of a namenode's classes and method profiles. It is valid for one
 * JVM, class path and set of options, so it is created on the machine, by a training run.
 */
final class AotCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(AotCache.class);
  private static final String TRAINING_CLASS = "io.spatefs.namenode.RecordedNamenode";
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);

  private final List<String> jvmCommand;
  private final Path invokerDirectory;
  private final String tlsMode;
  private final Path cacheDirectory;
  private final Path libraryDirectory;

  /** The cache whose creation was started last. A failed training is not repeated. */
  private final AtomicReference<@Nullable Path> attemptedFile = new AtomicReference<>();

  /** {@code jvmCommand} is a namenode's command line up to its main class; it runs {@code jar}. */
  AotCache(List<String> jvmCommand, Path jar, Path invokerDirectory, boolean usesTls) {
    tlsMode = usesTls ? "always" : "off";
    this.jvmCommand = jvmCommand;
    this.invokerDirectory = invokerDirectory;
    libraryDirectory = jar.toAbsolutePath().resolveSibling("");
    // Beside the installation, one cache serves every invoker and every later cluster.
    boolean writable = Files.isWritable(libraryDirectory.resolveSibling(""));
    cacheDirectory =
        writable ? libraryDirectory.resolveSibling("aot") : invokerDirectory.resolve("aot");
  }

  /** Returns nothing until the present jars have a cache. */
  Optional<String> findJvmOption() {
    return Optional.of(locateCache()).filter(Files::exists).map(file -> "-XX:AOTCache=" + file);
  }

  /** Creates the cache of the present jars in the background, unless that has been tried. */
  void startTraining() {
    Path cacheFile = locateCache();
    if (!cacheFile.equals(attemptedFile.getAndSet(cacheFile))) {
      Thread.ofPlatform().name("spate-training").daemon().start(() -> createIfMissing(cacheFile));
    }
  }

  /** The JVM does not notice that a jar has been replaced, so each start checks. */
  Path locateCache() {
    return cacheDirectory.resolve(
        computeJarsPrefix()
            + hashText(Runtime.version() + " " + jvmCommand + " " + tlsMode)
            + ".aot");
  }

  /** A copy can keep a jar's size and mtime, but not its inode's ctime. */
  private String computeJarsPrefix() {
    StringBuilder identity = new StringBuilder();
    for (File jar : listFiles(libraryDirectory, ".jar").sorted().toList()) {
      try {
        identity
            .append(jar)
            .append(new TreeMap<>(Files.readAttributes(jar.toPath(), "unix:size,ino,ctime")));
      } catch (IOException e) {
        // The jar is being replaced.
        identity.append(e);
      }
    }
    return "namenode-" + hashText(identity.toString()) + "-";
  }

  private static String hashText(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
  }

  /** Blocks for about 20 s. A failure only makes instances start more slowly. */
  private synchronized void createIfMissing(Path cacheFile) {
    try (FileChannel lockFile =
            FileChannel.open(
                Files.createDirectories(cacheDirectory).resolve("lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        FileLock _ = lockFile.lock()) {
      if (Files.exists(cacheFile) || !cacheFile.equals(locateCache())) {
        return;
      }
      String jarsPrefix = computeJarsPrefix();
      for (File cache : listFiles(cacheDirectory, ".aot").toList()) {
        if (!cache.getName().startsWith(jarsPrefix) && !cache.getName().startsWith("store-")) {
          Files.delete(cache.toPath());
        }
      }
      Path recording = cacheDirectory.resolve("recording.tmp");
      Path output = cacheDirectory.resolve("cache.tmp");
      runJvm(
          List.of(
              "-XX:AOTMode=record", "-XX:AOTConfiguration=" + recording, TRAINING_CLASS, tlsMode));
      runJvm(
          List.of(
              "-XX:AOTMode=create", "-XX:AOTConfiguration=" + recording, "-XX:AOTCache=" + output));
      Files.delete(recording);
      if (!cacheFile.equals(locateCache())) {
        throw new IOException("the jars were replaced during the training");
      }
      Files.move(output, cacheFile, StandardCopyOption.ATOMIC_MOVE);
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
    // Under the namenodes' policy, a privileged JVM would reset its threads' nice levels.
    command.add("-XX:ThreadPriorityPolicy=0");
    command.addAll(arguments);
    Process process =
        ProcessRecord.startProcess(
            record,
            new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()));
    try {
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
