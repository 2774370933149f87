package io.spatefs.namenode.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.wire.EntryRow;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageBuilderTest {
  private static final EntryRow FILE = EntryRow.newBuilder().setId(1).setOwner("alice").build();

  @Test
  void fillsALargePageWithSmallEntries() {
    assertThat(buildPage(FILE).entries()).hasSize(Page.LARGE_PAGE_ENTRY_COUNT);
  }

  @Test
  void endsALargePageAtItsSize() {
    Page page = buildPage(FILE.toBuilder().setSymlinkTarget("x".repeat(500)).build());
    assertThat(page.entries()).hasSizeBetween(2_000, 2_100);
    assertThat(page.end()).isEqualTo(page.entries().getLast().getName().getSuccessor());
  }

  @Test
  void keepsAPageOfLinksAtTheOrdinaryCount() {
    assertThat(buildPage(HardLinks.createLink(FILE, 0)).entries()).hasSize(Page.MAX_ENTRY_COUNT);
  }

  private static Page buildPage(EntryRow entry) {
    PageBuilder page = new PageBuilder(1, Page.LARGE_PAGE_ENTRY_COUNT);
    boolean complete =
        IntStream.range(100_000, 120_000)
            .mapToObj(index -> new Name(("f" + index).getBytes(StandardCharsets.UTF_8)))
            .allMatch(name -> page.addEntry(CachedEntry.createDurable(name, entry.toByteString())));
    assertThat(complete).isFalse();
    return page.build(Name.MAX);
  }
}
