package io.spatefs.namenode.content;

import static io.spatefs.protocol.ExtentPages.MAX_PAGE_EXTENTS;

import com.google.common.math.IntMath;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.ExtentPages;
import io.spatefs.protocol.wire.Extent;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/**
 * One update of a copy-on-write B-tree of extents. The paths to the affected offsets are opened
 * into a flat map, in which every other subtree is one extent. The caller edits that map, and then
 * packs it into pages again.
 */
final class ExtentTree {
  private final PageBuffer pages;
  private final ExtentMap items;

  /** Opens the leaves that hold, or would receive, each of {@code offsets}. */
  ExtentTree(List<Extent> root, Collection<Long> offsets, PageBuffer pages) {
    this.pages = pages;
    items = new ExtentMap(root);
    for (List<Extent> level = findPages(offsets); !level.isEmpty(); level = findPages(offsets)) {
      List<Extent> children = pages.consumePages(level);
      level.forEach(page -> items.removeRange(page.getFileOffset(), ExtentMap.getEnd(page)));
      children.forEach(items::put);
      level.forEach(this::markLostRange);
    }
  }

  /** Only the reference to the opened {@code page} records a range that the first preview lost. */
  private void markLostRange(Extent page) {
    long end = ExtentMap.getEnd(page);
    long childrenEnd = ExtentMap.getEnd(Objects.requireNonNull(items.findNearest(end - 1)));
    if (childrenEnd < end) {
      items.put(ExtentPages.createMissingExtent(childrenEnd, end));
    }
  }

  /** Returns the flat map. A change must begin and end at opened offsets. */
  ExtentMap getItems() {
    return items;
  }

  /** Returns the new root. */
  List<Extent> pack() {
    List<Extent> level = items.toList();
    for (int height = 0; !isRoot(level); height++) {
      List<Extent> parents = new ArrayList<>();
      int runStart = 0;
      for (int index = 0; index <= level.size(); index++) {
        if (index == level.size() || getHeight(level.get(index)) > height) {
          packRun(level.subList(runStart, index), parents);
          parents.addAll(level.subList(index, Math.min(index + 1, level.size())));
          runStart = index + 1;
        }
      }
      level = parents;
    }
    return level;
  }

  private List<Extent> findPages(Collection<Long> offsets) {
    return offsets.stream()
        .map(items::findNearest)
        .filter(Objects::nonNull)
        .filter(Extent::hasPage)
        .distinct()
        .toList();
  }

  private void packRun(List<Extent> run, List<Extent> parents) {
    int pageCount = IntMath.divide(run.size(), MAX_PAGE_EXTENTS, RoundingMode.CEILING);
    for (int page = 0; page < pageCount; page++) {
      parents.add(
          pages.createPage(
              run.subList(page * run.size() / pageCount, (page + 1) * run.size() / pageCount)));
    }
  }

  private static boolean isRoot(List<Extent> level) {
    return level.size() <= ExtentMap.MAX_INLINE_EXTENTS
        && level.stream().allMatch(item -> getHeight(item) == getHeight(level.getFirst()));
  }

  private static int getHeight(Extent item) {
    return item.getPage().getHeight();
  }
}
