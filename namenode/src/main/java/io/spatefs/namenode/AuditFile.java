package io.spatefs.namenode;

import io.spatefs.namenode.procedure.AuditLog;
import io.spatefs.protocol.config.PrivateFiles;
import io.spatefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes one instance's audit log as JSON Lines. Lines reach the operating system in the loop
 * iteration that decides them, before any acknowledgement, so a killed instance loses none.
 */
final class AuditFile implements AuditLog {
  private final EventLoop loop;
  private final Writer writer;
  private final StringBuilder lines = new StringBuilder();

  AuditFile(EventLoop loop, Path directory, long instanceId) throws IOException {
    this.loop = loop;
    Path file =
        PrivateFiles.createDirectory(directory).resolve("audit-%016x.jsonl".formatted(instanceId));
    this.writer = Files.newBufferedWriter(PrivateFiles.createFile(file), StandardOpenOption.APPEND);
  }

  @Override
  public void record(Event event, Stage stage) {
    if (lines.isEmpty()) {
      loop.execute(this::flush);
    }
    lines.append(AuditLines.createLine(event, stage)).append('\n');
  }

  /** A failure stops the instance, which must not acknowledge what it cannot log. */
  private void flush() {
    try {
      writer.append(lines).flush();
      lines.setLength(0);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the audit log", e);
    }
  }
}
