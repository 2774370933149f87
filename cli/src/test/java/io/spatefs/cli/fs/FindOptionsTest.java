package io.spatefs.cli.fs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.Scans;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryFilter;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class FindOptionsTest {
  private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

  @ParameterizedTest
  @CsvSource({
    "*.bam, a.bam, true",
    "*.bam, .bam, true",
    "*.bam, abam, false",
    "*.bam, a.bam.bai, false",
    "a*b*c, abcbc, true",
    "a*a, a, false",
    "?, 🧬, true",
    "🧬?, 🧬, false",
    "[a-c]x, bx, true",
    "[!a-c]x, bx, false",
    "[^a]x, bx, true",
    "[]a], ], true",
    "[a-], -, true",
    "[-a], -, true",
    "[a&&b], &, true",
    "[[:digit:]x]*, 7z, true",
    "[[:alpha:]][[:upper:]][[:lower:]][[:alnum:]], éÉéé, true",
    "[![:alpha:]], é, false",
    "[[:punct:]], $, true",
    "[a, [a, true",
    "[], [], true",
    "\\*, *, true",
    "\\*, a, false",
    "a\\, a\\, true",
    "(a|b), a, false",
    "{a}, {a}, true"
  })
  void matchesAsFnmatch(String glob, String name, boolean expected) {
    assertThat(NameGlob.compileGlob(glob, false).test(name)).isEqualTo(expected);
  }

  /** Each character of {@code glob} and {@code name} stands for its Latin-1 byte. */
  @ParameterizedTest
  @CsvSource({
    "*9, café, false",
    "*E*, café, false",
    "caf?, café, true",
    "caf???, café, false",
    "caf[èé], café, true",
    "caf[!é], café, false",
    "caf[é], caf9, false",
    "*é, café, true"
  })
  void matchesByteThatIsNotUtf8AsOneCharacter(String glob, String name, boolean expected) {
    assertThat(
            NameGlob.compileGlob(FileNames.escape(glob.getBytes(ISO_8859_1)), false)
                .test(FileNames.escape(name.getBytes(ISO_8859_1))))
        .isEqualTo(expected);
  }

  @Test
  void matchesLineBreaksAndManyStars() {
    assertThat(NameGlob.compileGlob("A*é", true).test("a\nÉ")).isTrue();
    assertThat(NameGlob.compileGlob("*a".repeat(100) + "b", false).test("a".repeat(255))).isFalse();
    assertThatThrownBy(() -> NameGlob.compileGlob("[z-a]", false)).hasMessageContaining("[z-a]");
  }

  @ParameterizedTest
  @CsvSource({
    "--size=+1K, 1024, 0, false", "--size=+1k, 1025, 0, true", "--size=-1, 0, 0, true",
    "--size=-0, 0, 0, false", "--size=1.5K, 1536, 0, true", "--size=+1 --size=-3, 3, 0, false",
    "--size=+0.1K, 103, 0, true", "--size=-0.1K, 102, 0, true", "--size=0.1K, 103, 0, false",
    "--mtime=+2d, 0, 2.5, true", "--mtime=+2, 0, 2.5, false", "--mtime=+2, 0, 3.5, true",
    "--mtime=2, 0, 2.5, true", "--mtime=2, 0, 1.5, false", "--mtime=-12h, 0, 0.4, true",
    "--mtime=-12h, 0, 0.6, false", "--type=d, 0, 0, false", "--type=l --type=f, 0, 0, true"
  })
  void selectsByAttributes(String options, long size, double ageDays, boolean expected) {
    Attributes file =
        Attributes.newBuilder()
            .setSize(size)
            .setMtimeMicros((long) (-ageDays * DAY_MICROS))
            .build();
    assertThat(Scans.matches(createFilter(options), file)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"--size=1X", "--size=+", "--size=8E", "--size=--1", "--mtime=1y", "--type=fd"})
  void namesMalformedOption(String option) {
    assertThatThrownBy(() -> createFilter(option))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(option.substring(0, option.indexOf('=')));
  }

  private static EntryFilter createFilter(String options) {
    return CommandLine.populateCommand(new FindFilters(), options.split(" ")).createFilter(0);
  }
}
