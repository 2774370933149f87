package io.spatefs.namenode.removal;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.SubtreeChange;

/** A write that may follow below a watched directory. {@code entry} may be of any type. */
record AnnouncedChange(SubtreeChange.Kind kind, SubtreeNode entry) {
  static AnnouncedChange decode(SubtreeChange change) {
    SubtreeNode node = new SubtreeNode(change.getEntries(0), ByteString.EMPTY, null);
    for (int index = 0; index < change.getNamesCount(); index++) {
      node = new SubtreeNode(change.getEntries(index + 1), change.getNames(index), node);
    }
    return new AnnouncedChange(change.getKind(), node);
  }

  boolean isMove() {
    return kind == SubtreeChange.Kind.MOVE_WITHIN || kind == SubtreeChange.Kind.MOVE_INTO;
  }
}
