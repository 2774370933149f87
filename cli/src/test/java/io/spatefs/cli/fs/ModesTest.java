package io.spatefs.cli.fs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ModesTest {
  /** The expected values are those of GNU chmod on a file, with umask 022. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "640 777 640",
        "01777 0 1777",
        "u+x 644 744",
        "go-w 666 644",
        "+w 444 644",
        "-x 755 644",
        "=r 777 444",
        "u=rwx,g=u,o= 644 770",
        "a+X 644 644",
        "a+X 744 755",
        "u+s,+t 755 5755",
        "u-r+x 644 344"
      })
  void appliesExpression(String expression, String mode, String expected) {
    assertThat(
            Integer.toOctalString(
                Modes.applyExpression(expression, Integer.parseInt(mode, 8), false)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "888", "17777", "u", "u+q", "u+x,", "rwx"})
  void rejectsMalformedExpression(String expression) {
    assertThatThrownBy(() -> Modes.applyExpression(expression, 0, false))
        .hasMessageContaining("mode is '" + expression + "'");
  }

  @ParameterizedTest
  @CsvSource({"770,2770", "0770,2770", "00770,770", "g=rx,2755", "=rx,2555", "g-s,775"})
  void keepsSetgidBitOfDirectory(String expression, String expected) {
    assertThat(Integer.toOctalString(Modes.applyExpression(expression, 02775, true)))
        .isEqualTo(expected);
  }

  @Test
  void formatsSpecialBits() {
    Attributes.Builder attributes = Attributes.newBuilder();
    assertThat(Modes.formatMode(attributes.setMode(06740).build())).isEqualTo("-rwsr-S---");
    assertThat(Modes.formatMode(attributes.setType(EntryType.DIRECTORY).setMode(01777).build()))
        .isEqualTo("drwxrwxrwt");
  }
}
