package io.spatefs.bench.replay;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** Streams the lines of a trace and checks their order. */
final class TraceReader implements AutoCloseable {
  /** Rejects times since the epoch, for which the replay would wait for decades. */
  private static final long MAX_TIME_MICROS = TimeUnit.DAYS.toMicros(30);

  private static final int MAX_UNKNOWN_FIELD_COUNT = 10;
  private static final ObjectReader OBJECTS =
      new ObjectMapper(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxStringLength(1 << 20)
                          .maxNestingDepth(32)
                          .build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .readerFor(JsonNode.class);

  private final String fileName;
  private final boolean timesRequired;
  private final CheckedInputStream input;
  private final JsonParser parser;
  private final Set<String> unknownFields = new LinkedHashSet<>();
  private boolean timedPhase;
  private long lastTimeMicros;

  TraceReader(String fileName, InputStream bytes, boolean timesRequired) throws IOException {
    this.fileName = fileName;
    this.timesRequired = timesRequired;
    input = new CheckedInputStream(bytes, new CRC32C());
    parser = OBJECTS.createParser(input);
  }

  /**
   * Returns the next line, or null at the end.
   *
   * @throws IllegalArgumentException with the line number, if the line is invalid
   */
  @Nullable TraceLine readLine() throws IOException {
    long lineNumber = 0;
    try {
      if (parser.nextToken() == null) {
        return null;
      }
      lineNumber = Integer.toUnsignedLong(parser.currentTokenLocation().getLineNr());
      JsonNode object = Objects.requireNonNull(OBJECTS.readValue(parser));
      TraceLine line = TraceLineParser.parse(object, lineNumber);
      checkOrder(line);
      object.fieldNames().forEachRemaining(this::collectUnknownField);
      return line;
    } catch (JsonProcessingException e) {
      // A truncated line is noticed only on the next one, so name the line where the object began.
      throw createError(
          lineNumber == 0 ? parser.currentLocation().getLineNr() : lineNumber,
          "invalid JSON: " + e.getOriginalMessage(),
          e);
    } catch (IllegalArgumentException e) {
      throw createError(lineNumber, String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns the checksum of the bytes read so far. */
  long getChecksum() {
    return input.getChecksum().getValue();
  }

  /** Returns the quoted names of the first few fields that the format does not define. */
  List<String> getUnknownFields() {
    return unknownFields.stream().map(field -> TextNode.valueOf(field).toString()).toList();
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private void checkOrder(TraceLine line) {
    checkArgument(
        !(line.setup() && timedPhase),
        "a setup line follows a timed line; setup lines must come first");
    timedPhase = !line.setup();
    if (timedPhase && timesRequired) {
      checkArgument(
          line.timeMicros() >= 0,
          "\"time_us\" is missing; only setup lines and --closed-loop need none");
      checkArgument(
          line.timeMicros() <= MAX_TIME_MICROS,
          "\"time_us\" is %s; expected a time from the start of the trace, of at most 30 days",
          line.timeMicros());
      checkArgument(
          line.timeMicros() >= lastTimeMicros,
          "\"time_us\" is %s after %s; timed lines must be sorted",
          line.timeMicros(),
          lastTimeMicros);
      lastTimeMicros = line.timeMicros();
    }
  }

  private void collectUnknownField(String field) {
    if (!TraceLineParser.FIELDS.contains(field) && unknownFields.size() < MAX_UNKNOWN_FIELD_COUNT) {
      unknownFields.add(field);
    }
  }

  private IllegalArgumentException createError(long lineNumber, String message, Exception cause) {
    return new IllegalArgumentException(fileName + ", line " + lineNumber + ": " + message, cause);
  }
}
