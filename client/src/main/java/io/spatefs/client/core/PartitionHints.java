package io.spatefs.client.core;

import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.RouteHint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the child partitions of directories from earlier replies. Without a hint it hashes the
 * path. A wrong prediction costs a redirect. See journal/affinity.md.
 */
final class PartitionHints {
  private static final int MAX_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 200;
  private static final int UNKNOWN = -1;

  private final Map<SpatePath, Hint> hints = new LinkedHashMap<>(4, 0.75f, true);
  private int byteCount;
  private boolean hasChecksums;
  private boolean hasFragments;

  private static final class Hint {
    int partition = UNKNOWN;

    /** Directories below are expected in the partition of their ancestor at this depth. */
    int groupDepth = UNKNOWN;

    /** Set if the directory was renamed. */
    @Nullable Integer pathChecksum;

    /** Empty unless the directory is split. */
    List<Integer> fragmentPartitions = List.of();

    /** The entry is in the base of its split parent, and not where the hash of its name points. */
    boolean inBase;
  }

  /**
   * Returns the partition of the name that follows {@code directory} in {@code path}. If none does,
   * {@code defaultHash} selects a fragment.
   */
  int getNamePartition(SpatePath directory, SpatePath path, long defaultHash, int partitionCount) {
    List<Integer> fragmentPartitions = findFragmentPartitions(directory);
    if (fragmentPartitions.isEmpty()) {
      return getPartition(directory, partitionCount);
    }

    return path.getDepth() == directory.getDepth()
        ? Fragments.selectByHash(fragmentPartitions, defaultHash)
        : selectFragment(fragmentPartitions, path.getPrefix(directory.getDepth() + 1));
  }

  private int selectFragment(List<Integer> fragmentPartitions, SpatePath entry) {
    Hint hint = hints.get(entry);
    return hint != null && hint.inBase
        ? fragmentPartitions.get(0)
        : hashName(fragmentPartitions, entry);
  }

  private static int hashName(List<Integer> fragmentPartitions, SpatePath entry) {
    return Fragments.selectByHash(
        fragmentPartitions, Fragments.hashName(entry.getNameBytes(entry.getDepth() - 1)));
  }

  private List<Integer> findFragmentPartitions(SpatePath directory) {
    Hint hint = hasFragments ? hints.get(directory) : null;
    return hint == null ? List.of() : hint.fragmentPartitions;
  }

  private void applyFragments(SpatePath path, RouteHint route, int redirectPartition) {
    List<Integer> fragmentPartitions = route.getFragmentPartitionsList();
    hasFragments |= !fragmentPartitions.isEmpty() || route.getParentFragmentPartitionsCount() > 0;
    Hint directory = openHint(path.getPrefix(route.getDepth()));
    directory.fragmentPartitions = fragmentPartitions;
    if (!fragmentPartitions.isEmpty()) {
      // A request below an absent subdirectory fails without a redirect, which would set this rule.
      directory.groupDepth = Math.max(directory.groupDepth, route.getDepth() + 1);
    }
    if (route.getGroupDepth() > 0) {
      openHint(path.getPrefix(route.getGroupDepth() - 1)).fragmentPartitions =
          route.getParentFragmentPartitionsList();
    }
    if (!fragmentPartitions.isEmpty() && route.getDepth() < path.getDepth()) {
      SpatePath entry = path.getPrefix(route.getDepth() + 1);
      if (redirectPartition != selectFragment(fragmentPartitions, entry)) {
        openHint(entry).inBase = redirectPartition == fragmentPartitions.get(0);
      }
    }
  }

  int getPartition(SpatePath directory, int partitionCount) {
    int partition = findPartition(directory);
    if (partition != UNKNOWN) {
      return partition;
    }
    Hint rule = findGroupRule(directory);
    if (rule == null || rule.groupDepth >= directory.getDepth()) {
      return hashDirectory(directory, partitionCount);
    }
    SpatePath groupRoot = directory.getPrefix(rule.groupDepth);
    partition = findPartition(groupRoot);
    return partition != UNKNOWN ? partition : hashDirectory(groupRoot, partitionCount);
  }

