package io.spatefs.namenode.removal;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.EntryRow;
import org.jspecify.annotations.Nullable;

/** A directory below the top of a recursive delete, and where it was when it was seen. */
final class SubtreeNode {
  final EntryRow directory;
  final ByteString name;

  /** Null for the top. */
  final @Nullable SubtreeNode parent;

  SubtreeNode(EntryRow directory, ByteString name, @Nullable SubtreeNode parent) {
    this.directory = directory;
    this.name = name;
    this.parent = parent;
  }
}
