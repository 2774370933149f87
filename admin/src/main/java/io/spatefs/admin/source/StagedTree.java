package io.spatefs.admin.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.ScratchTable;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.StagedEntry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sorts, validates and numbers the entries of a reader on local disk. So the input may have any
 * order and size, and an error in it is found before the cluster is changed.
 *
 * <p>The table has each entry under its path key, and then under the entry key of its parent's
 * index. {@code EntryRow.id} holds the index of the entry or of its first hard link. The index key
 * of a directory has its path. Its directory key has its attributes, whose flags {@code
 * owner_removable} and {@code may_have_links} its descendants correct.
 */
public final class StagedTree implements SourceTree {
  private static final ByteString PATH_PREFIX = SpatePath.ROOT.encode();
  private static final ByteString DIRECTORY_PREFIX = ByteString.copyFromUtf8("D");

  /** Sorts before every name. A name has NUL only at the start of an escape, and never two. */
  private static final String NAME_SEPARATOR = "\0\0";

  static final EntryRow DEFAULT_TOP =
      RecordKeys.DEFAULT_ROOT.toBuilder().clearId().setMode(0755).build();

  private final ScratchTable table;
  private final StagedLinks links;
  private final SpatePath destination;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private final Striped<Lock> pathLocks = Striped.lock(1024);
  private String identity = "";
  private @Nullable EntryRow top;
  private long entryCount = 1;
  private @Nullable SpatePath currentParentPath;
  private EntryRow currentParent = EntryRow.getDefaultInstance();

  private StagedTree(ScratchTable table, SpatePath destination) {
    this.table = table;
    this.destination = destination;
    links = new StagedLinks(table);
  }

  public static StagedTree stageEntries(
      EntryReader reader, SpatePath destination, Path temporaryDirectory, LongConsumer entryCounter)
      throws IOException {
    StagedTree tree = new StagedTree(new ScratchTable(temporaryDirectory), destination);
    try {
      reader.readEntries(
          (path, attributes, origin, inodeKey) -> {
            tree.addEntry(path, attributes, origin, inodeKey);
            entryCounter.accept(1);
          });
      tree.putDirectory(
          SpatePath.ROOT, Objects.requireNonNullElse(tree.top, DEFAULT_TOP).toBuilder());
      tree.table.scanPrefix(PATH_PREFIX, tree::numberEntry);
      checkArgument(tree.top != null || tree.entryCount > 1, "the source has no entries");
      tree.hashAttributes(tree.getTopAttributes());
      tree.identity = tree.hasher.hash().toString();
      return tree;
    } catch (IOException | RuntimeException e) {
      tree.close();
      throw e;
    }
  }

  private void addEntry(SpatePath path, EntryRow attributes, String origin, String inodeKey) {
    if (path.isRoot()) {
      checkArgument(
          attributes.getType() == EntryType.DIRECTORY, "the top entry is not a directory");
      checkArgument(top == null, "the top directory appears twice");
      top = attributes;
      return;
    }
    StagedEntry.Builder entry =
        StagedEntry.newBuilder().setAttributes(attributes).setOrigin(origin).setInodeKey(inodeKey);
    if (attributes.getType() == EntryType.SYMLINK) {
      int targetBytes = FileNames.validateLinkTarget(attributes.getSymlinkTarget());
      entry.getAttributesBuilder().setMode(0777).setSize(targetBytes);
    }
    checkArgument(
        attributes.getSize() <= ExtentMap.MAX_FILE_SIZE,
        "size is %s; the limit is %s",
        attributes.getSize(),
        ExtentMap.MAX_FILE_SIZE);
    checkArgument(
        destination.getDepth() + path.getDepth() <= SpatePath.MAX_DEPTH
            && destination.encode().size() + path.encode().size() <= SpatePath.MAX_PATH_BYTES,
        "below the destination, the path would exceed %s names or %s bytes",
        SpatePath.MAX_DEPTH,
        SpatePath.MAX_PATH_BYTES);
    ByteString key = encodePathKey(path);
    Lock lock = pathLocks.get(key);
    lock.lock();
    try {
      checkArgument(table.findValue(key) == null, "path %s appears twice", path);
      table.putRow(key, entry.build().toByteString());
    } finally {
      lock.unlock();
    }
    if (!inodeKey.isEmpty()) {
      links.addName(inodeKey, path);
    }
  }

