package io.spatefs.admin.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.SyntheticNamespace;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.StagedEntry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sorts, validates and numbers the entries of a reader on local disk. So the input may have any
 * order and size, and an error in it is found before the cluster is changed.
 *
 * <p>The table has each entry under its path key, and then under the entry key of its parent's
 * index. {@code Attributes.id} holds the entry's own index. The index key of a directory has its
 * path.
 */
public final class StagedTree implements SourceTree {
  private static final ByteString PATH_PREFIX = SpatePath.ROOT.encode();
  private static final int MAX_TARGET_BYTES = 4095;

  private final ScratchTable table;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private String identity = "";
  private @Nullable Attributes top;
  private long entryCount = 1;
  private SpatePath currentParent = SpatePath.ROOT;
  private long currentParentIndex;

  private StagedTree(ScratchTable table) {
    this.table = table;
  }

  public static StagedTree stageEntries(
      EntryReader reader, Path temporaryDirectory, LongConsumer entryCounter) throws IOException {
    StagedTree tree = new StagedTree(new ScratchTable(temporaryDirectory));
    try {
      reader.readEntries(
          (path, attributes, origin) -> {
            tree.addEntry(path, attributes, origin);
            entryCounter.accept(1);
          });
      tree.table.scanPrefix(PATH_PREFIX, tree::numberEntry);
      checkArgument(tree.top != null || tree.entryCount > 1, "the source has no entries");
      tree.identity = tree.hasher.putBytes(tree.getTopAttributes().toByteArray()).hash().toString();
      return tree;
    } catch (IOException | RuntimeException e) {
      tree.close();
      throw e;
    }
  }

  private void addEntry(SpatePath path, Attributes attributes, String origin) {
    if (path.isRoot()) {
      checkArgument(
          attributes.getType() == EntryType.DIRECTORY, "the top entry is not a directory");
      checkArgument(top == null, "the top directory appears twice");
      top = attributes;
      return;
    }
    StagedEntry.Builder entry =
        StagedEntry.newBuilder().setAttributes(attributes).setOrigin(origin);
    if (attributes.getType() == EntryType.SYMLINK) {
      int targetBytes = attributes.getSymlinkTargetBytes().size();
      checkArgument(
          targetBytes > 0
              && targetBytes <= MAX_TARGET_BYTES
              && !attributes.getSymlinkTarget().contains("\0"),
          "target must have 1 to %s bytes and no NUL",
          MAX_TARGET_BYTES);
      entry.getAttributesBuilder().setMode(0777).setSize(targetBytes);
    }
    ByteString key = encodePathKey(path);
    checkArgument(table.findValue(key) == null, "path %s appears twice", path);
    table.putRow(key, entry.build().toByteString());
  }

  /** Path keys sort a directory before its children, and keep siblings together. */
  private void numberEntry(ByteString key, ByteString value) {
    StagedEntry entry = Messages.parse(StagedEntry.parser(), value);
    SpatePath path = SpatePath.parse(key.toStringUtf8().replace('\0', '/'));
    if (!path.getParent().equals(currentParent)) {
      currentParent = path.getParent();
      ByteString parentValue =
          Objects.requireNonNullElse(
              table.findValue(encodePathKey(currentParent)), ByteString.EMPTY);
      Attributes parent = Messages.parse(StagedEntry.parser(), parentValue).getAttributes();
      checkArgument(
          parent.getType() == EntryType.DIRECTORY,
          "%s: the source has no directory %s",
          entry.getOrigin(),
          currentParent);
      currentParentIndex = parent.getId();
    }
    Attributes attributes = entry.getAttributes().toBuilder().setId(entryCount++).build();
    if (attributes.getType() == EntryType.DIRECTORY) {
      table.putRow(key, StagedEntry.newBuilder().setAttributes(attributes).build().toByteString());
      table.putRow(encodeIndexKey(attributes.getId()), path.encode());
    }
    table.putRow(
        RecordKeys.encodeEntryKey(currentParentIndex, path.getNameBytes(path.getDepth() - 1)),
        attributes.toByteString());
    hasher.putInt(key.size()).putBytes(key.toByteArray()).putBytes(attributes.toByteArray());
  }

  private static ByteString encodeIndexKey(long directory) {
    return ByteString.copyFromUtf8("#" + directory);
  }

  private static ByteString encodePathKey(SpatePath path) {
    return ByteString.copyFromUtf8(path.getParent() + "\0" + path.getName());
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
  public Attributes getTopAttributes() {
    return top != null ? top : RecordKeys.DEFAULT_ROOT.toBuilder().setMode(0755).build();
  }

  @Override
  public String getDirectoryPath(long directory) {
    return directory == 0
        ? ""
        : Objects.requireNonNull(table.findValue(encodeIndexKey(directory))).toStringUtf8();
  }

  @Override
  public void visitChildren(long directory, SyntheticNamespace.ChildVisitor visitor) {
    table.scanPrefix(
        RecordKeys.encodeEntryKey(directory, new byte[0]),
        (key, value) -> {
          Attributes attributes = Messages.parse(Attributes.parser(), value);
          visitor.visitChild(
              attributes.getId(),
              new String(RecordKeys.decodeName(key), StandardCharsets.UTF_8),
              attributes.toBuilder().clearId());
        });
  }

  @Override
  public void close() throws IOException {
    table.close();
  }
}
