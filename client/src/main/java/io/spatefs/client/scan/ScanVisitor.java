package io.spatefs.client.scan;

import com.google.protobuf.ByteString;
import io.spatefs.client.OperationFailedException;
import java.io.IOException;
import java.util.List;

/** Receives the entries of a {@link TreeScan}, in no fixed order and on the scanning thread. */
public interface ScanVisitor {
  /**
   * Returns whether to count {@code entry} and its descendants. Called for the start of the scan,
   * and for each directory, file with an inode, and match with attributes.
   */
  default boolean enterEntry(ScannedEntry entry) throws IOException {
    return true;
  }

  /** Returns whether to read the children of an entered {@code directory}. */
  default boolean needsChildren(ScannedEntry directory) {
    return true;
  }

  /** Called for each entered entry, after all its descendants. */
  default void leaveEntry(ScannedEntry entry) throws IOException {}

  /** Receives the names of the matches in {@code directory} that are not entered. */
  default void visitNames(ScannedEntry directory, List<ByteString> names) throws IOException {}

  /** Called if a directory cannot be read. The scan continues unless this throws. */
  default void handleFailure(OperationFailedException failure) throws IOException {
    throw failure;
  }

  /** Called after each reply, with the number of entries that the scan has read so far. */
  default void reportProgress(long entryCount) throws IOException {}
}
