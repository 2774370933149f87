package io.spatefs.client.cache;

import org.jspecify.annotations.Nullable;

/** The granted value of a key. It is current until it is dropped, while its session has a lease. */
abstract class Copy {
  final Key key;
  final CacheSession session;
  boolean dropped;

  /** The node of an ancestor's last export, which the graph may have removed since. */
  ExportGraph.@Nullable Node exportNode;

  Copy(Key key, CacheSession session) {
    this.key = key;
    this.session = session;
  }

  /** The last child change of a directory, or of one fragment. */
  static final class Time extends Copy {
    final long micros;

    Time(long directoryId, CacheSession session, long micros) {
      super(Key.ofTime(directoryId), session);
      this.micros = micros;
    }
  }

  /** Stands for all names of a fragment, and is dropped with the first of them. */
  static final class Listing extends Copy {
    Listing(long directoryId, CacheSession session) {
      super(Key.ofListing(directoryId), session);
    }
  }
}