  /** Returns the longest prefix of {@code directory} that has a hint, or else {@code directory}. */
  SpatePath findKnownPrefix(SpatePath directory) {
    for (SpatePath prefix = directory; !prefix.isRoot(); prefix = prefix.getParent()) {
      if (hints.containsKey(prefix)) {
        return prefix;
      }
    }
    return directory;
  }

  void putPartition(SpatePath directory, int partition) {
    openHint(directory).partition = partition;
  }

  /** Records that {@code directory} starts a group, and expects the same of its siblings. */
  void putGroup(SpatePath directory, int partition) {
    putPartition(directory, partition);
    if (!directory.isRoot()) {
      openHint(directory.getParent()).groupDepth = directory.getDepth();
    }
  }

  /** Applies the redirect of a request for {@code path} to {@code partition}. */
  void applyRedirect(SpatePath path, RouteHint route, int redirectPartition) {
    int partition =
        route.getFragmentPartitionsCount() > 0 ? route.getFragmentPartitions(0) : redirectPartition;
    SpatePath directory = path.getPrefix(route.getDepth());
    // The rule that failed changes too, or every cousin of the directory would need a redirect.
    Hint failedRule = findGroupRule(directory);
    if (failedRule != null) {
      failedRule.groupDepth = route.getGroupDepth();
    } else if (route.getGroupDepth() < route.getDepth()) {
      openHint(path.getPrefix(1)).groupDepth = route.getGroupDepth();
    }
    putGroup(path.getPrefix(route.getGroupDepth()), partition);
    putPartition(directory, partition);
    applyFragments(path, route, redirectPartition);
    if (hasChecksums) {
      removeChecksums(directory, route.getRenamedDepth());
    }
    if (route.getRenamedDepth() != 0) {
      openHint(path.getPrefix(route.getRenamedDepth())).pathChecksum = route.getPathChecksum();
      hasChecksums = true;
    }
  }

  void removeHint(SpatePath directory) {
    if (hints.remove(directory) != null) {
      byteCount -= estimateBytes(directory);
    }
  }

  private void removeChecksums(SpatePath directory, int renamedDepth) {
    for (int depth = directory.getDepth(); depth > renamedDepth; depth--) {
      Hint hint = hints.get(directory.getPrefix(depth));
      if (hint != null) {
        hint.pathChecksum = null;
      }
    }
  }

  private int findPartition(SpatePath directory) {
    Hint hint = hints.get(directory);
    return hint == null ? UNKNOWN : hint.partition;
  }

  /** Returns the hint of the deepest proper ancestor that has a group depth. */
  private @Nullable Hint findGroupRule(SpatePath directory) {
    for (int depth = directory.getDepth() - 1; depth >= 0 && !hints.isEmpty(); depth--) {
      Hint hint = hints.get(directory.getPrefix(depth));
      if (hint != null && hint.groupDepth != UNKNOWN) {
        return hint;
      }
    }
    return null;
  }

  private int hashDirectory(SpatePath directory, int partitionCount) {
    List<Integer> parentFragments =
        hasFragments ? findFragmentPartitions(directory.getParent()) : List.of();
    if (!parentFragments.isEmpty()) {
      return selectFragment(parentFragments, directory);
    }
    for (int depth = directory.getDepth(); depth > 0 && hasChecksums; depth--) {
      Hint hint = hints.get(directory.getPrefix(depth));
      if (hint != null && hint.pathChecksum != null) {
        return Partitioning.hashChecksum(
            directory.continueChecksum(depth, hint.pathChecksum), partitionCount);
      }
    }
    return Partitioning.hashDirectory(directory, partitionCount);
  }

  private Hint openHint(SpatePath directory) {
    Hint hint = hints.get(directory);
    if (hint == null) {
      hint = new Hint();
      hints.put(directory, hint);
      byteCount += estimateBytes(directory);
      while (byteCount > MAX_BYTES) {
        removeHint(hints.keySet().iterator().next());
      }
    }
    return hint;
  }

  private static int estimateBytes(SpatePath directory) {
    return ENTRY_OVERHEAD_BYTES + directory.encode().size();
  }
}
