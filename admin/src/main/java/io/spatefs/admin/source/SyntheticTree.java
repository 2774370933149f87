package io.spatefs.admin.source;

import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryRowOrBuilder;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.synthetic.SyntheticNamespace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * A generated namespace as a source.
 *
 * @param readable whether each file is one hole, which reads as zeros, or has only a size
 */
public record SyntheticTree(SyntheticNamespace namespace, boolean readable) implements SourceTree {
  private static final FileContent HOLE = FileContent.newBuilder().setVersion(1).build();

  private record Child(long index, String name, EntryRow.Builder attributes) {}

  @Override
  public String getIdentity() {
    // Version 0.1 wrote other rows, and had no suffix.
    return namespace + (readable ? ",zeros" : ",metadata-only");
  }

  @Override
  public long getEntryCount() {
    return namespace.getEntryCount();
  }

  @Override
  public EntryRow getTopAttributes() {
    return completeAttributes(0, namespace.getAttributes(0).toBuilder()).build();
  }

  @Override
  public String getDirectoryPath(long directory) {
    return namespace.getPath(directory);
  }

  @Override
  public void visitChildren(long directory, ChildVisitor visitor) {
    List<Child> children = new ArrayList<>();
    namespace.visitChildren(
        directory, (index, name, attributes) -> children.add(new Child(index, name, attributes)));
    // The names are ASCII, so string order is byte order.
    children.sort(Comparator.comparing(Child::name));
    children.forEach(
        child ->
            visitor.visitChild(
                child.index, child.name, completeAttributes(child.index, child.attributes)));
  }

  @Override
  public void visitSubdirectories(long directory, ObjLongConsumer<String> visitor) {
    SyntheticNamespace.IndexRange range = namespace.getSubdirectories(directory);
    for (long index = range.start(); index < range.end(); index++) {
      visitor.accept(namespace.getName(directory, index), index);
    }
  }

  private EntryRow.Builder completeAttributes(long index, EntryRow.Builder attributes) {
    if (attributes.getType() == EntryType.DIRECTORY) {
      return attributes.setOwnerRemovable(isRemovable(index, attributes)).setMayHaveLinks(false);
    }
    return readable && attributes.getSize() > 0 ? attributes.setContent(HOLE) : attributes;
  }

  /** Owners are random, so the search nearly always ends at the first subdirectory. */
  private boolean isRemovable(long directory, EntryRowOrBuilder attributes) {
    SyntheticNamespace.IndexRange range = namespace.getSubdirectories(directory);
    for (long index = range.start(); index < range.end(); index++) {
      EntryRow child = namespace.getAttributes(index);
      if (!child.getOwner().equals(attributes.getOwner()) || !isRemovable(index, child)) {
        return false;
      }
    }
    return RemovableSubtrees.isEligible(attributes);
  }
}
