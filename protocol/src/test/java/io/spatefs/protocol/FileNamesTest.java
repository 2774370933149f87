package io.spatefs.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileNamesTest {
  @Test
  void escapesOnlyInvalidBytes() {
    assertThat(FileNames.escape("café.txt".getBytes(ISO_8859_1))).isEqualTo("caf\0E9.txt");
    String valid = "é😀\\xE9%E9" + (char) 0xFFFD;
    assertThat(FileNames.escape(valid.getBytes(UTF_8))).isEqualTo(valid);
  }

  @Test
  void anyNameSurvivesTheWireFormat() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      byte[] name = new byte[random.nextInt(3, 256)];
      for (int index = 0; index < name.length; index++) {
        name[index] = (byte) random.nextInt('0', 256);
      }
      SpatePath path = SpatePath.decode(SpatePath.ROOT.resolve(FileNames.escape(name)).encode());
      assertThat(FileNames.unescape(path.getName())).isEqualTo(name);
    }
  }

  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {"\0", "\0E", "\0e9", "\0" + "2F", "\0" + "00", "\0C3\0A9"})
  void rejectsOtherUsesOfNul(String name) {
    assertThatIllegalArgumentException().isThrownBy(() -> SpatePath.ROOT.resolve(name));
    assertThatIllegalArgumentException().isThrownBy(() -> FileNames.validateLinkTarget(name));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/", "//a//b/", "a", "../a/./b", "a%41?#", "-"})
  void localPathEqualsThatOfTheJdk(String text) {
    assertThat((Object) FileNames.toLocalPath(text)).isEqualTo(Path.of(text));
  }

  @Test
  void limitsCountUnescapedBytes() {
    assertThat(SpatePath.ROOT.resolve("\0FF".repeat(255)).getDepth()).isEqualTo(1);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SpatePath.ROOT.resolve("\0FF".repeat(256)))
        .withMessageContaining("256 bytes");
    assertThat(FileNames.validateLinkTarget("\0FF".repeat(4095))).isEqualTo(4095);
  }
}
