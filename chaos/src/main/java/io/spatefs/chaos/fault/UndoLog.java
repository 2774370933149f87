package io.spatefs.chaos.fault;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The faults in effect. All are undone when the run ends, after an error or Ctrl-C too. */
public final class UndoLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(UndoLog.class);

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final Thread shutdownHook = new Thread(this::undoAll);
  private boolean closed;

  /** An action that undoes one fault. It must be idempotent. */
  public interface Action {
    void run() throws IOException;
  }

  /** Closing it undoes its fault. */
  public final class Entry implements AutoCloseable {
    private final Action action;

    private Entry(Action action) {
      this.action = action;
    }

    @Override
    public synchronized void close() throws IOException {
      action.run();
      synchronized (entries) {
        entries.remove(this);
      }
    }
  }

  public UndoLog() {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Registers {@code action}. Call it before injecting the fault. */
  public Entry addEntry(Action action) {
    synchronized (entries) {
      if (closed) {
        throw new IllegalStateException("the run was interrupted");
      }
      entries.push(new Entry(action));
      return entries.getFirst();
    }
  }

  /** Undoes every fault, and refuses new ones. */
  public void undoAll() {
    List<Entry> remaining;
    synchronized (entries) {
      closed = true;
      remaining = List.copyOf(entries);
    }
    for (Entry entry : remaining) {
      try {
        entry.close();
      } catch (IOException e) {
        LOGGER.warn("Cannot undo a fault: {}", e.getMessage());
      }
    }
  }

  @Override
  public void close() {
    undoAll();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }
}
