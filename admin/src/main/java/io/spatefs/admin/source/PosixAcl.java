package io.spatefs.admin.source;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Reduces a POSIX ACL to permission bits. The group bits of a file with an ACL are its mask, so
 * importing them as they are would give the owning group the rights of every named entry.
 */
final class PosixAcl {
  static final String XATTR_NAME = "system.posix_acl_access";
  static final String DEFAULT_XATTR_NAME = "system.posix_acl_default";

  // The encoding of linux/posix_acl_xattr.h: a version, then (tag, permissions, id) entries.
  private static final int HEADER_BYTES = 4;
  private static final int ENTRY_BYTES = 8;
  private static final int NAMED_USER_TAG = 0x02;
  private static final int OWNING_GROUP_TAG = 0x04;
  private static final int NAMED_GROUP_TAG = 0x08;
  private static final int MASK_TAG = 0x10;
  private static final int OTHER_TAG = 0x20;

  private PosixAcl() {}

  /** Returns {@code mode} without the bits that would grant anybody more than {@code acl} does. */
  static int restrictMode(int mode, ByteString acl) {
    ByteBuffer entries = acl.asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
    int mask = (mode >> 3) & 7;
    int restricted = mode;
    for (int offset = HEADER_BYTES; offset + ENTRY_BYTES <= acl.size(); offset += ENTRY_BYTES) {
      int denied = ~(entries.getShort(offset + Short.BYTES) & mask) & 7;
      restricted &=
          ~switch (entries.getShort(offset)) {
            case NAMED_USER_TAG -> (denied << 3) | denied;
            case OWNING_GROUP_TAG -> denied << 3;
            case NAMED_GROUP_TAG -> denied;
            default -> 0;
          };
    }
    return restricted;
  }

  /**
   * Returns a directory's {@code mode} without the bits of each class that {@code defaultAcl} keeps
   * from reading new files. In Spate those get their mode from the umask, so only the directory can
   * keep them private.
   */
  static int restrictDirectoryMode(int mode, ByteString defaultAcl) {
    int inherited =
        restrictMode(
            getPermissions(defaultAcl, MASK_TAG) << 3 | getPermissions(defaultAcl, OTHER_TAG),
            defaultAcl);
    return restrictToReaders(mode, inherited);
  }

  /** Returns {@code mode} without the bits of each class that cannot read by {@code fileMode}. */
  static int restrictToReaders(int mode, int fileMode) {
    return mode & ~((fileMode & 040) == 0 ? 070 : 0) & ~((fileMode & 04) == 0 ? 07 : 0);
  }

  /** An absent entry restricts nothing. */
  private static int getPermissions(ByteString acl, int tag) {
    for (int offset = HEADER_BYTES; offset + ENTRY_BYTES <= acl.size(); offset += ENTRY_BYTES) {
      if (acl.byteAt(offset) == tag) {
        return acl.byteAt(offset + Short.BYTES);
      }
    }
    return 7;
  }
}
