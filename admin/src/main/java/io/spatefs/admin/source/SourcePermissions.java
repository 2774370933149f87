package io.spatefs.admin.source;

import static java.util.Objects.requireNonNull;

import io.spatefs.admin.task.Problems;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ExtendedAttribute;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.GroupPrincipal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Reduces imported modes by the restrictions that an import cannot carry over: ACLs, and the
 * directories above the source. Thread-safe.
 */
final class SourcePermissions {
  private static final int SET_GROUP_ID = 02000;

  private final Consumer<String> warnings;
  private final LongAdder aclCount = new LongAdder();

  SourcePermissions(Consumer<String> warnings) {
    this.warnings = warnings;
  }

  static boolean isAcl(String xattrName) {
    return xattrName.equals(PosixAcl.XATTR_NAME) || xattrName.equals(PosixAcl.DEFAULT_XATTR_NAME);
  }

  void applyAcls(List<ExtendedAttribute> acls, EntryRow.Builder entry) {
    // The mask of an access ACL is in the original group bits.
    int original = entry.getMode();
    for (ExtendedAttribute acl : acls) {
      entry.setMode(
          entry.getMode()
              & (acl.getName().equals(PosixAcl.XATTR_NAME)
                  ? PosixAcl.restrictMode(original, acl.getValue())
                  : PosixAcl.restrictDirectoryMode(original, acl.getValue())));
    }
    aclCount.add(acls.isEmpty() ? 0 : 1);
  }

  /** Closes {@code top}, the entry of {@code realPath}, to those who cannot search an ancestor. */
  void applyAncestors(Path realPath, EntryRow.Builder top) throws IOException {
    for (Path ancestor = realPath.getParent(); ancestor != null; ancestor = ancestor.getParent()) {
      Map<String, Object> local = Files.readAttributes(ancestor, "unix:mode,group");
      int mode = (Integer) requireNonNull(local.get("mode"));
      for (ExtendedAttribute acl : LocalXattrs.readAll(ancestor, PosixAcl.XATTR_NAME::equals)) {
        mode = PosixAcl.restrictMode(mode, acl.getValue());
      }
      int previousMode = top.getMode();
      applyAncestor(mode, ((GroupPrincipal) requireNonNull(local.get("group"))).getName(), top);
      if (top.getMode() != previousMode) {
        warnings.accept(
            Problems.escapeControls(
                "the ancestor %s is not searchable by all users, so the destination gets mode %o and group %s"
                    .formatted(ancestor, top.getMode(), top.getGroup())));
      }
    }
  }

  static void applyAncestor(int ancestorMode, String ancestorGroup, EntryRow.Builder top) {
    boolean groupSearches = (ancestorMode & 010) != 0;
    boolean othersSearch = (ancestorMode & 01) != 0;
    int mode = top.getMode();
    int commonBits = (mode >> 3) & mode & 7;
    if (ancestorGroup.equals(top.getGroup()) || groupSearches == othersSearch) {
      top.setMode(mode & ~(groupSearches ? 0 : 070) & ~(othersSearch ? 0 : 07));
    } else if (groupSearches && commonBits != 0 && (mode & SET_GROUP_ID) == 0) {
      // Only the ancestor's group reaches the source, and each member has at least commonBits.
      top.setGroup(ancestorGroup).setMode((mode & ~077) | (commonBits << 3));
    } else {
      top.setMode(mode & ~077);
    }
  }

  void reportAcls() {
    if (aclCount.sum() > 0) {
      warnings.accept(
          aclCount
              + " entries have an ACL or a default ACL; each gets a mode that grants no more than its ACL");
    }
  }
}
