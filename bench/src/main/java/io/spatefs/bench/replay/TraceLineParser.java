package io.spatefs.bench.replay;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts one JSON object of a trace to a {@link TraceLine}. A null field counts as absent. */
final class TraceLineParser {
  static final Set<String> FIELDS =
      Set.of(
          "phase",
          "time_us",
          "worker",
          "op",
          "path",
          "destination",
          "recursive",
          "mode",
          "size",
          "expect",
          "expect_count");

  private static final ImmutableMap<String, OperationKind> KINDS =
      Maps.uniqueIndex(OperationKind.TRACE_KINDS, OperationKind::getLabel);
  private static final ImmutableMap<String, Status> STATUSES =
      Maps.uniqueIndex(
          List.of(
              Status.OK,
              Status.NOT_FOUND,
              Status.ALREADY_EXISTS,
              Status.NOT_EMPTY,
              Status.NOT_DIRECTORY,
              Status.IS_DIRECTORY,
              Status.PERMISSION_DENIED,
              Status.INVALID_ARGUMENT),
          Status::name);

  private final JsonNode object;

  private TraceLineParser(JsonNode object) {
    this.object = object;
  }

  /** Throws {@link IllegalArgumentException} if {@code object} is not a valid line. */
  static TraceLine parse(JsonNode object, long lineNumber) {
    checkArgument(object.isObject(), "expected a JSON object");
    return new TraceLineParser(object).parseLine(lineNumber);
  }

  private TraceLine parseLine(long lineNumber) {
    boolean setup = object.hasNonNull("phase") && getText("phase").strip().equals("setup");
    Operation operation = parseOperation();
    Long expectedCount = getOptionalInteger("expect_count", Long.MAX_VALUE);
    checkArgument(
        expectedCount == null || operation.kind() == OperationKind.LIST,
        "\"expect_count\" applies only to list");
    Status expectedStatus = expectedCount == null ? null : Status.OK;
    if (object.hasNonNull("expect")) {
      expectedStatus = getChoice("expect", STATUSES);
    }
    return new TraceLine(
        lineNumber,
        setup,
        setup && !object.hasNonNull("worker") ? 0 : getInteger("worker", Long.MAX_VALUE),
        setup || !object.hasNonNull("time_us") ? -1 : getInteger("time_us", Long.MAX_VALUE),
        operation,
        expectedStatus,
        expectedCount);
  }

  private Operation parseOperation() {
    OperationKind kind = getChoice("op", KINDS);
    Long mode = getOptionalInteger("mode", 07777);
    Long size = getOptionalInteger("size", Long.MAX_VALUE);
    checkArgument(
        kind != OperationKind.SETATTR || mode != null || size != null,
        "setattr needs \"mode\" or \"size\"");
    if (object.hasNonNull("recursive") && !object.get("recursive").isBoolean()) {
      throw createError("recursive", "true or false");
    }
    return new Operation(
        kind,
        getPath("path"),
        kind == OperationKind.RENAME ? getPath("destination") : null,
        object.path("recursive").booleanValue(),
        mode == null ? null : mode.intValue(),
        size,
        false);
  }

  private String getText(String field) {
    String text = object.path(field).textValue();
    if (text == null) {
      throw createError(field, "a string");
    }
    return text;
  }

  private <T> T getChoice(String field, Map<String, T> choices) {
    T choice = choices.get(getText(field).strip());
    if (choice == null) {
      throw createError(field, "one of " + choices.keySet());
    }
    return choice;
  }

  private SpatePath getPath(String field) {
    String text = getText(field);
    try {
      return SpatePath.parse(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("\"" + field + "\" is invalid: " + e.getMessage(), e);
    }
  }

  private @Nullable Long getOptionalInteger(String field, long max) {
    return object.hasNonNull(field) ? getInteger(field, max) : null;
  }

  private long getInteger(String field, long max) {
    JsonNode value = object.path(field);
    if (!value.canConvertToExactIntegral()
        || !value.canConvertToLong()
        || value.longValue() < 0
        || value.longValue() > max) {
      throw createError(
          field, max == Long.MAX_VALUE ? "a non-negative integer" : "an integer from 0 to " + max);
    }
    return value.longValue();
  }

  private IllegalArgumentException createError(String field, String expected) {
    String value =
        object.has(field) ? Ascii.truncate(object.get(field).toString(), 80, "...") : "missing";
    return new IllegalArgumentException("\"" + field + "\" is " + value + "; expected " + expected);
  }
}
