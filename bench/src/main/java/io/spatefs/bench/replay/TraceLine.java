package io.spatefs.bench.replay;

import io.spatefs.bench.target.Listing;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Result;
import io.spatefs.bench.workload.Check;
import io.spatefs.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/**
 * One operation of a trace.
 *
 * @param timeMicros the earliest start, relative to the start of the timed phase; -1 if absent
 */
record TraceLine(
    long lineNumber,
    boolean setup,
    long worker,
    long timeMicros,
    Operation operation,
    @Nullable Status expectedStatus,
    @Nullable Long expectedCount) {

  /** Returns how the final {@code result} differs from the line's expectations, or null. */
  @Nullable String findError(Result result) {
    String error = expectedStatus == null ? null : Check.compareStatus(expectedStatus, result);
    Listing listing = result.listing();
    if (error == null
        && expectedCount != null
        && listing != null
        && listing.getEntryCount() != expectedCount) {
      error = "expected " + expectedCount + " entries, got " + listing.getEntryCount();
    }
    return error == null ? null : "line " + lineNumber + ": " + operation + ": " + error;
  }
}
