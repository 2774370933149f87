package io.spatefs.namenode;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.procedure.AuditLog;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.wire.ClientReplyOrBuilder;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.NewEntry;
import io.spatefs.protocol.wire.SetAttributesRequest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The JSON form of audit events. It omits keys, tokens and the values of extended attributes. */
final class AuditLines {
  private AuditLines() {}

  static ObjectNode createLine(AuditLog.Event event, AuditLog.Stage stage) {
    ClientRequest request = event.request();
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("time", formatTime(event.timeMicros(), 0))
            .put("user", event.principal().user())
            .put("operation", request.getOperationCase().name())
            .put(event.pathCurrent() ? "path" : "unverified_path", request.getPath().toStringUtf8())
            .put(
                "status",
                stage == AuditLog.Stage.PENDING ? stage.name() : formatStatus(event.reply()))
            .put(
                "request_id",
                Long.toHexString(request.getSessionId()) + "-" + request.getSequence());
    putFlag(line, "repeated", stage == AuditLog.Stage.REPEATED);
    if (request.getExpectedId() != 0) {
      line.put("id", Long.toUnsignedString(request.getExpectedId()));
    }
    putFlag(line, "delegated", request.hasActingUser());
    if (request.hasActingUser()
        && !request.getActingUser().getUser().equals(event.principal().user())) {
      line.put("acting_user", request.getActingUser().getUser());
    }
    putEntryArguments(line, request);
    if (!request.hasCommitContent() || event.reply().getContent().getTimesApplied()) {
      putTimes(line, ClientRequests.getAttributeChanges(request));
    }
    putContentArguments(line, request);
    return line;
  }

  /** A publication that was not applied has the status OK, and a result that says why. */
  private static String formatStatus(ClientReplyOrBuilder reply) {
    return switch (reply.getContent().getResult()) {
      case CONFLICT, EXPIRED, ABORTED -> reply.getContent().getResult().name();
      default -> reply.getStatus().name();
    };
  }

  private static void putEntryArguments(ObjectNode line, ClientRequest request) {
    ByteString destination =
        request.hasCreateSymlink()
            ? request.getCreateSymlink().getTarget()
            : ClientRequests.getDestination(request);
    if (!destination.isEmpty()) {
      line.put("destination", destination.toStringUtf8());
    }
    putFlag(
        line, "recursive", request.getDelete().getRecursive() || request.getMkdir().getRecursive());
    putFlag(line, "replace", request.getCreate().getReplace() || request.getRename().getReplace());
    if (request.getCreate().getEntryType() != EntryType.FILE) {
      line.put("type", request.getCreate().getEntryType().name())
          .put("device", request.getCreate().getDevice());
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
    if (changes.hasXattrChange()) {
      line.put("xattr", changes.getXattrChange().getXattr().getName());
      putFlag(line, "xattr_removed", !changes.getXattrChange().getXattr().hasValue());
    }
    if (changes.hasSize() || request.getCreate().getSize() != 0) {
      line.put("size", changes.hasSize() ? changes.getSize() : request.getCreate().getSize());
    }
    putFlag(line, "clear_set_id", changes.getClearSetId());
    if (request.getSetTrashRetention().hasRetentionSeconds()) {
      line.put("retention_seconds", request.getSetTrashRetention().getRetentionSeconds());
    }
    putFlag(line, "purge", request.getExpireTrash().getPurge());
    if (request.hasSetLock()) {
      line.put("lock", request.getSetLock().getLock().getMode().name());
    }
  }

  private static void putTimes(ObjectNode line, SetAttributesRequest changes) {
    if (changes.getMtimeNow() || changes.hasMtimeMicros()) {
      line.put(
          "mtime",
          changes.getMtimeNow()
              ? "now"
              : formatTime(changes.getMtimeMicros(), changes.getMtimeExtraNanos()));
    }
    if (changes.getAtimeNow() || changes.hasAtimeMicros()) {
      line.put(
          "atime",
          changes.getAtimeNow()
              ? "now"
              : formatTime(changes.getAtimeMicros(), changes.getAtimeExtraNanos()));
    }
  }

  private static void putContentArguments(ObjectNode line, ClientRequest request) {
    ContentEdit edit =
        request.hasOpenForWrite()
            ? request.getOpenForWrite().getEdit()
            : request.getCommitContent().getEdit();
    if (edit.hasTruncatedSize()) {
      line.put("truncated_size", edit.getTruncatedSize());
    }
    if (edit.getMinSize() != 0) {
      line.put("min_size", edit.getMinSize());
    }
    if (edit.getExtentsCount() > 0) {
      line.put("written_bytes", edit.getExtentsList().stream().mapToLong(Extent::getLength).sum());
      putFlag(line, "append", edit.getAppend());
    }
    FileContent adopted =
        request.hasCreate()
            ? request.getCreate().getAdopted()
            : request.getSetAttributes().getAdopted();
    if (adopted.getExtentsCount() > 0) {
      line.put("source", adopted.getExtents(0).getSource().getPath().toStringUtf8());
    }
  }

  private static void putFlag(ObjectNode line, String key, boolean value) {
    if (value) {
      line.put(key, true);
    }
  }

  private static String formatTime(long micros, int extraNanos) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).plusNanos(extraNanos).toString();
  }
}
