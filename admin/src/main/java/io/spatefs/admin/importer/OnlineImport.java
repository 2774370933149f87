package io.spatefs.admin.importer;

import com.google.common.hash.Hashing;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.client.content.FileContents;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ExtendedAttribute;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An import by ordinary client operations, which is safe while the cluster serves.
 *
 * <p>The top directory has mode 0 until the end, so only a superuser sees an unfinished import. An
 * entry gets its mtime last, and a directory after its whole subtree, which tells a resumed import
 * what to skip.
 */
final class OnlineImport {
  static final int MAX_CONCURRENT_ENTRIES = 1024;

  /** Until it is published, the group of the top directory names the source. */
  static final String MARKER_PREFIX = "import-";

  private final SpateClient client;
  private final ImportJob job;
  private final @Nullable OnlineCopy copy;
  private final TaskForker forker =
      new TaskForker(MAX_CONCURRENT_ENTRIES, Thread.ofVirtual().factory());

  /** By the index of a file's first name, until all its names exist. */
  private final Map<Long, LinkedFile> linkedFiles = new ConcurrentHashMap<>();

  private boolean resumed;

  /** {@code files} is null unless the job copies files. */
  OnlineImport(SpateClient client, ImportJob job, @Nullable FileContents files) {
    this.client = client;
    this.job = job;
    copy = files == null ? null : new OnlineCopy(files, job.threadCount());
  }

  void importTree() throws IOException {
    SpatePath destination = job.destination();
    if (!client.getPrincipal().superuser()) {
      throw new IllegalArgumentException("import sets owners, so it needs a superuser's token");
    }
    String marker =
        MARKER_PREFIX + Hashing.sha256().hashString(job.getIdentity(), StandardCharsets.UTF_8);
    EntryRow top = createOrStat(Requests.mkdir(destination, 0), destination);
    resumed = top.getGroup().equals(marker);
    if (!resumed) {
      if (!isUnusedDirectory(top, destination)) {
        throw new IllegalArgumentException(
            destination
                + " already exists, and is not an unfinished import of this source; --abandon removes one of another");
      }
      client.execute(
          Requests.setAttributes(destination, update -> update.setGroup(marker))
              .setExpectedId(top.getId()));
    }
    completeEntry(0, destination, job.source().getTopAttributes(), top.getId());
  }

  private boolean isUnusedDirectory(EntryRow entry, SpatePath path) throws SpateException {
    return entry.getType() == EntryType.DIRECTORY
        && (entry.getMode() & 0777) == 0
        && entry.getOwner().equals(client.getPrincipal().user())
        && client.listPage(path.toString(), 1, null).getNamesCount() == 0;
  }

  private void importName(long index, SpatePath path, EntryRow attributes, long parentId)
      throws IOException {
    if (attributes.getLinkCount() == 0) {
      importEntry(index, path, attributes, parentId);
    } else {
      linkedFiles
          .computeIfAbsent(attributes.getId(), _ -> new LinkedFile(attributes))
          .addName(path, parentId);
    }
  }

  private void importEntry(long index, SpatePath path, EntryRow attributes, long parentId)
      throws IOException {
    // A directory keeps EntryRow.owner_removable only if its owner and mode never conflict.
    ClientRequest.Builder creation =
        switch (attributes.getType()) {
          case DIRECTORY ->
              Requests.mkdir(path, attributes.getMode(), options -> options.setStartGroup(true));
          case SYMLINK ->
              Requests.createSymlink(
                  path,
                  attributes.getSymlinkTarget(),
                  options -> options.setNamespaceTarget(attributes.getNamespaceTarget()));
          case FILE -> Requests.create(path, 0, false);
          default ->
              Requests.createSpecialFile(path, attributes.getType(), 0, attributes.getDevice());
        };
    ClientRequests.getNewEntryBuilder(creation)
        .setOwner(attributes.getOwner())
        .setGroup(attributes.getGroup());
    EntryRow stored = createOrStat(creation.setExpectedParentId(parentId), path);
    boolean complete =
        stored.getType() == EntryType.DIRECTORY
            ? stored.getMtimeSetMicros() != 0
            : Timestamps.getMtime(stored).equals(Timestamps.getMtime(attributes))
                && stored.getSize() == attributes.getSize()
                && stored.getMode() == attributes.getMode();
    if (!complete) {
      completeEntry(index, path, attributes, stored.getId());
    }
  }

