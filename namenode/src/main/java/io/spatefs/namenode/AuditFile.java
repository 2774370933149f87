package io.spatefs.namenode;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.procedure.AuditLog;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.config.PrivateFiles;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.NewEntry;
import io.spatefs.protocol.wire.SetAttributesRequest;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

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
  public void record(
      long timeMicros,
      Principal principal,
      ClientRequest request,
      boolean pathCurrent,
      Status status) {
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("time", Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS).toString())
            .put("user", principal.user())
            .put("operation", request.getOperationCase().name())
            .put(pathCurrent ? "path" : "former_path", request.getPath().toStringUtf8())
            .put("status", status.name())
            .put(
                "request_id",
                Long.toHexString(request.getSessionId()) + "-" + request.getSequence());
    if (request.getExpectedId() != 0) {
      line.put("id", Long.toUnsignedString(request.getExpectedId()));
    }
    ByteString destination =
        request.hasCreateSymlink()
            ? request.getCreateSymlink().getTarget()
            : ClientRequests.getDestination(request);
    if (!destination.isEmpty()) {
      line.put("destination", destination.toStringUtf8());
    }
    if (request.getDelete().getRecursive() || request.getMkdir().getRecursive()) {
      line.put("recursive", true);
    }
    NewEntry entry = ClientRequests.getNewEntry(request);
    SetAttributesRequest changes = request.getSetAttributes();
    if (entry.hasMode() || changes.hasMode()) {
      line.put("mode", "%04o".formatted(entry.hasMode() ? entry.getMode() : changes.getMode()));
    }
    if (entry.hasOwner() || changes.hasOwner()) {
      line.put("owner", entry.hasOwner() ? entry.getOwner() : changes.getOwner());
    }
    if (entry.hasGroup() || changes.hasGroup()) {
      line.put("group", entry.hasGroup() ? entry.getGroup() : changes.getGroup());
    }
    if (request.hasActingUser()) {
      line.put("delegated", true);
    }
    if (changes.hasXattrChange()) {
      line.put("xattr", changes.getXattrChange().getXattr().getName());
    }
    if (changes.hasSize() || request.getCreate().getSize() != 0) {
      line.put("size", changes.hasSize() ? changes.getSize() : request.getCreate().getSize());
    }
    if (lines.isEmpty()) {
      loop.execute(this::flush);
    }
    lines.append(line).append('\n');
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
