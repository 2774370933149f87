package io.spatefs.platform.invoker;

import io.spatefs.platform.local.ProcessRecord;
import io.spatefs.platform.local.Processes;
import io.spatefs.protocol.config.PrivateFiles;
import io.spatefs.protocol.wire.InstanceProcess;
import io.spatefs.protocol.wire.InstanceSignal;
import io.spatefs.protocol.wire.StartRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The processes that one invoker has started. Each is recorded in the invoker's directory, so that
 * they outlive it and its successor adopts them. Methods block, and are called on one thread.
 */
final class InstanceProcesses {
  private static final Logger LOGGER = LoggerFactory.getLogger(InstanceProcesses.class);
  private static final Pattern FILE_NAME =
      Pattern.compile("namenode-(\\p{XDigit}{1,16})-(\\d{1,5})(\\.\\w+)");
  private static final String LOG_SUFFIX = ".log";
  private static final String SUSPENDED_SUFFIX = ".suspended";
  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_EXITED_LOG_COUNT = 200;

  /** {@code child} is null for an adopted process. */
  private record Entry(long instanceId, int port, long pid, @Nullable Process child) {}

  private final Path directory;
  private final PortRange ports;
  private final InstanceCommand command;
  private final Map<Long, Entry> entries = new LinkedHashMap<>();

  /** The start times of the processes that do not listen yet. */
  private final Map<Entry, Long> startNanos = new LinkedHashMap<>();

  /** The resident memory of each suspended process, by instance id. */
  private final Map<Long, Long> suspendedBytes = new HashMap<>();

  private final Queue<Path> exitedLogs = new ArrayDeque<>();
  private final ExitDetector exits = new ExitDetector();

  InstanceProcesses(Path directory, PortRange ports, InstanceCommand command) {
    this.directory = directory;
    this.ports = ports;
    this.command = command;
  }

  void adoptRecordedProcesses() throws IOException {
    List<Path> files;
    try (Stream<Path> listing = Files.list(directory)) {
      files = listing.toList();
    }
    for (Path file : files) {
      Matcher name = FILE_NAME.matcher(file.getFileName().toString());
      if (name.matches()) {
        long instanceId = Long.parseUnsignedLong(name.group(1), 16);
        int port = Integer.parseInt(name.group(2));
        Optional<ProcessHandle> process =
            ProcessRecord.findProcess(resolveFile(instanceId, port, ProcessRecord.SUFFIX));
        if (process.isPresent()) {
          entries.put(instanceId, new Entry(instanceId, port, process.get().pid(), null));
          if (name.group(3).equals(SUSPENDED_SUFFIX)) {
            suspendedBytes.put(instanceId, readResidentBytes(process.get().pid()));
          }
        } else if (name.group(3).equals(LOG_SUFFIX)) {
          exitedLogs.add(file);
        } else if (List.of(ProcessRecord.SUFFIX, SUSPENDED_SUFFIX).contains(name.group(3))) {
          Files.deleteIfExists(file);
        }
      }
    }
    LOGGER.info("Adopted {} running instances", entries.size());
  }

  List<InstanceProcess> listProcesses() {
    return entries.values().stream()
        .map(
            entry ->
                InstanceProcess.newBuilder()
                    .setInstanceId(entry.instanceId)
                    .setAddress(ports.formatAddress(entry.port))
                    .setPid(entry.pid)
                    .setSuspended(suspendedBytes.containsKey(entry.instanceId))
                    .setResidentBytes(suspendedBytes.getOrDefault(entry.instanceId, 0L))
                    .build())
        .toList();
  }

  int countStartingProcesses() {
    startNanos.values().removeIf(nanos -> System.nanoTime() - nanos > START_TIMEOUT.toNanos());
    startNanos
        .keySet()
        .removeIf(entry -> !entries.containsKey(entry.instanceId) || ports.isListening(entry.port));
    return startNanos.size();
  }

