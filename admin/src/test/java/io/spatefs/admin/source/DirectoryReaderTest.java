package io.spatefs.admin.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectoryReaderTest {
  @Test
  void keepsAnyNameTypeTimeAndXattr(@TempDir Path tree) throws Exception {
    String script =
        """
        name=$(printf 'caf\\351+\\r')
        mkdir "$name" && ln -s "$name" link && ln -s "..//$name/" "$name/up" && mkfifo pipe
        echo text > file && touch -d @1.123456789 file
        """;
    assertThat(new ProcessBuilder("sh", "-ec", script).directory(tree.toFile()).start().waitFor())
        .isZero();
    Files.setAttribute(tree.resolve("file"), "user:sample", new byte[] {7});
    Map<String, EntryRow> entries = new ConcurrentHashMap<>();
    new DirectoryReader(tree, Adoption.READ_ONLY, 2, _ -> {})
        .readEntries((path, entry, _, _) -> entries.put(path.toString(), entry));

    String name = "caf\0E9+\r";
    assertThat(entries)
        .containsOnlyKeys("/", "/" + name, "/link", "/" + name + "/up", "/pipe", "/file");
    assertThat(entries.get("/link")).returns(name, EntryRow::getSymlinkTarget);
    assertThat(entries.get("/" + name + "/up"))
        .returns("..//" + name + "/", EntryRow::getSymlinkTarget);
    assertThat(entries.get("/pipe")).returns(EntryType.FIFO, EntryRow::getType);
    assertThat(entries.get("/file"))
        .returns(Instant.ofEpochSecond(1, 123_456_789), Timestamps::getMtime)
        .returns("user.sample", file -> file.getXattrs(0).getName())
        .returns(ByteString.fromHex("07"), file -> file.getXattrs(0).getValue());
  }

  /** An ACL entry is a tag, permissions and an id, in little-endian hexadecimal. */
  @ParameterizedTest
  @CsvSource({
    "a named group widens the mask, 770, 04000000ffffffff 08000700e8030000, 700",
    "a named user is denied, 644, 02000000e8030000 04000400ffffffff, 600",
    "a named group is denied, 644, 04000400ffffffff 08000000e8030000, 640",
    "a named user gains only, 2775, 02000700e8030000 04000500ffffffff, 2755"
  })
  void aclNeverWidensAccess(String description, String mode, String entries, String expected) {
    ByteString acl = ByteString.fromHex("02000000" + entries.replace(" ", ""));
    assertThat(Integer.toOctalString(PosixAcl.restrictMode(Integer.parseInt(mode, 8), acl)))
        .as(description)
        .isEqualTo(expected);
  }
}
