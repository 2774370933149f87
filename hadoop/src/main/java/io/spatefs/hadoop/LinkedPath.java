package io.spatefs.hadoop;

import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;

/**
 * A path at or below a symbolic link that a listing has followed. Hadoop's recursive tools take the
 * link for its target, so they would change entries outside their operand through such a path.
 */
final class LinkedPath extends Path {
  private static final long serialVersionUID = 1;

  private final Path link;

  private LinkedPath(Path path, Path link) {
    super(path.toUri());
    this.link = link;
  }

  /**
   * Returns {@code path}, which was reached from {@code origin}, with the first link on its way.
   */
  static Path derivePath(Path origin, Path path, boolean listedLink) {
    if (origin instanceof LinkedPath linked) {
      return new LinkedPath(path, linked.link);
    }
    return listedLink ? new LinkedPath(path, path) : path;
  }

  /** Refuses a change that would take effect behind the link of {@code path}. */
  static void requireChangeable(Path path, boolean followsLastName) throws AccessControlException {
    if (path instanceof LinkedPath linked && (followsLastName || !path.equals(linked.link))) {
      throw new AccessControlException(
          "cannot change %s: a listing reached it through the symbolic link %s; name the link's target"
              .formatted(path, linked.link));
    }
  }
}
