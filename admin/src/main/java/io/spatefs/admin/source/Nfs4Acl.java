package io.spatefs.admin.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Reduces an NFSv4 ACL (RFC 8881, section 6) to permission bits. */
record Nfs4Acl(List<Entry> entries) {
  static final String XATTR_NAME = "system.nfs4_acl";

  // The types, flags and access bits of linux/nfs4.h.
  private static final int ALLOW_TYPE = 0;
  private static final int DENY_TYPE = 1;
  private static final int FILE_INHERIT = 0x01;
  private static final int INHERIT_ONLY = 0x08;
  private static final int READ_DATA = 0x01;
  private static final int WRITE_AND_APPEND_DATA = 0x06;
  private static final int EXECUTE = 0x20;
  private static final int DELETE_CHILD = 0x40;

  private static final String GROUP = "GROUP@";
  private static final String EVERYONE = "EVERYONE@";
  private static final Set<String> MODE_PRINCIPALS = Set.of("OWNER@", GROUP, EVERYONE);

  record Entry(int type, int flags, int accessMask, String principal) {
    boolean isNamed() {
      return !MODE_PRINCIPALS.contains(principal);
    }
  }

  /** Decodes the XDR in {@code value}. A malformed ACL grants nothing. */
  static Nfs4Acl parse(ByteString value) {
    List<Entry> entries = new ArrayList<>();
    try (DataInputStream input = new DataInputStream(value.newInput())) {
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        Entry entry =
            new Entry(input.readInt(), input.readInt(), input.readInt(), readString(input));
        if (entry.type == ALLOW_TYPE || entry.type == DENY_TYPE) {
          entries.add(entry);
        }
      }
    } catch (IOException | IllegalArgumentException _) {
      entries.clear();
    }
    return new Nfs4Acl(entries);
  }

  private static String readString(DataInputStream input) throws IOException {
    int length = input.readInt();
    byte[] bytes = input.readNBytes(length);
    // Skips the padding, and throws if the string is truncated.
    input.skipNBytes(Math.ceilDiv(length, 4) * 4L - bytes.length);
    return new String(bytes, UTF_8);
  }

  boolean hasNamedEntry() {
    return entries.stream().anyMatch(Entry::isNamed);
  }

  /** Returns {@code mode} without the group and other bits that this ACL withholds from anybody. */
  int restrictMode(int mode, boolean directory) {
    List<Entry> effective =
        entries.stream().filter(entry -> (entry.flags & INHERIT_ONLY) == 0).toList();
    return mode
        & (~077
            | computeModeBits(effective, GROUP, directory) << 3
            | computeModeBits(effective, EVERYONE, directory));
  }

  /** Like {@link PosixAcl#restrictDirectoryMode}, for the entries that new files inherit. */
  int restrictDirectoryMode(int mode) {
    List<Entry> inherited =
        entries.stream().filter(entry -> (entry.flags & FILE_INHERIT) != 0).toList();
    return inherited.isEmpty()
        ? mode
        : PosixAcl.restrictToReaders(
            mode,
            computeModeBits(inherited, GROUP, false) << 3
                | computeModeBits(inherited, EVERYONE, false));
  }

  /**
   * Returns the rwx bits that every user in the mode class of {@code principal} has. The first
   * entry that matches decides each access bit, and a named entry may match any user.
   */
  private static int computeModeBits(List<Entry> entries, String principal, boolean directory) {
    int allowed = 0;
    int denied = 0;
    for (Entry entry : entries) {
      boolean matchesAll = entry.principal.equals(principal) || entry.principal.equals(EVERYONE);
      if (entry.type == ALLOW_TYPE && matchesAll) {
        allowed |= entry.accessMask & ~denied;
      } else if (entry.type == DENY_TYPE && (matchesAll || entry.isNamed())) {
        denied |= entry.accessMask;
      }
    }
    int writeMask = WRITE_AND_APPEND_DATA | (directory ? DELETE_CHILD : 0);
    return ((allowed & READ_DATA) != 0 ? 4 : 0)
        | ((allowed & writeMask) == writeMask ? 2 : 0)
        | ((allowed & EXECUTE) != 0 ? 1 : 0);
  }
}
