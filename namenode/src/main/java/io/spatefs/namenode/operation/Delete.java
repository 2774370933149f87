package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;

/**
 * Removes an entry. A directory's descendants become unreachable at once and are reclaimed later.
 */
final class Delete extends MutationTask {
  private final DirectoryCheck check = new DirectoryCheck(this);
  private final SubtreePermission subtree = new SubtreePermission(this);

  Delete(ClientCall call) {
    super(call);
    requireArgument(!path.isRoot(), "the root cannot be deleted");
  }

  @Override
  ByteString apply() {
    Attributes parent = resolveParent();
    Name name = getEntryName(path);
    Attributes entry = driver.reader.getExisting(this, parent, name);
    requireExpectedId(entry);
    if (request.hasExpectDirectory()) {
      Replacement.requireCompatible(
          request.getExpectDirectory() ? EntryType.DIRECTORY : EntryType.FILE, entry, true);
    }
    Permissions.requireRemovable(principal, parent, entry);
    if (entry.getType() == EntryType.DIRECTORY && !request.getRecursive()) {
      driver.writer.lock(this, parent, name, Lock.Mode.BARRIER);
      check.requireEmpty(entry);
    } else {
      subtree.requireRemovable(parent, name, entry);
      driver.writer.prepare(this, parent, name);
    }

    driver.writer.remove(this, parent, name);
    driver.writer.recordChildChange(getPartition(), parent, instance.clock.issueMicros());
    driver.writer.dispose(getPartition(), entry);
    return entry.toByteString();
  }

  @Override
  void onLocksReleased() {
    check.reset();
  }
}
