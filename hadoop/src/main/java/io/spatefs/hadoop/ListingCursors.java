package io.spatefs.hadoop;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;

/**
 * Tracks the symbolic links at which each thread's listings are positioned. Hadoop's shell rebuilds
 * every path from a string, which loses its {@link LinkedPath}, but it finishes an entry's subtree
 * before it advances the iterator.
 */
final class ListingCursors {
  /** By the path of the listed directory. */
  private static final ThreadLocal<Map<Path, Path>> CURRENT_LINKS =
      ThreadLocal.withInitial(HashMap::new);

  private ListingCursors() {}

  static RemoteIterator<FileStatus> trackListing(
      Path directory, RemoteIterator<FileStatus> entries) {
    return new RemoteIterator<>() {
      @Override
      public boolean hasNext() throws IOException {
        CURRENT_LINKS.get().remove(directory);
        return entries.hasNext();
      }

      @Override
      public FileStatus next() throws IOException {
        CURRENT_LINKS.get().remove(directory);
        FileStatus entry = entries.next();
        if (entry.getPath() instanceof LinkedPath) {
          CURRENT_LINKS.get().put(directory, entry.getPath());
        }
        return entry;
      }
    };
  }

  /** Returns {@code path} as a {@link LinkedPath} if a listing is positioned at a link on it. */
  static Path restoreLink(Path path) {
    for (Path prefix = path; !prefix.isRoot(); prefix = prefix.getParent()) {
      Path link = CURRENT_LINKS.get().get(prefix.getParent());
      if (link != null && link.equals(prefix)) {
        return LinkedPath.derivePath(link, path, false);
      }
    }
    return path;
  }
}
