package io.spatefs.fuse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.fuse.SiblingPrefetcher.Access;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ListingPage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiblingPrefetcherTest {
  private final List<Integer> readIndexes = new ArrayList<>();
  private final SiblingPrefetcher.Scan scan =
      new SiblingPrefetcher.Scan(createListing(), Access.STAT_DIRECTORY::appliesTo);

  @Test
  void readsEachLaterDirectoryOnceWithinItsWindow() {
    for (int index = 0; index < 1_000; index += 2) {
      visitEntry(index);
      assertThat(readIndexes.getLast())
          .isBetween(Math.min(index + 2, 998), index + 2 * SiblingPrefetcher.MAX_WINDOW_SIZE);
    }
    assertThat(readIndexes).isEqualTo(IntStream.range(1, 500).mapToObj(half -> 2 * half).toList());
  }

  @Test
  void readsNothingUntilTwoVisitsAreInOrder() {
    List.of(500, 20, 700, 700, 300).forEach(this::visitEntry);
    assertThat(readIndexes).isEmpty();
    visitEntry(302);
    assertThat(readIndexes).containsExactly(304, 306);
  }

  private void visitEntry(int index) {
    scan.visitName(
            "%03d".formatted(index),
            name -> CompletableFuture.completedFuture(readIndexes.add(Integer.parseInt(name))))
        .join();
  }

  /** The entries with even indexes are directories. */
  private static ListingPage createListing() {
    ListingPage.Builder listing = ListingPage.newBuilder();
    for (int index = 0; index < 1_000; index++) {
      EntryType type = index % 2 == 0 ? EntryType.DIRECTORY : EntryType.FILE;
      listing
          .addNames(ByteString.copyFromUtf8("%03d".formatted(index)))
          .addAttributes(Attributes.newBuilder().setType(type).build().toByteString());
    }
    return listing.build();
  }
}
