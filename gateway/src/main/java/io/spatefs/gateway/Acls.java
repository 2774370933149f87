package io.spatefs.gateway;

import com.google.common.base.Splitter;
import io.spatefs.protocol.wire.Attributes;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The minimal ACL that a mode is equivalent to: the base entries of owner, group and others. */
final class Acls {
  private static final int STICKY = 01000;
  private static final List<String> ACCESS_SYMBOLS =
      List.of("---", "--x", "-w-", "-wx", "r--", "r-x", "rw-", "rwx");
  private static final List<String> CLASSES = List.of("other", "group", "user");
  private static final Pattern BASE_ENTRY = Pattern.compile("(other|group|user)::(.*)");

  private Acls() {}

  /** Returns the {@code AclStatus} object of WebHDFS, which lists no base entries. */
  static Map<String, Object> createStatus(Attributes attributes) {
    return Map.of(
        "entries", List.of(),
        "owner", attributes.getOwner(),
        "group", attributes.getGroup(),
        "permission", Integer.toOctalString(attributes.getMode()),
        "stickyBit", (attributes.getMode() & STICKY) != 0);
  }

  /** Returns {@code mode} with the entries of {@code specification}, such as {@code other::r-x}. */
  static int applyEntries(String specification, int mode) {
    for (String entry : Splitter.on(',').trimResults().split(specification)) {
      Matcher matcher = BASE_ENTRY.matcher(entry);
      if (!matcher.matches()) {
        throw new UnsupportedOperationException(
            "aclspec has '" + entry + "'; only user::, group:: and other:: are supported");
      }
      int shift = 3 * CLASSES.indexOf(matcher.group(1));
      mode = (mode & ~(7 << shift)) | parseAccess(matcher.group(2)) << shift;
    }
    return mode;
  }

  static int parseAccess(String symbols) {
    int access = ACCESS_SYMBOLS.indexOf(symbols);
    if (access < 0) {
      throw new IllegalArgumentException(
          "the access is '" + symbols + "'; expected one of " + ACCESS_SYMBOLS);
    }
    return access;
  }
}
