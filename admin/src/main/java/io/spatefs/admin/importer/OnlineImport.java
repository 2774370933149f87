package io.spatefs.admin.importer;

import com.google.common.hash.Hashing;
import io.spatefs.admin.source.SourceTree;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.nio.charset.StandardCharsets;

/**
 * An import by ordinary client operations, which is safe while the cluster serves.
 *
 * <p>A directory is created with mode 0 and gets its attributes after its whole subtree. So only a
 * superuser sees an unfinished import, and a resumed one skips every directory whose time is set.
 */
final class OnlineImport {
  private static final int MAX_CONCURRENT_ENTRIES = 1024;

  private final SpateClient client;
  private final SourceTree source;
  private final ProgressMeter progress;
  private final TaskForker forker =
      new TaskForker(MAX_CONCURRENT_ENTRIES, Thread.ofVirtual().factory());

  OnlineImport(SpateClient client, SourceTree source, ProgressMeter progress) {
    this.client = client;
    this.source = source;
    this.progress = progress;
  }

  void importTree(SpatePath destination) throws SpateException {
    if (!client.getPrincipal().superuser()) {
      throw new IllegalArgumentException("import sets owners, so it needs a superuser's token");
    }
    // Until it is published, the group of the top directory names the source.
    String marker =
        "import-" + Hashing.sha256().hashString(source.getIdentity(), StandardCharsets.UTF_8);
    Attributes top = createOrStat(Requests.mkdir(destination, 0), destination);
    if (!top.getGroup().equals(marker)) {
      if (!isUnusedDirectory(top, destination)) {
        throw new IllegalArgumentException(
            destination + " already exists, and is not an unfinished import of this source");
      }
      client.execute(
          Requests.setAttributes(destination).setExpectedId(top.getId()).setGroup(marker));
    }
    completeEntry(0, destination, source.getTopAttributes(), top.getId());
  }

  private boolean isUnusedDirectory(Attributes entry, SpatePath path) throws SpateException {
    return entry.getType() == EntryType.DIRECTORY
        && (entry.getMode() & 0777) == 0
        && entry.getOwner().equals(client.getPrincipal().user())
        && client.listPage(path.toString(), 1, null).getNamesCount() == 0;
  }

  private void importEntry(long index, SpatePath path, Attributes attributes, long parentId)
      throws SpateException {
    ClientRequest.Builder creation =
        switch (attributes.getType()) {
          case DIRECTORY -> Requests.mkdir(path, 0);
          case SYMLINK -> Requests.createSymlink(path, attributes.getSymlinkTarget());
          default -> Requests.create(path, 0, false);
        };
    Attributes stored = createOrStat(creation.setExpectedParentId(parentId), path);
    if (stored.getMtimeSetMicros() == 0) {
      completeEntry(index, path, attributes, stored.getId());
    }
  }

  private void completeEntry(long index, SpatePath path, Attributes attributes, long id)
      throws SpateException {
    ClientRequest.Builder change =
        Requests.setAttributes(path)
            .setExpectedId(id)
            .setMode(attributes.getMode())
            .setOwner(attributes.getOwner())
            .setGroup(attributes.getGroup())
            .setMtimeMicros(attributes.getMtimeMicros());
    if (attributes.getType() == EntryType.FILE) {
      change.setSize(attributes.getSize());
    } else if (attributes.getType() == EntryType.DIRECTORY) {
      try (TaskForker.Group group = forker.openGroup()) {
        source.visitChildren(
            index,
            (childIndex, name, child) ->
                group.forkTask(
                    () -> importEntry(childIndex, path.resolve(name), child.build(), id)));
      }
    }
    client.execute(change);
    progress.addCount(1);
  }

  private Attributes createOrStat(ClientRequest.Builder creation, SpatePath path)
      throws SpateException {
    try {
      return Messages.parse(Attributes.parser(), client.execute(creation).getAttributes());
    } catch (SpateException e) {
      if (e.getStatus() != Status.ALREADY_EXISTS) {
        throw e;
      }
      return client.stat(path.toString());
    }
  }
}
