package io.spatefs.namenode.cache;

import io.spatefs.protocol.wire.FilterSnapshot;
import io.spatefs.store.KeyFilter;

/** A filter that contains every existing name of {@code [start, end)} in one owned directory. */
final class FilterSegment {
  /** Heap bytes besides the filter's bits and the two bounds. */
  private static final int OVERHEAD_BYTES = 192;

  private final DirectoryFilter owner;
  private final Name start;
  private final Name end;
  private final KeyFilter names;

  /** The names added and removed since the scan. Both raise the rate of false positives. */
  private int changeCount;

  private int lastUseSeconds;

  FilterSegment(DirectoryFilter owner, Name start, Name end, KeyFilter names) {
    this.owner = owner;
    this.start = start;
    this.end = end;
    this.names = names;
  }

  static FilterSegment decode(DirectoryFilter owner, FilterSnapshot snapshot) {
    var segment =
        new FilterSegment(
            owner,
            Name.decode(snapshot.getStartName()),
            Name.decode(snapshot.getEndName()),
            KeyFilter.decode(snapshot.getBits()));
    segment.changeCount = snapshot.getChangeCount();
    return segment;
  }

  FilterSnapshot encode() {
    return FilterSnapshot.newBuilder()
        .setStartName(start.encode())
        .setEndName(end.encode())
        .setBits(names.encode())
        .setChangeCount(changeCount)
        .build();
  }

  DirectoryFilter getOwner() {
    return owner;
  }

  Name getStart() {
    return start;
  }

  Name getEnd() {
    return end;
  }

  boolean mightContain(Name name) {
    return names.mightContain(name.bytes());
  }

  void recordWrite(Name name, boolean exists) {
    if (!exists || names.add(name.bytes())) {
      changeCount++;
    }
  }

  /** Returns whether a new scan would pay: half as many names again give 1% false positives. */
  boolean isStale() {
    return changeCount > names.getCapacity() / 2;
  }

  int getLastUseSeconds() {
    return lastUseSeconds;
  }

  void touch(int nowSeconds) {
    lastUseSeconds = nowSeconds;
  }

  int getByteCount() {
    return OVERHEAD_BYTES + start.bytes().length + end.bytes().length + names.getByteCount();
  }
}
