package io.spatefs.admin.source;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import io.spatefs.admin.task.Problems;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.client.content.ExternalSources;
import io.spatefs.protocol.EntryTypes;
import io.spatefs.protocol.ExtendedAttributes;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ExtendedAttribute;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads a local directory tree, without following symbolic links or opening files. */
public final class DirectoryReader implements EntryReader {
  private static final String ATTRIBUTES = ExternalSources.ATTRIBUTES + ",mode,uid,gid,dev,rdev";
  private static final int TYPE_MASK = 0170000;
  private static final Map<Integer, EntryType> TYPES =
      Map.of(
          0010000, EntryType.FIFO,
          0020000, EntryType.CHARACTER_DEVICE,
          0040000, EntryType.DIRECTORY,
          0060000, EntryType.BLOCK_DEVICE,
          0100000, EntryType.FILE,
          0120000, EntryType.SYMLINK,
          0140000, EntryType.SOCKET);

  private final Path directory;
  private final Adoption adoption;
  private final TaskForker forker;
  private final SourcePermissions permissions;

  private final AccountNames accountNames = new AccountNames();

  public DirectoryReader(
      Path directory, Adoption adoption, int threadCount, Consumer<String> warnings) {
    this.directory = directory;
    this.adoption = adoption;
    permissions = new SourcePermissions(warnings);
    forker = new TaskForker(threadCount, Thread.ofPlatform().daemon().factory());
  }

  @Override
  public void readEntries(EntrySink sink) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IOException(directory + " is not a directory");
    }
    try (TaskForker.Group group = forker.openGroup()) {
      readEntry(directory.toRealPath(), "/", sink, group);
    }
    permissions.reportAcls();
  }

  private void readEntry(Path file, String path, EntrySink sink, TaskForker.Group siblings)
      throws IOException {
    Map<String, Object> local = Files.readAttributes(file, ATTRIBUTES, NOFOLLOW_LINKS);
    EntryRow.Builder attributes = createAttributes(file, local);
    if (path.equals("/")) {
      permissions.applyAncestors(file, attributes);
    }
    boolean linked =
        attributes.getType() != EntryType.DIRECTORY
            && (Integer) requireNonNull(local.get("nlink")) > 1;
    try {
      sink.addEntry(
          SpatePath.parse(path),
          attributes.build(),
          "",
          linked ? local.get("dev") + ":" + local.get("ino") : "");
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(Problems.escapeControls(file + ": " + e.getMessage()), e);
    }
    if (attributes.getType() == EntryType.DIRECTORY) {
      siblings.forkTask(() -> readChildren(file, path.equals("/") ? path : path + "/", sink));
    }
  }

  private void readChildren(Path parent, String prefix, EntrySink sink) throws IOException {
    try (TaskForker.Group group = forker.openGroup();
        DirectoryStream<Path> children = Files.newDirectoryStream(parent)) {
      for (Path child : children) {
        readEntry(child, prefix + escapePath(requireNonNull(child.getFileName())), sink, group);
      }
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  private EntryRow.Builder createAttributes(Path file, Map<String, Object> local)
      throws IOException {
    int mode = (Integer) requireNonNull(local.get("mode"));
    EntryType type = getType(mode);
    Instant mtime =
        LocalTimes.readExactMtime(
            file, ((FileTime) requireNonNull(local.get("lastModifiedTime"))).toInstant());
    EntryRow.Builder attributes =
        EntryRow.newBuilder()
            .setType(type)
            .setMode(mode & ~TYPE_MASK)
            .setCtimeMicros(Timestamps.toMicros(mtime));
    accountNames.setAccounts(attributes, file, local);
    Timestamps.setTimes(attributes, mtime, mtime);
    if (type == EntryType.SYMLINK) {
      return attributes.setSymlinkTarget(escapePath(Files.readSymbolicLink(file)));
    }
    if (EntryTypes.isDevice(type)) {
      attributes.setDevice((Long) requireNonNull(local.get("rdev")));
    } else if (type == EntryType.FILE) {
      attributes.setSize((Long) requireNonNull(local.get("size")));
      if (adoption != Adoption.NONE && attributes.getSize() > 0) {
        attributes.setContent(
            ExternalSources.createContent(
                ExternalSources.describeFile(file, local, adoption == Adoption.OWNED)));
      }
    }
    addXattrs(file, attributes);
    return attributes;
  }

  static EntryType getType(int mode) {
    return requireNonNull(TYPES.get(mode & TYPE_MASK));
  }

  private void addXattrs(Path file, EntryRow.Builder attributes) throws IOException {
    Map<Boolean, List<ExtendedAttribute>> xattrsByIsAcl =
        LocalXattrs.readAll(
                file,
                name ->
                    name.startsWith(ExtendedAttributes.USER_PREFIX)
                        || SourcePermissions.isAcl(name))
            .stream()
            .collect(Collectors.partitioningBy(xattr -> SourcePermissions.isAcl(xattr.getName())));
    permissions.applyAcls(requireNonNull(xattrsByIsAcl.get(true)), attributes);
    try {
      ExtendedAttributes.setAll(attributes, requireNonNull(xattrsByIsAcl.get(false)));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(Problems.escapeControls(file + ": " + e.getMessage()), e);
    }
  }

  private static String escapePath(Path path) {
    return FileNames.escape(LocalPaths.getBytes(path));
  }
}
