package io.spatefs.platform.invoker;

import io.spatefs.platform.local.ProcessStat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Detects that a child process can never run again. The kernel notifies the parent only after it
 * has freed the child's memory, which takes up to 230 ms, but /proc shows exiting threads at once.
 */
final class ExitDetector {
  private static final long MIN_POLL_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** Bounds the CPU time of polling on a machine with hundreds of instances. */
  private static final long POLL_INTERVAL_PER_PROCESS_NANOS = 500_000;

  /** PF_EXITING: the thread never returns to user space. */
  private static final long EXITING_FLAG = 0x4;

  /** Fields 4, 9 and 20 of /proc/PID/task/TID/stat. */
  private record ThreadStatus(long parentPid, boolean exiting, int threadCount) {}

  private final Map<Long, Runnable> callbacks = new ConcurrentHashMap<>();
  private final Set<Long> polledPids = ConcurrentHashMap.newKeySet();
  private final Thread poller =
      Thread.ofPlatform().name("spate-exits").daemon().start(this::pollProcesses);

  /** Runs {@code callback} once, on another thread. */
  void watchProcess(Process child, Runnable callback) {
    callbacks.put(child.pid(), callback);
    setPolled(child.pid(), true);
    var _ = child.onExit().thenRun(() -> reportExit(child.pid()));
  }

  /** The exit of a process that is not {@code polled} is reported when it has been reaped. */
  void setPolled(long pid, boolean polled) {
    if (polled) {
      polledPids.add(pid);
      LockSupport.unpark(poller);
    } else {
      polledPids.remove(pid);
    }
  }

  void close() {
    poller.interrupt();
  }

  private void pollProcesses() {
    long parentPid = ProcessHandle.current().pid();
    while (!Thread.currentThread().isInterrupted()) {
      polledPids.retainAll(callbacks.keySet());
      for (long pid : polledPids) {
        if (isExiting(Path.of("/proc/" + pid), parentPid)) {
          reportExit(pid);
        }
      }
      LockSupport.parkNanos(
          polledPids.isEmpty()
              ? Long.MAX_VALUE
              : Math.max(
                  MIN_POLL_INTERVAL_NANOS, polledPids.size() * POLL_INTERVAL_PER_PROCESS_NANOS));
    }
  }

  private void reportExit(long pid) {
    Runnable callback = callbacks.remove(pid);
    if (callback != null) {
      callback.run();
    }
  }

  /**
   * Returns whether {@code processDirectory} shows a child of {@code parentPid} whose threads all
   * exit.
   */
  static boolean isExiting(Path processDirectory, long parentPid) {
    Path taskDirectory = processDirectory.resolve("task");
    ThreadStatus leader = readStatus(taskDirectory.resolve(processDirectory.getFileName()));
    if (!leader.exiting || leader.parentPid != parentPid) {
      return false;
    }
    // A listing can omit threads while others end, so it is compared with the earlier count.
    try (Stream<Path> threads = Files.list(taskDirectory)) {
      return threads.distinct().filter(thread -> readStatus(thread).exiting).count()
          >= leader.threadCount;
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  /** A thread that cannot be read proves nothing, so it counts as not exiting. */
  private static ThreadStatus readStatus(Path threadDirectory) {
    return ProcessStat.readStat(threadDirectory)
        .map(
            stat ->
                new ThreadStatus(
                    Long.parseLong(stat.getField(4)),
                    (Long.parseLong(stat.getField(9)) & EXITING_FLAG) != 0,
                    Integer.parseInt(stat.getField(20))))
        .orElse(new ThreadStatus(0, false, 0));
  }
}
