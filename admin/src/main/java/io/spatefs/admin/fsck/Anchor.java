package io.spatefs.admin.fsck;

import io.spatefs.protocol.RecordKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a chain of parent directories ends. */
enum Anchor {
  ROOT,
  /** A directory that has a Reclamation record. */
  GARBAGE,
  /** The top directory of a bulk import that is not published yet. */
  IMPORT,
  /** A missing directory or a cycle. */
  LOST;

  private static final List<Anchor> VALUES = List.of(values());

  /** Returns an id that no entry has, which stands for this anchor as a parent. */
  @SuppressWarnings("EnumOrdinal")
  long getParentId() {
    return RecordKeys.ROOT_PARENT_ID - ordinal();
  }

  /** Returns a negative number that stands for this anchor among ranks. */
  int getCode() {
    return (int) getParentId() - 1;
  }

  static Anchor fromCode(int code) {
    return VALUES.get(-1 - code);
  }

  static @Nullable Anchor fromParentId(long parentId) {
    return parentId <= 0 && parentId > -VALUES.size() ? VALUES.get((int) -parentId) : null;
  }
}
