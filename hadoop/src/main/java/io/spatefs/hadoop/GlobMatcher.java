package io.spatefs.hadoop;

import io.spatefs.protocol.SpatePath;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.GlobExpander;
import org.apache.hadoop.fs.GlobFilter;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.jspecify.annotations.Nullable;

/**
 * Expands a glob. Hadoop's own globber takes a name such as {@code t08:15} for a URI and throws.
 */
final class GlobMatcher {
  private final SpateFileSystem fileSystem;
  private final PathFilter filter;
  private final List<FileStatus> matches = new ArrayList<>();
  private boolean hasWildcard;

  private GlobMatcher(SpateFileSystem fileSystem, PathFilter filter) {
    this.fileSystem = fileSystem;
    this.filter = filter;
  }

  /** Returns null if {@code pattern} is a missing path without wildcards. */
  static FileStatus @Nullable [] findMatches(
      SpateFileSystem fileSystem, Path pattern, PathFilter filter) throws IOException {
    GlobMatcher matcher = new GlobMatcher(fileSystem, filter);
    List<String> alternatives = GlobExpander.expand(pattern.toUri().getPath());
    for (String alternative : alternatives) {
      Path absolute =
          fileSystem.makeQualified(
              new Path(null, null, alternative.isEmpty() ? Path.CUR_DIR : alternative));
      List<String> components =
          Arrays.stream(absolute.toUri().getPath().split("/"))
              .filter(name -> !name.isEmpty())
              .toList();
      for (String component : components) {
        matcher.hasWildcard |= new GlobFilter(component).hasPattern();
      }
      matcher.addMatches(SpatePath.ROOT, components);
    }
    return matcher.matches.isEmpty() && !matcher.hasWildcard && alternatives.size() == 1
        ? null
        : matcher.matches.stream().sorted().toArray(FileStatus[]::new);
  }

  private void addMatches(SpatePath path, List<String> components) throws IOException {
    try {
      if (components.isEmpty()) {
        addMatch(fileSystem.getListedStatus(fileSystem.toHadoopPath(path)));
      } else {
        addChildMatches(path, components.get(0), components.subList(1, components.size()));
      }
    } catch (FileNotFoundException ignored) {
      // A missing path has no matches.
    }
  }

  private void addChildMatches(SpatePath directory, String component, List<String> rest)
      throws IOException {
    GlobFilter glob = new GlobFilter(component);
    if (!glob.hasPattern()) {
      addMatches(directory.resolve(component.replaceAll("\\\\(.)", "$1")), rest);
      return;
    }
    Path parent = fileSystem.toHadoopPath(directory);
    for (var children = fileSystem.listEntries(parent); children.hasNext(); ) {
      FileStatus child = children.next();
      if (child.getPath().equals(parent) || !glob.accept(child.getPath())) {
        continue;
      }
      if (rest.isEmpty()) {
        // A match is an operand, so it may be changed even if it is a link.
        child.setPath(new Path(child.getPath().toUri()));
        addMatch(child);
      } else if (child.isDirectory() || child instanceof FileStatuses.UnfollowedLink) {
        addMatches(directory.resolve(child.getPath().getName()), rest);
      }
    }
  }

  private void addMatch(FileStatus status) {
    if (filter.accept(status.getPath())) {
      matches.add(status);
    }
  }
}