  private void completeEntry(long index, SpatePath path, EntryRow attributes, long id)
      throws IOException {
    ClientRequest.Builder change =
        Requests.setAttributes(
                path,
                update ->
                    update
                        .setMode(attributes.getMode())
                        .setOwner(attributes.getOwner())
                        .setGroup(attributes.getGroup())
                        .setMtimeMicros(attributes.getMtimeMicros())
                        .setMtimeExtraNanos(attributes.getMtimeExtraNanos()))
            .setExpectedId(id);
    if (attributes.getType() == EntryType.DIRECTORY) {
      importChildren(index, path, id);
    } else if (copy != null && attributes.hasContent()) {
      copy.copyFile(attributes.getContent().getExtents(0).getSource(), path);
    } else if (attributes.getType() == EntryType.FILE) {
      change.getSetAttributesBuilder().setSize(attributes.getSize());
      if (attributes.hasContent()) {
        change.getSetAttributesBuilder().setAdopted(attributes.getContent());
      }
    }
    for (ExtendedAttribute xattr : attributes.getXattrsList()) {
      client.execute(Requests.setXattr(path, xattr.getName(), xattr.getValue()).setExpectedId(id));
    }
    client.execute(change);
    job.progress().addCount(1);
  }

  private void importChildren(long index, SpatePath path, long id) {
    try (TaskForker.Group group = forker.openGroup()) {
      job.source()
          .visitChildren(
              index,
              (childIndex, name, child) ->
                  group.forkTask(
                      () -> importName(childIndex, path.resolve(name), child.build(), id)));
    }
  }

  private EntryRow createOrStat(ClientRequest.Builder creation, SpatePath path)
      throws SpateException {
    try {
      return Messages.parse(EntryRow.parser(), client.execute(creation).getAttributes());
    } catch (SpateException e) {
      if (e.getStatus() != Status.ALREADY_EXISTS) {
        throw e;
      }
      return EntryRows.fromAttributes(client.stat(path.toString()));
    }
  }

  /**
   * A file with hard links. The name that is visited first creates it, so no name waits for a task
   * that has not started, and a directory gets its mtime after its last link.
   */
  private final class LinkedFile {
    private final EntryRow file;
    private @Nullable SpatePath existingPath;
    private int nameCount;

    LinkedFile(EntryRow file) {
      this.file = file;
    }

    synchronized void addName(SpatePath path, long parentId) throws IOException {
      SpatePath existing = existingPath;
      if (existing == null) {
        existing = resumed ? findExistingName(path) : path;
        importEntry(file.getId(), existing, file, existing.equals(path) ? parentId : 0);
        existingPath = existing;
      }
      if (!existing.equals(path)) {
        createOrStat(Requests.link(existing, path), path);
        job.progress().addCount(1);
      }
      if (++nameCount == file.getLinkCount()) {
        linkedFiles.remove(file.getId());
      }
    }

    /** An earlier run may have created the file in a subtree that this run skips. */
    private SpatePath findExistingName(SpatePath fallback) throws SpateException {
      for (SpatePath name : job.source().listLinkPaths(file.getId())) {
        SpatePath path = job.destination().resolve(name.toString());
        try {
          client.execute(Requests.stat(path));
          return path;
        } catch (SpateException e) {
          if (e.getStatus() != Status.NOT_FOUND) {
            throw e;
          }
        }
      }
      return fallback;
    }
  }
}
