package io.spatefs.admin.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ExtendedAttribute;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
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

  /** An entry is A (allow), D (deny) or U (audit), flags, a principal and an access mask. */
  @ParameterizedTest
  @CsvSource({
    "FILE, 664, A:0:OWNER@:7 A:40:GROUP@:7 A:0:EVERYONE@:1, 664, 0",
    "FILE, 604, D:0:OWNER@:20 D:40:GROUP@:1 U:0:bob:1 A:0:EVERYONE@:1, 604, 0",
    "FILE, 660, A:0:bob@lab:7 A:40:GROUP@:1, 640, 1",
    "FILE, 644, D:0:bob@lab:1 A:0:EVERYONE@:1, 600, 1",
    "FILE, 644, A:0:EVERYONE@:1 D:0:bob@lab:1, 644, 1",
    "FILE, 666, A:0:EVERYONE@:5, 644, 1",
    "FILE, 4777, A:0:OWNER@:27, 4700, 1",
    "DIRECTORY, 777, A:40:GROUP@:67 A:0:EVERYONE@:27, 775, 1",
    "DIRECTORY, 755, A:b:EVERYONE@:21, 700, 1",
    "DIRECTORY, 755, A:0:EVERYONE@:21 A:49:GROUP@:1, 750, 1"
  })
  void nfs4AclRestrictsMode(
      EntryType type, String mode, String entries, String expectedMode, int warningCount) {
    EntryRow.Builder entry = EntryRow.newBuilder().setType(type).setMode(Integer.parseInt(mode, 8));
    assertThat(applyNfs4Acl(encodeNfs4Acl(entries), entry)).hasSize(warningCount);
    assertThat(Integer.toOctalString(entry.getMode())).isEqualTo(expectedMode);
  }

  @Test
  void truncatedNfs4AclGrantsNothing() {
    ByteString acl = encodeNfs4Acl("A:0:EVERYONE@:1 A:0:bob@labs:1");
    for (int length = 0; length <= acl.size(); length++) {
      EntryRow.Builder entry = EntryRow.newBuilder().setMode(0644);
      applyNfs4Acl(acl.substring(0, length), entry);
      assertThat(entry.getMode()).isEqualTo(length == 0 || length == acl.size() ? 0644 : 0600);
    }
  }

  /** Returns the warnings. */
  private static List<String> applyNfs4Acl(ByteString acl, EntryRow.Builder entry) {
    List<String> warnings = new ArrayList<>();
    SourcePermissions permissions = new SourcePermissions(warnings::add);
    ExtendedAttribute xattr =
        ExtendedAttribute.newBuilder().setName("system.nfs4_acl").setValue(acl).build();
    assertThat(SourcePermissions.isAcl(xattr.getName())).isTrue();
    permissions.applyAcls(List.of(xattr), entry);
    permissions.reportAcls();
    return warnings;
  }

  private static ByteString encodeNfs4Acl(String text) {
    String[] entries = text.split(" ", -1);
    ByteBuffer buffer = ByteBuffer.allocate(1024).putInt(entries.length);
    for (String entry : entries) {
      String[] fields = entry.split(":", -1);
      byte[] principal = fields[2].getBytes(StandardCharsets.UTF_8);
      buffer
          .putInt("ADU".indexOf(fields[0]))
          .putInt(Integer.parseInt(fields[1], 16))
          .putInt(Integer.parseInt(fields[3], 16))
          .putInt(principal.length)
          .put(principal)
          .put(new byte[-principal.length & 3]);
    }
    return ByteString.copyFrom(buffer.flip());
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
