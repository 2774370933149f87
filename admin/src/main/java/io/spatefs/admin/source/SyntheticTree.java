package io.spatefs.admin.source;

import io.spatefs.protocol.SyntheticNamespace;
import io.spatefs.protocol.wire.Attributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** A generated namespace as a source. */
public record SyntheticTree(SyntheticNamespace namespace) implements SourceTree {
  private record Child(long index, String name, Attributes.Builder attributes) {}

  @Override
  public String getIdentity() {
    return namespace.toString();
  }

  @Override
  public long getEntryCount() {
    return namespace.getEntryCount();
  }

  @Override
  public Attributes getTopAttributes() {
    return namespace.getAttributes(0);
  }

  @Override
  public String getDirectoryPath(long directory) {
    return namespace.getPath(directory);
  }

  @Override
  public void visitChildren(long directory, SyntheticNamespace.ChildVisitor visitor) {
    List<Child> children = new ArrayList<>();
    namespace.visitChildren(
        directory, (index, name, attributes) -> children.add(new Child(index, name, attributes)));
    // The names are ASCII, so string order is byte order.
    children.sort(Comparator.comparing(Child::name));
    children.forEach(child -> visitor.visitChild(child.index, child.name, child.attributes));
  }

  @Override
  public void visitSubdirectories(long directory, ObjLongConsumer<String> visitor) {
    SyntheticNamespace.IndexRange range = namespace.getSubdirectories(directory);
    for (long index = range.start(); index < range.end(); index++) {
      visitor.accept(namespace.getName(directory, index), index);
    }
  }
}
