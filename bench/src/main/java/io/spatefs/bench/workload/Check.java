package io.spatefs.bench.workload;

import io.spatefs.bench.target.Listing;
import io.spatefs.bench.target.Result;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Judges the final answer to one operation. */
public interface Check {
  Check DIRECTORY =
      expectAttributes(
          actual ->
              actual.getType() == EntryType.DIRECTORY
                  ? null
                  : "expected DIRECTORY, got " + actual.getType());

  /** Returns how {@code result} is wrong, or null if it is right. */
  @Nullable String findError(Result result);

  static Check expectStatus(Status expected) {
    return result -> compareStatus(expected, result);
  }

  /** Expects success, and applies {@code findError} to the attributes if the target returns any. */
  static Check expectAttributes(Function<Attributes, @Nullable String> findError) {
    return result ->
        result.attributes() == null || result.status() != Status.OK
            ? compareStatus(Status.OK, result)
            : findError.apply(result.attributes());
  }

  static Check expectEntry(EntryType type, int mode) {
    return expectAttributes(attributes -> compareEntry(type, mode, attributes));
  }

  static Check expectListing(long entryCount, long nameHashSum) {
    return result -> {
      Listing listing = result.listing();
      if (listing == null) {
        return "expected a listing, got " + result.describeStatus();
      }
      if (listing.getEntryCount() != entryCount) {
        return "expected " + entryCount + " entries, got " + listing.getEntryCount();
      }
      return listing.getNameHashSum() == nameHashSum ? null : "the listing has unexpected names";
    };
  }

  static @Nullable String compareStatus(Status expected, Result result) {
    return result.status() == expected
        ? null
        : "expected " + expected + ", got " + result.describeStatus();
  }

  static @Nullable String compareEntry(EntryType type, int mode, Attributes actual) {
    return actual.getType() == type && actual.getMode() == mode
        ? null
        : "expected %s with mode %o, got %s with mode %o"
            .formatted(type, mode, actual.getType(), actual.getMode());
  }
}
