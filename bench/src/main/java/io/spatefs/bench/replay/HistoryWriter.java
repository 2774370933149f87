package io.spatefs.bench.replay;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Listing;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Result;
import io.spatefs.protocol.config.PrivateFiles;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Status;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.LongStream;

/** Writes one JSON line per operation, in order of completion. Thread-safe. */
final class HistoryWriter implements AutoCloseable {
  private static final JsonFactory JSON = new JsonFactory();

  private final OutputStream output;

  /** Times follow the monotonic clock from one reading of the wall clock, so they never go back. */
  private final long epochOffsetNanos = measureEpochOffsetNanos();

  HistoryWriter(Path file) throws IOException {
    output =
        new BufferedOutputStream(Files.newOutputStream(PrivateFiles.createFile(file)), 1 << 16);
  }

  void writeOperation(TraceLine line, Result result, long startNanos, long endNanos) {
    // Encoding outside the lock lets the client threads do it in parallel.
    ByteArrayOutputStream buffer = new ByteArrayOutputStream(512);
    try {
      try (JsonGenerator json = JSON.createGenerator(buffer)) {
        json.writeStartObject();
        writeArguments(json, line);
        // Rounding outward keeps the real interval inside the recorded one.
        json.writeNumberField("start_us", Math.floorDiv(startNanos + epochOffsetNanos, 1000));
        json.writeNumberField("end_us", Math.ceilDiv(endNanos + epochOffsetNanos, 1000));
        writeResult(json, result);
        json.writeEndObject();
        json.writeRaw('\n');
      }
      synchronized (output) {
        buffer.writeTo(output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the history: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  /** A delay between the two clock readings only lowers the offset, so the largest is the best. */
  private static long measureEpochOffsetNanos() {
    return LongStream.generate(
            () -> {
              Instant now = Instant.now();
              long monotonicNanos = System.nanoTime();
              return Duration.between(Instant.EPOCH, now).toNanos() - monotonicNanos;
            })
        .limit(1000)
        .max()
        .orElseThrow();
  }

  private static void writeArguments(JsonGenerator json, TraceLine line) throws IOException {
    Operation operation = line.operation();
    json.writeNumberField("line", line.lineNumber());
    json.writeStringField("phase", line.setup() ? "setup" : "timed");
    if (line.timeMicros() >= 0) {
      json.writeNumberField("time_us", line.timeMicros());
    }
    json.writeNumberField("worker", line.worker());
    json.writeStringField("op", operation.kind().getLabel());
    json.writeStringField("path", operation.path().toString());
    if (operation.destination() != null) {
      json.writeStringField("destination", operation.destination().toString());
    }
    if (operation.kind() == OperationKind.DELETE) {
      json.writeBooleanField("recursive", operation.recursive());
    }
    if (operation.mode() != null) {
      json.writeNumberField("mode", operation.mode());
    }
    if (operation.size() != null) {
      json.writeNumberField("size", operation.size());
    }
  }

  private static void writeResult(JsonGenerator json, Result result) throws IOException {
    json.writeStringField(
        "status", result.isFinal() ? result.status().name() : Status.OUTCOME_UNKNOWN.name());
    if (result.attributes() != null) {
      json.writeObjectFieldStart("attributes");
      writeAttributes(json, result.attributes());
      json.writeEndObject();
    }
    if (result.listing() != null) {
      json.writeArrayFieldStart("entries");
      for (Listing.Entry entry : result.listing().getEntries()) {
        json.writeStartObject();
        json.writeStringField("name", entry.name().toStringUtf8());
        writeAttributes(json, Attributes.parseFrom(entry.attributes()));
        json.writeEndObject();
      }
      json.writeEndArray();
    }
  }

  private static void writeAttributes(JsonGenerator json, Attributes attributes)
      throws IOException {
    json.writeFieldName("id");
    json.writeNumber(Long.toUnsignedString(attributes.getId()));
    json.writeStringField("type", attributes.getType().name());
    json.writeNumberField("mode", attributes.getMode());
    json.writeStringField("owner", attributes.getOwner());
    json.writeStringField("group", attributes.getGroup());
    json.writeNumberField("size", attributes.getSize());
    json.writeNumberField("mtime_us", attributes.getMtimeMicros());
    json.writeNumberField("ctime_us", attributes.getCtimeMicros());
  }
}
