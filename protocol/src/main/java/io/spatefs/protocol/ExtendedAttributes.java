package io.spatefs.protocol;

import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ExtendedAttribute;
import java.util.List;

/** The namespaces and limits of extended attributes, which are stored in their entry's row. */
public final class ExtendedAttributes {
  public static final String USER_PREFIX = "user.";

  /** Visible to superusers only. */
  public static final String TRUSTED_PREFIX = "trusted.";

  /** Below 128, because {@link EntryRows} relies on a count of one byte. */
  public static final int MAX_COUNT = 100;

  /** For all names and values of an entry, as on ext4. A page of 1,000 rows then fits a frame. */
  public static final int MAX_TOTAL_BYTES = 4096;

  private ExtendedAttributes() {}

  public static boolean isSupported(String name) {
    return name.startsWith(USER_PREFIX) || name.startsWith(TRUSTED_PREFIX);
  }

  /** Throws {@link IllegalArgumentException} unless {@code name} can be stored. */
  public static void validateName(String name) {
    if (!isSupported(name)
        || name.indexOf('.') == name.length() - 1
        || FileNames.unescape(name).length > SpatePath.MAX_NAME_BYTES) {
      throw new IllegalArgumentException(
          "the name of an extended attribute must be %sNAME or %sNAME, of at most %d bytes"
              .formatted(USER_PREFIX, TRUSTED_PREFIX, SpatePath.MAX_NAME_BYTES));
    }
  }

  /**
   * Replaces all extended attributes of {@code entry}.
   *
   * @throws IllegalArgumentException if {@code xattrs} exceed a limit
   */
  public static EntryRow.Builder setAll(EntryRow.Builder entry, List<ExtendedAttribute> xattrs) {
    int byteCount =
        xattrs.stream()
            .mapToInt(xattr -> xattr.getNameBytes().size() + xattr.getValue().size())
            .sum();
    if (xattrs.size() > MAX_COUNT || byteCount > MAX_TOTAL_BYTES) {
      throw new IllegalArgumentException(
          "the entry would have %d extended attributes of %d bytes; the limits are %d and %d"
              .formatted(xattrs.size(), byteCount, MAX_COUNT, MAX_TOTAL_BYTES));
    }
    return entry.clearXattrs().addAllXattrs(xattrs).setXattrCount(xattrs.size());
  }
}
