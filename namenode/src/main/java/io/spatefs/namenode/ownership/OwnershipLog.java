package io.spatefs.namenode.ownership;

import io.spatefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Consumer;

/** Logs changes of ownership. Thousands happen at once, so equal ones share a line. */
final class OwnershipLog {
  private static final Duration BATCH_DELAY = Duration.ofMillis(250);

  private final EventLoop loop;
  private final Consumer<String> sink;
  private final Map<Transition, BitSet> partitions = new LinkedHashMap<>();

  private record Transition(String previous, String next) {}

  OwnershipLog(EventLoop loop, Consumer<String> sink) {
    this.loop = loop;
    this.sink = sink;
  }

  void recordTransition(int partition, OwnershipState previous, OwnershipState next) {
    if (partitions.isEmpty()) {
      loop.schedule(BATCH_DELAY, this::writeLines);
    }
    partitions
        .computeIfAbsent(new Transition(previous.getName(), next.getName()), _ -> new BitSet())
        .set(partition);
  }

  private void writeLines() {
    partitions.forEach(
        (transition, changed) ->
            sink.accept(
                transition.previous
                    + " -> "
                    + transition.next
                    + ": partitions "
                    + formatRanges(changed)));
    partitions.clear();
  }

  private static String formatRanges(BitSet indexes) {
    StringJoiner ranges = new StringJoiner(",");
    int start = indexes.nextSetBit(0);
    while (start >= 0) {
      int last = indexes.nextClearBit(start) - 1;
      ranges.add(last == start ? Integer.toString(start) : start + "-" + last);
      start = indexes.nextSetBit(last + 1);
    }
    return ranges.toString();
  }
}
