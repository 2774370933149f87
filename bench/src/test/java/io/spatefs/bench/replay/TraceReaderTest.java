package io.spatefs.bench.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraceReaderTest {
  private static final String VALID_LINE =
      "{\"time_us\": 5, \"worker\": 1, \"op\": \"rename\", \"path\": \"/a\", \"destination\": \"/b\", \"expect\": \"OK\"}";

  private static List<TraceLine> readLines(String text) throws IOException {
    return readLines(text.getBytes(StandardCharsets.UTF_8));
  }

  private static List<TraceLine> readLines(byte[] bytes) throws IOException {
    List<TraceLine> lines = new ArrayList<>();
    try (TraceReader reader = new TraceReader("trace", new ByteArrayInputStream(bytes), true)) {
      for (TraceLine line = reader.readLine(); line != null; line = reader.readLine()) {
        lines.add(line);
      }
    }
    return lines;
  }

  @Test
  void acceptsByteOrderMarkCrlfAndBlankLines() throws IOException {
    Operation rename = Operation.ofRename(SpatePath.parse("/a"), SpatePath.parse("/b"));
    assertThat(readLines("\uFEFF" + VALID_LINE + " \r\n\r\n\t" + VALID_LINE))
        .containsExactly(
            new TraceLine(1, false, 1, 5, rename, Status.OK, null),
            new TraceLine(3, false, 1, 5, rename, Status.OK, null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"time_us":5,"worker":1,"op":"stat"                         | invalid JSON
          [1]                                                         | expected a JSON object
          {"time_us":5,"worker":1,"op":"link","path":"/a"}            | "op" is "link"
          {"time_us":5,"worker":1,"op":"stat","path":"a"}             | must start with '/'
          {"time_us":5,"worker":1,"op":"rename","path":"/a"}          | "destination" is missing
          {"time_us":5,"worker":1,"op":"setattr","path":"/a"}         | needs "mode" or "size"
          {"time_us":5,"worker":1.5,"op":"stat","path":"/a"}          | "worker" is 1.5
          {"time_us":4,"worker":1,"op":"stat","path":"/a"}            | must be sorted
          {"time_us":1e15,"worker":1,"op":"stat","path":"/a"}         | at most 30 days
          {"worker":1,"op":"stat","path":"/a"}                        | "time_us" is missing
          {"phase":"setup","op":"stat","path":"/a"}                   | must come first
          {"worker":1,"op":"delete","path":"/a","recursive":"true"}   | true or false
          {"worker":1,"op":"stat","path":"/a","expect":"FOUND"}       | "expect" is "FOUND"
          {"time_us":5,"worker":1,"op":"stat","path":"/a","path":"/"} | Duplicate
          """)
  void invalidLineNamesItsNumberAndCause(String line, String cause) {
    assertThatThrownBy(() -> readLines(VALID_LINE + "\n" + line + "\n" + VALID_LINE))
        .hasMessageStartingWith("trace, line 2: ")
        .hasMessageContaining(cause);
  }

  @Property(seed = "1")
  void anyNameIsReadUnchanged(@ForAll long seed) throws IOException {
    int[] codePoints =
        new SplittableRandom(seed)
            .ints(20, 1, seed % 2 == 0 ? 128 : Character.MAX_CODE_POINT)
            .filter(
                codePoint ->
                    codePoint != '/' && Character.getType(codePoint) != Character.SURROGATE)
            .toArray();
    String path = "/n" + new String(codePoints, 0, codePoints.length);
    String line =
        JsonNodeFactory.instance
            .objectNode()
            .put("phase", "setup")
            .put("op", "create")
            .put("path", path)
            .toString();
    assertThat(readLines(line).getFirst().operation().path()).hasToString(path);
  }

  @Property(seed = "1", tries = 5000)
  void corruptTraceIsReadOrRejectedWithLineNumber(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] bytes = (VALID_LINE + "\n").repeat(2).getBytes(StandardCharsets.UTF_8);
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    Throwable error = catchThrowable(() -> readLines(bytes));
    if (error != null) {
      assertThat(error)
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageFindingMatch("^trace, line [123]: ");
    }
  }
}
