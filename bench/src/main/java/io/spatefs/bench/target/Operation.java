package io.spatefs.bench.target;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One operation of a workload or a trace.
 *
 * @param destination of a rename or a link
 * @param recursive applies to a delete
 * @param mode of a create, mkdir or setattr; null for the default or no change
 * @param size of a setattr; null for no change
 * @param retainEntries whether the result of a list holds the entries, besides their count and hash
 */
public record Operation(
    OperationKind kind,
    SpatePath path,
    @Nullable SpatePath destination,
    boolean recursive,
    @Nullable Integer mode,
    @Nullable Long size,
    boolean retainEntries) {

  public static Operation of(OperationKind kind, SpatePath path) {
    return new Operation(kind, path, null, false, null, null, false);
  }

  public static Operation withMode(OperationKind kind, SpatePath path, int mode) {
    return new Operation(kind, path, null, false, mode, null, false);
  }

  public static Operation ofRename(SpatePath source, SpatePath destination) {
    return new Operation(OperationKind.RENAME, source, destination, false, null, null, false);
  }

  public static Operation ofLink(SpatePath existing, SpatePath destination) {
    return new Operation(OperationKind.LINK, existing, destination, false, null, null, false);
  }

  public static Operation ofRecursiveDelete(SpatePath path) {
    return new Operation(OperationKind.DELETE, path, null, true, null, null, false);
  }

  /** Returns the mode of the entry that a create, mkdir or mkdirs makes. */
  public int getCreationMode() {
    return Objects.requireNonNullElse(
        mode,
        kind == OperationKind.CREATE
            ? Requests.DEFAULT_FILE_MODE
            : Requests.DEFAULT_DIRECTORY_MODE);
  }

  @Override
  public String toString() {
    return kind.getLabel()
        + " "
        + quotePath(path)
        + (destination == null ? "" : " to " + quotePath(destination));
  }

  /** Escapes control characters, because the text goes to terminals. */
  private static String quotePath(SpatePath path) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(path.toString())) + '"';
  }
}
