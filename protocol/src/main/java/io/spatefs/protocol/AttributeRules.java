package io.spatefs.protocol;

import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryRowOrBuilder;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.SetAttributesRequest;
import java.time.Instant;

/** The effects of POSIX calls on modes and times. Callers check permissions first. */
public final class AttributeRules {
  private static final int SET_USER_ID = 04000;
  private static final int SET_GROUP_ID = 02000;
  private static final int GROUP_EXECUTE = 010;

  /** Exceeds the difference between two owners' clocks, plus the timeout of a step. */
  private static final long MAX_CTIME_LEAD_MICROS = 3_000_000;

  private AttributeRules() {}

  /**
   * Returns the earliest ctime that a change of {@code entry} may store. A ctime far ahead of
   * {@code nowMicros}, which a bulk import can have stored, is no bound.
   */
  private static long getMinCtime(EntryRowOrBuilder entry, long nowMicros) {
    return entry.getCtimeMicros() > nowMicros + MAX_CTIME_LEAD_MICROS
        ? nowMicros
        : entry.getCtimeMicros() + 1;
  }

  /** Returns the ctime of {@code entry} after a change at {@code nowMicros}. It is a new value. */
  public static long advanceCtime(EntryRowOrBuilder entry, long nowMicros) {
    return Math.max(nowMicros, getMinCtime(entry, nowMicros));
  }

  /** Returns {@code current} after {@code request}. */
  public static EntryRow.Builder applyChanges(
      EntryRow current, SetAttributesRequest request, Principal caller, long clockMicros) {
    long nowMicros = advanceCtime(current, clockMicros);
    Instant now = Timestamps.toInstant(nowMicros, 0);
    EntryRow.Builder updated = current.toBuilder().setCtimeMicros(nowMicros);
    boolean directory = current.getType() == EntryType.DIRECTORY;
    if (!directory && (request.hasOwner() || request.hasGroup() || request.getClearSetId())) {
      updated.setMode(removeSetIdBits(current, caller));
    }
    if (request.hasOwner()) {
      updated.setOwner(request.getOwner());
    }
    if (request.hasGroup()) {
      updated.setGroup(request.getGroup());
    }
    if (request.hasSize()) {
      recordModification(updated.setSize(request.getSize()), caller, nowMicros);
    }
    if (request.hasMode()) {
      updated.setMode(request.getMode() & (isGroupMember(updated, caller) ? ~0 : ~SET_GROUP_ID));
    }
    if (request.hasMtimeMicros() || request.getMtimeNow()) {
      Timestamps.setMtime(
          updated,
          request.getMtimeNow()
              ? now
              : Timestamps.toInstant(request.getMtimeMicros(), request.getMtimeExtraNanos()));
      if (directory || (!request.getMtimeNow() && current.getContent().getWritersCount() > 0)) {
        updated.setMtimeSetMicros(nowMicros);
      }
    }
    if (request.hasAtimeMicros() || request.getAtimeNow()) {
      Timestamps.setAtime(
          updated,
          request.getAtimeNow()
              ? now
              : Timestamps.toInstant(request.getAtimeMicros(), request.getAtimeExtraNanos()));
    }
    return updated;
  }

  /**
   * Applies the side effects of publishing {@code edit}. Its write time counts only between the
   * file's last change and {@code nowMicros}, so that a writer cannot backdate the file.
   */
  public static EntryRow.Builder recordWrite(
      EntryRow.Builder file, ContentEdit edit, Principal writer, long nowMicros) {
    long writeMicros =
        edit.hasWriteTimeMicros() ? Math.min(edit.getWriteTimeMicros(), nowMicros) : nowMicros;
    Instant oldMtime = Timestamps.getMtime(file);
    // Another client has set the mtime while the write was unpublished.
    boolean overtaken = writeMicros < file.getMtimeSetMicros() && edit.hasWriteTimeMicros();
    recordModification(file, writer, Math.max(writeMicros, getMinCtime(file, nowMicros)));
    return overtaken ? Timestamps.setMtime(file, oldMtime) : file.clearMtimeSetMicros();
  }

  /** Stops a caller from creating a setgid program for a group that it inherited but is not in. */
  public static void restrictCreationMode(EntryRow.Builder created, Principal caller) {
    if (created.getType() != EntryType.DIRECTORY
        && (created.getMode() & GROUP_EXECUTE) != 0
        && !isGroupMember(created, caller)) {
      created.setMode(created.getMode() & ~SET_GROUP_ID);
    }
  }

  /** Returns the mode without setuid, and without setgid unless that grants nothing new. */
  public static int removeSetIdBits(EntryRowOrBuilder file, Principal caller) {
    boolean keepsSetGroupId = (file.getMode() & GROUP_EXECUTE) == 0 && isGroupMember(file, caller);
    return file.getMode() & ~SET_USER_ID & (keepsSetGroupId ? ~0 : ~SET_GROUP_ID);
  }

  private static EntryRow.Builder recordModification(
      EntryRow.Builder file, Principal writer, long micros) {
    if (!writer.superuser()) {
      file.setMode(removeSetIdBits(file, writer));
    }
    return Timestamps.setMtime(file, Timestamps.toInstant(micros, 0)).setCtimeMicros(micros);
  }

  private static boolean isGroupMember(EntryRowOrBuilder entry, Principal caller) {
    return caller.superuser() || caller.isMemberOf(entry.getGroup());
  }
}
