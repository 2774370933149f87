package io.spatefs.client.content;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** Lets threads share one {@link BlobStore#readCollectionHolds} that starts after they ask. */
final class SharedHoldReader {
  private final BlobStore blobStore;
  private final AtomicLong startedSequence = new AtomicLong();
  private long completedSequence;
  private CollectionHolds holds = CollectionHolds.NONE;

  SharedHoldReader(BlobStore blobStore) {
    this.blobStore = blobStore;
  }

  CollectionHolds readHolds() throws IOException {
    long earlierSequence = startedSequence.get();
    synchronized (this) {
      if (completedSequence <= earlierSequence) {
        long sequence = startedSequence.incrementAndGet();
        holds = blobStore.readCollectionHolds();
        completedSequence = sequence;
      }
      return holds;
    }
  }
}