  /** {@code exitCallback} runs on another thread, once the process can never run again. */
  void startProcess(StartRequest request, Runnable exitCallback) throws IOException {
    updateSettings();
    long instanceId = request.getInstanceId();
    int port =
        ports.findFreePort(
            candidate -> entries.values().stream().anyMatch(entry -> entry.port == candidate));
    ProcessBuilder builder =
        new ProcessBuilder(command.buildArguments(request, ports.formatAddress(port)))
            .redirectErrorStream(true)
            .redirectOutput(resolveFile(instanceId, port, LOG_SUFFIX).toFile());
    // glibc otherwise gives each thread an arena, which keeps the JIT compiler's freed memory.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    Process child;
    try {
      child =
          ProcessRecord.startProcess(resolveFile(instanceId, port, ProcessRecord.SUFFIX), builder);
    } catch (IOException e) {
      exitedLogs.add(resolveFile(instanceId, port, LOG_SUFFIX));
      throw e;
    }
    exits.watchProcess(child, exitCallback);
    Entry started = new Entry(instanceId, port, child.pid(), child);
    entries.put(instanceId, started);
    startNanos.put(started, System.nanoTime());
    LOGGER.info(
        "Started instance {} with pid {} on port {}",
        Long.toHexString(instanceId),
        child.pid(),
        port);
  }

  /** A running instance follows the store's membership, but a suspended one cannot. */
  private void updateSettings() throws IOException {
    if (command.updateSettings()) {
      for (long instanceId : suspendedBytes.keySet()) {
        signalProcess(instanceId, InstanceSignal.KILL);
      }
    }
  }

  /** Returns false if {@code instanceId} is not a running process of this invoker. */
  boolean signalProcess(long instanceId, InstanceSignal signal) throws IOException {
    Entry entry = entries.get(instanceId);
    Optional<ProcessHandle> process = entry == null ? Optional.empty() : findProcess(entry);
    if (process.isEmpty()) {
      return false;
    }
    Path marker = resolveFile(instanceId, Objects.requireNonNull(entry).port, SUSPENDED_SUFFIX);
    return switch (signal) {
      case KILL -> process.get().destroyForcibly();
      case STOP, CONT -> Processes.sendSignal(List.of(process.get()), signal);
      case SUSPEND -> {
        PrivateFiles.createFile(marker);
        suspendedBytes.put(instanceId, readResidentBytes(entry.pid));
        exits.setPolled(entry.pid, false);
        yield signalProcess(instanceId, InstanceSignal.STOP);
      }
      case RESUME -> {
        updateSettings();
        boolean delivered = signalProcess(instanceId, InstanceSignal.CONT);
        exits.setPolled(entry.pid, true);
        suspendedBytes.remove(instanceId);
        Files.deleteIfExists(marker);
        yield delivered;
      }
      default -> false;
    };
  }

  /** Returns 0 if the process has exited, or the system has no /proc. */
  private static long readResidentBytes(long pid) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/" + pid + "/status"))) {
      return 1024
          * lines
              .filter(line -> line.startsWith("VmRSS:"))
              .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
              .sum();
    } catch (IOException | UncheckedIOException _) {
      return 0;
    }
  }

  void close() {
    exits.close();
  }

  void removeExitedProcesses() throws IOException {
    for (Entry entry : List.copyOf(entries.values())) {
      if (findProcess(entry).isEmpty()) {
        entries.remove(entry.instanceId);
        suspendedBytes.remove(entry.instanceId);
        Path log = resolveFile(entry.instanceId, entry.port, LOG_SUFFIX);
        LOGGER.info(
            "Instance {} exited with status {}; its log is {}",
            Long.toHexString(entry.instanceId),
            entry.child == null ? "unknown" : entry.child.exitValue(),
            log);
        exitedLogs.add(log);
        Files.deleteIfExists(resolveFile(entry.instanceId, entry.port, ProcessRecord.SUFFIX));
        Files.deleteIfExists(resolveFile(entry.instanceId, entry.port, SUSPENDED_SUFFIX));
      }
    }
    while (exitedLogs.size() > MAX_EXITED_LOG_COUNT) {
      Files.deleteIfExists(exitedLogs.remove());
    }
  }

  private Optional<ProcessHandle> findProcess(Entry entry) throws IOException {
    if (entry.child == null) {
      return ProcessRecord.findProcess(
          resolveFile(entry.instanceId, entry.port, ProcessRecord.SUFFIX));
    }
    return Optional.of(entry.child).filter(Process::isAlive).map(Process::toHandle);
  }

  private Path resolveFile(long instanceId, int port, String suffix) {
    return directory.resolve("namenode-" + Long.toHexString(instanceId) + "-" + port + suffix);
  }
}
