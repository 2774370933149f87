package io.spatefs.admin.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.EntryRow;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourcePermissionsTest {
  /** The top directory has the group {@code own}. */
  @ParameterizedTest
  @CsvSource({
    "711, lab, 755, 755 own",
    "700, lab, 755, 700 own",
    "750, own, 775, 770 own",
    "750, lab, 775, 750 lab",
    "750, lab, 770, 700 own",
    "750, lab, 2775, 2700 own",
    "705, lab, 755, 700 own"
  })
  void ancestorRestrictsTop(
      String ancestorMode, String ancestorGroup, String mode, String expected) {
    EntryRow.Builder top = EntryRow.newBuilder().setGroup("own").setMode(Integer.parseInt(mode, 8));
    SourcePermissions.applyAncestor(Integer.parseInt(ancestorMode, 8), ancestorGroup, top);
    assertThat("%o %s".formatted(top.getMode(), top.getGroup())).isEqualTo(expected);
  }

  /** An ACL entry is a tag, permissions and an id, in little-endian hexadecimal. */
  @ParameterizedTest
  @CsvSource({
    "all may read, 04000500ffffffff 20000500ffffffff, 775",
    "others are denied, 04000700ffffffff 20000000ffffffff, 770",
    "the mask denies the group, 04000700ffffffff 10000000ffffffff 20000000ffffffff, 700",
    "a named user is denied, 02000000e8030000 04000500ffffffff 20000500ffffffff, 700"
  })
  void defaultAclRestrictsDirectory(String description, String entries, String expected) {
    ByteString acl = ByteString.fromHex("02000000" + entries.replace(" ", ""));
    assertThat(Integer.toOctalString(PosixAcl.restrictDirectoryMode(0775, acl)))
        .as(description)
        .isEqualTo(expected);
  }
}
