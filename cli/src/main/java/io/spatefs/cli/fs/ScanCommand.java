package io.spatefs.cli.fs;

import io.spatefs.cli.ByteNames;
import io.spatefs.cli.Terminal;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.scan.ScanVisitor;
import io.spatefs.client.scan.TreeScan;
import io.spatefs.protocol.wire.ScanRequest;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** A command that prints lines while it scans the subtree of each operand. */
abstract class ScanCommand extends OperandCommand implements ScanVisitor {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final String ERASE_LINE = "\r\033[K";

  private final boolean outputIsTerminal = Terminal.isAttached();
  private final boolean showsProgress = Terminal.isErrorAttached();

  /** The lines of one reply are written together. */
  private final StringBuilder output = new StringBuilder();

  private long nextProgressNanos = System.nanoTime() + 4 * PROGRESS_INTERVAL_NANOS;
  private boolean progressVisible;

  /** A trailing slash asks for the target of a symbolic link, as in POSIX. */
  final void scanTree(SpateClient client, String path, ScanRequest.Builder options)
      throws IOException {
    try {
      new TreeScan(client.getAsyncClient()::execute, options.build(), this)
          .scanTree(path, path.endsWith("/"));
    } finally {
      eraseProgress();
      flushOutput();
    }
  }

  final void addLine(String prefix, String path, boolean nulTerminated) {
    output
        .append(prefix)
        .append(outputIsTerminal && !nulTerminated ? Terminal.replaceControlCharacters(path) : path)
        .append(nulTerminated ? ByteNames.ESCAPED_NUL : "\n");
  }

  @Override
  public final void handleFailure(OperationFailedException failure) throws IOException {
    eraseProgress();
    runStep(
        () -> {
          throw failure;
        });
  }

  @Override
  public final void reportProgress(long entryCount) throws IOException {
    flushOutput();
    if (showsProgress && System.nanoTime() - nextProgressNanos >= 0) {
      nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
      progressVisible = true;
      spec.commandLine()
          .getErr()
          .printf(Locale.ROOT, "%s%,d entries scanned", ERASE_LINE, entryCount)
          .flush();
    }
  }

  final void flushOutput() throws IOException {
    if (!output.isEmpty()) {
      if (outputIsTerminal) {
        eraseProgress();
      }
      String text = output.toString();
      output.setLength(0);
      printText(text);
    }
  }

  private void eraseProgress() {
    if (progressVisible) {
      progressVisible = false;
      spec.commandLine().getErr().append(ERASE_LINE).flush();
    }
  }
}
