package io.spatefs.chaos.fault;

import io.spatefs.platform.local.JvmOptions;
import io.spatefs.platform.local.Processes;
import io.spatefs.platform.local.RoleProcess;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.Token;
import io.spatefs.protocol.wire.InstanceSignal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A {@code spate mount} of the chaos user, in a temporary directory. */
public final class MountProcess implements AutoCloseable {
  private final Path directory;
  private final Process process;

  /** Returns once the mount serves. */
  public MountProcess(Settings settings, Token token) throws IOException {
    directory = Files.createTempDirectory("spate-chaos");
    Path tokenFile = directory.resolve("token");
    Path configFile = directory.resolve("config");
    token.write(tokenFile);
    settings.with(Setting.TOKEN_FILE, tokenFile).store(configFile);
    List<String> command = new ArrayList<>(List.of(Processes.getJavaCommand()));
    command.addAll(JvmOptions.readOptions("common"));
    command.addAll(RoleProcess.buildMainClassArguments());
    Collections.addAll(
        command,
        "mount",
        "--config=" + configFile,
        Files.createDirectory(directory.resolve("mount")).toString());
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    if (process.inputReader().readLine() == null) {
      close();
      throw new IOException("spate mount has exited before it served");
    }
  }

  public static boolean isAvailable(Settings settings) {
    return Files.isWritable(Path.of("/dev/fuse")) && settings.isSet(Setting.CONTENT_DIRECTORY);
  }

  public Path resolvePath(SpatePath path) {
    return directory.resolve("mount" + path);
  }

  /** Freezes the process until the result is closed. Its kernel keeps running. */
  public UndoLog.Entry freeze(UndoLog undoLog) throws IOException {
    List<ProcessHandle> handles = List.of(process.toHandle());
    UndoLog.Entry undo = undoLog.addEntry(() -> Processes.sendSignal(handles, InstanceSignal.CONT));
    Processes.sendSignal(handles, InstanceSignal.STOP);
    return undo;
  }

  @Override
  public void close() throws IOException {
    Processes.terminateAll(List.of(process.toHandle()));
    // A recursive delete would reach into the namespace if the unmount has failed.
    for (String name : List.of("token", "config", "mount", "")) {
      Files.deleteIfExists(directory.resolve(name));
    }
  }
}
