package io.spatefs.bench.tasks;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.io.Resources;
import io.spatefs.bench.report.OperationKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A process that runs worker.py. One thread at a time sends it commands. */
final class TaskWorker implements AutoCloseable {
  private static final int HEADER_BYTES = 4 * Integer.BYTES;

  /** In the order of worker.py's constants. */
  private static final ImmutableList<OperationKind> CALL_KINDS =
      ImmutableList.of(
          OperationKind.STAT,
          OperationKind.LIST,
          OperationKind.OPEN,
          OperationKind.READ,
          OperationKind.CLOSE,
          OperationKind.CREATE,
          OperationKind.WRITE,
          OperationKind.CLOSE_WRITTEN,
          OperationKind.MKDIR,
          OperationKind.RENAME,
          OperationKind.DELETE,
          OperationKind.SETATTR,
          OperationKind.LINK);

  /** A system call. Python's monotonic clock is that of {@link System#nanoTime}. */
  record Call(OperationKind kind, long startNanos, long endNanos) {}

  /**
   * The result of a command.
   *
   * @param failure the error with which the file system refused a call, or an empty string
   * @param aborted whether a failure or a wrong answer ended the command early
   */
  record Outcome(List<Call> calls, List<String> wrongAnswers, String failure, boolean aborted) {}

  private final Process process;

  /** The worker is the engine on the mount {@code mountIndex}, and runs its tasks on the next. */
  TaskWorker(String program, TaskPlan plan, int index, int mountIndex, Duration timeout)
      throws IOException {
    List<String> command =
        Stream.of(
                "python3",
                "-ISc",
                program,
                plan.getRoot(mountIndex),
                plan.getRoot(mountIndex + 1),
                plan.user(),
                index,
                plan.workerCount(),
                plan.seed(),
                plan.layout().directoryCount(),
                plan.layout().filesPerDirectory(),
                plan.maxFileBytes(),
                plan.layout().zipfExponent(),
                timeout.toMillis() / 1e3)
            .map(Object::toString)
            .toList();
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  static String readProgram() throws IOException {
    return Resources.toString(Resources.getResource(TaskWorker.class, "worker.py"), UTF_8);
  }

  /** Starts the method of worker.py's {@code Worker} that {@code command} names. */
  void sendCommand(String command) throws IOException {
    process.getOutputStream().write((command + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
  }

  Outcome readOutcome() throws IOException {
    ByteBuffer header = readBytes(HEADER_BYTES);
    ByteBuffer encodedCalls = readBytes(header.getInt());
    List<Call> calls = new ArrayList<>();
    while (encodedCalls.hasRemaining()) {
      calls.add(
          new Call(
              CALL_KINDS.get((int) encodedCalls.getLong()),
              encodedCalls.getLong(),
              encodedCalls.getLong()));
    }
    return new Outcome(
        calls,
        UTF_8.decode(readBytes(header.getInt())).toString().lines().toList(),
        UTF_8.decode(readBytes(header.getInt())).toString(),
        header.getInt() != 0);
  }

  private ByteBuffer readBytes(int count) throws IOException {
    byte[] bytes = process.getInputStream().readNBytes(count);
    if (bytes.length < count) {
      throw new IOException("the worker process " + process.pid() + " has exited");
    }
    return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder());
  }

  /**
   * Kills {@code workers} and their tasks, without waiting for a file system that does not answer.
   * Each search for children reads all of /proc, so one serves all workers.
   */
  static void killProcesses(Set<TaskWorker> workers) {
    Set<ProcessHandle> handles =
        workers.stream().map(worker -> worker.process.toHandle()).collect(toImmutableSet());
    List<ProcessHandle> tasks =
        ProcessHandle.current()
            .descendants()
            .filter(task -> task.parent().filter(handles::contains).isPresent())
            .toList();
    handles.forEach(ProcessHandle::destroyForcibly);
    tasks.forEach(ProcessHandle::destroyForcibly);
  }

  /** An idle worker exits at the end of its input. */
  @Override
  public void close() throws IOException {
    process.getOutputStream().close();
  }
}
