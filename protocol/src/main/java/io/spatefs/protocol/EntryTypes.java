package io.spatefs.protocol;

import io.spatefs.protocol.wire.EntryType;

/** Classifies and names the types of entries. */
public final class EntryTypes {
  private EntryTypes() {}

  /** Returns whether {@code type} is a FIFO, socket or device, which has attributes only. */
  public static boolean isSpecial(EntryType type) {
    return type == EntryType.FIFO || type == EntryType.SOCKET || isDevice(type);
  }

  public static boolean isDevice(EntryType type) {
    return type == EntryType.CHARACTER_DEVICE || type == EntryType.BLOCK_DEVICE;
  }

  /** Returns the name that {@code stat --format=%F} prints. */
  public static String getDescription(EntryType type) {
    return switch (type) {
      case FILE -> "regular file";
      case DIRECTORY -> "directory";
      case SYMLINK -> "symbolic link";
      case FIFO -> "fifo";
      case SOCKET -> "socket";
      case CHARACTER_DEVICE -> "character special file";
      case BLOCK_DEVICE -> "block special file";
      case UNRECOGNIZED -> "entry of an unknown type";
    };
  }
}
