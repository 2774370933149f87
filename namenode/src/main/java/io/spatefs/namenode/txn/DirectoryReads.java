package io.spatefs.namenode.txn;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.protocol.wire.EntryRow;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads of the children of a directory as a whole, within a {@link Transaction}. */
public interface DirectoryReads {
  /**
   * Returns how many entries a page with links may have. It shrinks while their inodes are awaited.
   */
  default int getLinkPageLimit() {
    return Page.MAX_ENTRY_COUNT;
  }

  /**
   * Returns {@code limit} entries from {@code start}, or fewer at the end of the directory or at
   * the byte limit of a {@link Page}.
   */
  Page readPage(EntryRow directory, Name start, int limit);

  /** Waits while a name in {@code [start, end)} of an owned directory is in doubt. */
  default void awaitIntents(long directoryId, Name start, Name end) {}

  /** A page, and its directory's entry, as of one instant. That may be before this run (F3). */
  record EncodedPage(EntryRow directory, ByteString page) {}

  /**
   * Like {@link #readPage}. {@code encoder} must be the same for every caller: its result is
   * cached.
   */
  EncodedPage readEncodedPage(
      EntryRow directory, Name start, int limit, Function<Page, ByteString> encoder);

  /**
   * Returns all children of the owned {@code directory}, which this run makes or finds unreachable,
   * and makes additions to it need a confirmation (L8). Never waits: returns null if the children
   * are more than {@code limit}, not cached, or locked.
   */
  default @Nullable Page findReclaimableChildren(EntryRow directory, int limit) {
    return null;
  }

  /** A directory's entry, and when a child last changed or 0 if none has, as of one instant. */
  record ChildChange(EntryRow directory, long micros) {}

  /**
   * The instant may be an earlier one, under the conditions of {@link
   * Transaction#readInodeSnapshot}.
   */
  ChildChange readChildChange(EntryRow directory);

  /** Like {@link #readChildChange} for one fragment, but ignores the intents in doubt. */
  default long loadChildChangeMicros(EntryRow directory) {
    return readChildChange(directory).micros();
  }

  /** Returns the stored child change time of an owned fragment, if it is cached. Never waits. */
  default OptionalLong findChildChangeMicros(EntryRow directory) {
    return OptionalLong.empty();
  }
}
