package io.spatefs.cli.fs;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.protocol.FileNames;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reorders a listing from the order of the escaped names to that of their bytes. An escape sorts
 * before any character, so a name that has one can only come too early. Only those are buffered.
 */
final class ByteOrderedListing extends AbstractIterator<DirectoryEntry> {
  private final PeekingIterator<DirectoryEntry> source;
  private final NavigableMap<byte[], DirectoryEntry> deferredEntries =
      new TreeMap<>(Arrays::compareUnsigned);

  ByteOrderedListing(Iterator<DirectoryEntry> source) {
    this.source = Iterators.peekingIterator(source);
  }

  @Override
  protected @Nullable DirectoryEntry computeNext() {
    while (source.hasNext() && source.peek().name().indexOf(FileNames.ESCAPE) >= 0) {
      deferredEntries.put(peekName(), source.next());
    }
    if (!deferredEntries.isEmpty()
        && (!source.hasNext()
            || Arrays.compareUnsigned(deferredEntries.firstKey(), peekName()) < 0)) {
      return deferredEntries.pollFirstEntry().getValue();
    }
    return source.hasNext() ? source.next() : endOfData();
  }

  private byte[] peekName() {
    return FileNames.unescape(source.peek().name());
  }
}
