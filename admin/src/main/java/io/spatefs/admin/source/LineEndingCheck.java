package io.spatefs.admin.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a listing in which a line ending may belong to a name or a link target, so that neither
 * is ever shortened.
 */
final class LineEndingCheck {
  static final String REMEDY = "; use the NUL-terminated format of docs/import.md";

  /** A blank line with this many tabs is a spreadsheet's empty row. */
  private static final int EMPTY_ROW_TAB_COUNT = 6;

  private @Nullable String firstOpenCrLfOrigin;
  private boolean bareLfSeen;
  private boolean finalTabSeen;

  /** The size of the last entry, if it is a link, minus the length of its target. */
  private long missingTargetBytes;

  /**
   * Checks a line that describes an entry.
   *
   * @param hasTargetField whether a tab follows the path
   * @param ending CRLF, LF, or at the end of the input CR or nothing
   */
  void checkEntry(EntryRow entry, boolean hasTargetField, String ending, String origin) {
    boolean link = entry.getType() == EntryType.SYMLINK;
    // The size of a link is the length of its target.
    missingTargetBytes = link ? entry.getSize() - entry.getSymlinkTargetBytes().size() : 0;
    boolean open = link ? missingTargetBytes != 0 : !hasTargetField;
    checkArgument(
        !open || !ending.isEmpty() || !finalTabSeen,
        "the last line has no line ending, and may be truncated");
    finalTabSeen |= hasTargetField && !link;
    bareLfSeen |= ending.equals("\n");
    if (ending.startsWith("\r")) {
      requireCompleteTarget(missingTargetBytes != 1);
      if (open && firstOpenCrLfOrigin == null) {
        firstOpenCrLfOrigin = origin;
      }
    }
    checkArgument(
        !bareLfSeen || firstOpenCrLfOrigin == null,
        "line endings are mixed, so the CR of %s may belong to a name%s",
        firstOpenCrLfOrigin,
        REMEDY);
  }

  void checkBlankLine(String line) {
    checkArgument(
        !line.endsWith("\t") || CharMatcher.is('\t').countIn(line) >= EMPTY_ROW_TAB_COUNT,
        "a blank line that ends with a tab may be the rest of a name with a line break%s",
        REMEDY);
    requireCompleteTarget(missingTargetBytes <= 0);
  }

  private static void requireCompleteTarget(boolean complete) {
    checkArgument(
        complete, "a link's size exceeds its target, which may end with a line break%s", REMEDY);
  }
}
