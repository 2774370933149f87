package io.spatefs.integration.edgecase;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.DirectoryListing;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Paging while the directory changes. */
class ListingIT extends NamespaceFixture {
  private static final int PAGE_SIZE = 50;

  @Test
  void untouchedNamesAppearOnceInOrder() throws Exception {
    List<String> names = createFiles(root, 1000);
    List<String> listed = new ArrayList<>();
    ListingPage page = null;
    do {
      page = first.listPage(root, PAGE_SIZE, page);
      page.getNamesList().forEach(name -> listed.add(name.toStringUtf8()));
      if (page.getHasMore()) {
        second.delete(root + "/" + listed.getLast());
        second.create(root + "/" + listed.getLast() + "-added");
        second.create(root + "/" + listed.size() + "-added");
      }
    } while (page.getHasMore());
    assertThat(listed).isSorted().filteredOn(name -> !name.endsWith("-added")).isEqualTo(names);
  }

  @Test
  void deletedRunAfterCursorHidesNoLaterName() throws Exception {
    List<String> names = new ArrayList<>(createFiles(root, 300));
    DirectoryListing listing = first.list(root, PAGE_SIZE);
    List<String> deleted = names.subList(PAGE_SIZE, PAGE_SIZE + 120);
    runConcurrently(deleted.size(), index -> second.delete(root + "/" + deleted.get(index)));
    deleted.clear();
    assertThat(listing.stream().map(DirectoryEntry::name)).isEqualTo(names);
  }

  @Test
  void replacedDirectoryFailsNextPage() throws Exception {
    createFiles(root + "/d", 100);
    ListingPage page = first.listPage(root + "/d", PAGE_SIZE, null);
    second.rename(root + "/d", root + "/old");
    createFiles(root + "/d", 100);
    assertThat(getStatus(() -> first.listPage(root + "/d", PAGE_SIZE, page)))
        .isEqualTo(Status.ID_MISMATCH);
  }

  @Test
  void largeDirectoryIsListedWhileWritersAdd() throws Exception {
    List<String> names = createFiles(root, 10_000);
    List<String> listed = new ArrayList<>();
    assertThat(
            runRace(
                () ->
                    listed.addAll(
                        first.list(root, 100).stream().map(DirectoryEntry::name).toList()),
                () ->
                    runConcurrently(
                        1000,
                        index -> second.create(root + "/" + names.get(10 * index) + "-added"))))
        .containsOnly(Status.OK);
    assertThat(listed).isSorted().filteredOn(name -> !name.endsWith("-added")).isEqualTo(names);
    assertThat(listNames(root)).hasSize(11_000);
  }
}
