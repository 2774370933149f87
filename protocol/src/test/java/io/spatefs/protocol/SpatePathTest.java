package io.spatefs.protocol;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpatePathTest {
  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {"", "relative", "/a/./b", "/a/..", "/a\0b", "/a\uD800"})
  void rejectsInvalidText(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> SpatePath.parse(text));
  }

  @Test
  void resolveAgreesWithParsingTheJoinedText() {
    List<String> parts =
        List.of("/", "/", "/", "a", "b/c/d/e/f/g", ".", "é", "\0", "x".repeat(130));
    var random = new Random(1);
    SpatePath base = SpatePath.ROOT;
    for (int index = 0; index < 5_000; index++) {
      SpatePath ancestor = base.getPrefix(random.nextInt(base.getDepth() + 1));
      String suffix =
          random.ints(random.nextInt(8), 0, parts.size()).mapToObj(parts::get).collect(joining());
      try {
        base = SpatePath.parse(ancestor + "/" + suffix);
      } catch (IllegalArgumentException e) {
        assertThatThrownBy(() -> ancestor.resolve(suffix)).hasMessage(e.getMessage());
        continue;
      }
      SpatePath resolved = ancestor.resolve(suffix);
      assertThat(resolved).isEqualTo(base);
      assertThat(resolved.getDepth()).isEqualTo(base.getDepth());
      assertThat(resolved.getParent()).isEqualTo(base.getParent());
    }
  }

  @Test
  void rejectsPathsPastTheLimits() {
    assertThat(SpatePath.parse("/" + "x".repeat(255)).getDepth()).isEqualTo(1);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SpatePath.parse("/" + "é".repeat(128)))
        .withMessageContaining("256 bytes");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SpatePath.parse("/a".repeat(1001)))
        .withMessageContaining("1001 names");
  }

  @Test
  void decodesOnlyCanonicalUtf8() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SpatePath.decode(ByteString.copyFrom(new byte[] {'/', (byte) 0xC3})));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SpatePath.decode(ByteString.copyFromUtf8("/a//b")));
    SpatePath path = SpatePath.parse("//a b/😀//...//");
    assertThat(SpatePath.decode(path.encode())).hasToString("/a b/😀/...");
  }

  @Test
  void continuesTheChecksumOfAnotherPrefix() {
    int prefixChecksum = SpatePath.parse("/old/name").computeChecksum();
    for (String suffix : List.of("", "/a", "/ab", "/abc", "/a/longer/suffix")) {
      assertThat(SpatePath.parse("/new" + suffix).continueChecksum(1, prefixChecksum))
          .isEqualTo(SpatePath.parse("/old/name" + suffix).computeChecksum());
    }
  }

  @Test
  void comparesAncestorsByWholeNames() {
    SpatePath path = SpatePath.parse("/ab/c");
    assertThat(path.getParent()).isEqualTo(SpatePath.parse("/ab"));
    assertThat(path.startsWith(SpatePath.ROOT)).isTrue();
    assertThat(path.startsWith(SpatePath.parse("/a"))).isFalse();
    assertThat(Partitioning.hashDirectory(path.getParent(), 8192))
        .isEqualTo(Partitioning.hashDirectory(SpatePath.parse("/ab"), 8192));
  }
}
