package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PrepareRename;
import io.spatefs.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/** The rules for putting an entry at a name that may be taken, as in POSIX rename. */
final class Replacement {
  private Replacement() {}

  static void requireCompatible(EntryType type, Attributes existing, boolean replace) {
    if (!replace) {
      throw new OperationException(Status.ALREADY_EXISTS);
    }
    if ((type == EntryType.DIRECTORY) != (existing.getType() == EntryType.DIRECTORY)) {
      throw new OperationException(
          type == EntryType.DIRECTORY ? Status.NOT_DIRECTORY : Status.IS_DIRECTORY);
    }
  }

  /**
   * Prepares the write of a rename's destination, which {@code request} describes and the task's
   * partition holds. Returns the entry that it replaces, if any.
   */
  static @Nullable Attributes prepareDestination(
      Task<?> task, DirectoryCheck check, PartitionRequest request) {
    Attributes directory = request.getDirectory();
    Name name = Name.decode(request.getName());
    CachedEntry existing = task.driver.reader.lookUp(task, directory, name);
    Attributes replaced = existing.exists() ? existing.getAttributes() : null;
    if (replaced != null) {
      PrepareRename rename = request.getPrepareRename();
      requireCompatible(rename.getAttributes().getType(), replaced, rename.getReplace());
      Permissions.requireOwner(request.getRequiredOwner(), replaced);
    }
    if (replaced != null && replaced.getType() == EntryType.DIRECTORY) {
      task.driver.writer.lock(task, directory, name, Lock.Mode.BARRIER);
      check.requireEmpty(replaced);
    } else {
      task.driver.writer.prepare(task, directory, name);
    }
    return replaced;
  }
}
