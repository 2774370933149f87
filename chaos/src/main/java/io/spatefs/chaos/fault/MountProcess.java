package io.spatefs.chaos.fault;

import io.spatefs.client.content.BlobStores;
import io.spatefs.platform.local.Processes;
import io.spatefs.platform.local.RoleProcess;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** A {@code spate mount} of the chaos user, in a temporary directory. */
public final class MountProcess implements AutoCloseable {
  private final Path directory;
  private final Process process;
  private final UndoLog.Entry removal;

  /** Returns once the mount serves. */
  public MountProcess(Settings settings, Token token, UndoLog undoLog) throws IOException {
    directory = Files.createTempDirectory("spate-chaos");
    Path tokenFile = directory.resolve("token");
    Path configFile = directory.resolve("config");
    token.write(tokenFile);
    settings.with(Setting.TOKEN_FILE, tokenFile).store(configFile);
    List<String> command = RoleProcess.buildJavaCommand(List.of("-Xmx512m"));
    Collections.addAll(
        command,
        "mount",
        "--config=" + configFile,
        Files.createDirectory(directory.resolve("mount")).toString());
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    removal = undoLog.addEntry(this::removeMount);
    if (process.inputReader().readLine() == null) {
      removal.close();
      throw new IOException("spate mount has exited before it served");
    }
  }

  public static boolean isAvailable(Settings settings) {
    return Files.isWritable(Path.of("/dev/fuse")) && BlobStores.isConfigured(settings);
  }

  public Path resolvePath(SpatePath path) {
    return directory.resolve("mount" + path);
  }

  /** The kernel keeps running, and answers from its caches. */
  public void freezeFor(Duration duration) throws IOException {
    // A process that starts during the freeze hangs when it closes its inherited files on the
    // mount, so one shell sends both signals.
    runCommand(
        "sh",
        "-c",
        "trap '' INT TERM; kill -s STOP $0; sleep $1; kill -s CONT $0",
        Long.toString(process.pid()),
        Double.toString(duration.toMillis() / 1e3));
  }

  public void kill() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() throws IOException {
    removal.close();
  }

  private static void runCommand(String... command) throws IOException {
    new ProcessBuilder(command)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start()
        .onExit()
        .join();
  }

  private void removeMount() throws IOException {
    if (process.isAlive()) {
      Processes.terminateAll(List.of(process.toHandle()));
    } else {
      runCommand("fusermount3", "-uzq", directory.resolve("mount").toString());
    }
    // A recursive delete would reach into the namespace if the unmount has failed.
    for (String name : List.of("token", "config", "mount", "")) {
      Files.deleteIfExists(directory.resolve(name));
    }
  }
}