  /** Path keys sort a directory before its children, and keep siblings together. */
  private void numberEntry(ByteString key, ByteString value) {
    StagedEntry entry = Messages.parse(StagedEntry.parser(), value);
    SpatePath path = SpatePath.parse(key.toStringUtf8().replace(NAME_SEPARATOR, "/"));
    if (!path.getParent().equals(currentParentPath)) {
      currentParentPath = path.getParent();
      currentParent = findDirectory(currentParentPath);
      checkArgument(
          currentParent.getType() == EntryType.DIRECTORY,
          "%s: the source has no directory %s",
          entry.getOrigin(),
          currentParentPath);
    }
    long index = entryCount++;
    EntryRow attributes = entry.getAttributes().toBuilder().setId(index).build();
    if (!entry.getInodeKey().isEmpty()) {
      attributes = links.resolveFile(entry.getInodeKey(), attributes);
      if (attributes.getLinkCount() > 0) {
        updateAncestors(path, directory -> directory.setMayHaveLinks(true));
      }
      if (attributes.getId() == index) {
        table.putRow(
            encodeIndexKey(index),
            ByteString.copyFromUtf8(getDirectoryPath(currentParent.getId())));
      }
    } else if (attributes.getType() == EntryType.DIRECTORY) {
      table.putRow(encodeIndexKey(attributes.getId()), path.encode());
      EntryRow flagged = putDirectory(path, attributes.toBuilder());
      if (!RemovableSubtrees.isCompatibleChild(currentParent.getOwner(), flagged)) {
        updateAncestors(path, EntryRow.Builder::clearOwnerRemovable);
      }
    }
    table.putRow(
        RecordKeys.encodeEntryKey(currentParent.getId(), path.getNameBytes(path.getDepth() - 1)),
        StagedEntry.newBuilder().setAttributes(attributes).setIndex(index).build().toByteString());
    hasher.putInt(key.size()).putBytes(key.toByteArray());
    hashAttributes(attributes);
  }

  /** Omits the fields that earlier versions lack, so that their imports can be resumed. */
  private void hashAttributes(EntryRow attributes) {
    EntryRow.Builder hashed = attributes.toBuilder().clearMayHaveLinks();
    if (attributes.getContent().getExtentsCount() > 0) {
      hashed.getContentBuilder().getExtentsBuilder(0).clearChecksums();
    }
    hasher.putBytes(hashed.build().toByteArray());
  }

  private EntryRow putDirectory(SpatePath path, EntryRow.Builder attributes) {
    EntryRow flagged =
        attributes
            .setOwnerRemovable(RemovableSubtrees.isEligible(attributes))
            .setMayHaveLinks(false)
            .build();
    table.putRow(encodeDirectoryKey(path), flagged.toByteString());
    return flagged;
  }

  /** Ends at the first directory that {@code update} leaves as it is, like all above that one. */
  private void updateAncestors(SpatePath entry, UnaryOperator<EntryRow.Builder> update) {
    for (int depth = entry.getDepth() - 1; depth >= 0; depth--) {
      SpatePath path = entry.getPrefix(depth);
      EntryRow attributes = findDirectory(path);
      EntryRow updated = update.apply(attributes.toBuilder()).build();
      if (updated.equals(attributes)) {
        return;
      }
      table.putRow(encodeDirectoryKey(path), updated.toByteString());
    }
  }

  /** Returns the default instance if {@code path} is not a numbered directory. */
  private EntryRow findDirectory(SpatePath path) {
    return Messages.parse(
        EntryRow.parser(),
        Objects.requireNonNullElse(table.findValue(encodeDirectoryKey(path)), ByteString.EMPTY));
  }

  private static ByteString encodeDirectoryKey(SpatePath path) {
    return DIRECTORY_PREFIX.concat(path.encode());
  }

  private static ByteString encodeIndexKey(long directory) {
    return ByteString.copyFromUtf8("#" + directory);
  }

  private static ByteString encodePathKey(SpatePath path) {
    return ByteString.copyFromUtf8(path.getParent() + NAME_SEPARATOR + path.getName());
  }

  @Override
  public String getIdentity() {
    return identity;
  }

  @Override
  public long getEntryCount() {
    return entryCount;
  }

  @Override
  public EntryRow getTopAttributes() {
    return findDirectory(SpatePath.ROOT);
  }

  @Override
  public String getDirectoryPath(long directory) {
    return directory == 0
        ? ""
        : Objects.requireNonNull(table.findValue(encodeIndexKey(directory))).toStringUtf8();
  }

  @Override
  public List<SpatePath> listLinkPaths(long file) {
    return links.listNames(file);
  }

  @Override
  public void visitChildren(long directory, ChildVisitor visitor) {
    table.scanPrefix(
        RecordKeys.encodeEntryKey(directory, new byte[0]),
        (key, value) -> {
          StagedEntry entry = Messages.parse(StagedEntry.parser(), value);
          EntryRow.Builder child = entry.getAttributes().toBuilder();
          long index = entry.getIndex();
          if (child.getType() == EntryType.DIRECTORY) {
            EntryRow flagged = findDirectory(SpatePath.parse(getDirectoryPath(index)));
            child
                .setOwnerRemovable(flagged.getOwnerRemovable())
                .setMayHaveLinks(flagged.getMayHaveLinks());
          }
          visitor.visitChild(
              index,
              new String(RecordKeys.decodeName(key), StandardCharsets.UTF_8),
              child.getLinkCount() > 0 ? child : child.clearId());
        });
  }

  @Override
  public void close() throws IOException {
    table.close();
  }
}
