package io.spatefs.hadoop;

import static io.spatefs.hadoop.HadoopErrors.callTranslated;

import io.spatefs.client.SpateClient;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryType;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;

/**
 * Refuses a recursive tool's changes through a symbolic link inside its operand. Hadoop's tools
 * take a link for its target. See journal/symbolic-links.md.
 */
final class LinkGuard {
  private static final String DISTCP_DESTINATION = "distcp.target.final.path";
  private static final String DISTCP_LISTING_CLASS = "org.apache.hadoop.tools.SimpleCopyListing";

  private final SpateClient client;
  private final Configuration configuration;

  /** The links that a listing has returned as directories. */
  private final Set<SpatePath> listedLinks = ConcurrentHashMap.newKeySet();

  /** Those of {@link #listedLinks} that were then listed themselves, as a recursion does. */
  private final Set<SpatePath> traversedLinks = ConcurrentHashMap.newKeySet();

  private final Set<SpatePath> distCpDestinations = ConcurrentHashMap.newKeySet();

  /** The path of a link that a listing has returned with its target's attributes. */
  static final class ListedLink extends Path {
    private static final long serialVersionUID = 1;

    private ListedLink(Path path) {
      super(path.toUri());
    }
  }

  LinkGuard(SpateClient client, Configuration configuration) {
    this.client = client;
    this.configuration = configuration;
  }

  /** Returns what a listing reports in place of {@code path}, the Hadoop form of {@code link}. */
  Path recordListedLink(SpatePath link, Path path, EntryType targetType) {
    if (targetType == EntryType.DIRECTORY) {
      listedLinks.add(link);
    }
    return new ListedLink(path);
  }

  /**
   * The tasks of a local DistCp job share their driver's file system, whose configuration lacks the
   * destination. Only the driver's check of the destination reveals it.
   */
  void recordStatusRequest(SpatePath path) {
    if (StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .dropWhile(LinkGuard::isInThisPackage)
                    .limit(1)
                    .anyMatch(LinkGuard::isDestinationCheck))) {
      distCpDestinations.add(path);
    }
  }

  private static boolean isInThisPackage(StackWalker.StackFrame frame) {
    return frame.getClassName().startsWith(LinkGuard.class.getPackageName());
  }

  private static boolean isDestinationCheck(StackWalker.StackFrame caller) {
    return caller.getClassName().equals(DISTCP_LISTING_CLASS)
        && caller.getMethodName().equals("validatePaths");
  }

  void recordListing(SpatePath directory) {
    if (listedLinks.contains(directory)) {
      traversedLinks.add(directory);
    }
  }

  /** Returns {@code target}, the parsed {@code path}, unless a change of it leaves the operand. */
  SpatePath requireChangeable(Path path, SpatePath target, boolean followsLastName)
      throws IOException {
    if (followsLastName && path instanceof ListedLink) {
      throw createRefusal(path, target);
    }
    for (SpatePath prefix = followsLastName || target.isRoot() ? target : target.getParent();
        !prefix.isRoot();
        prefix = prefix.getParent()) {
      if ((traversedLinks.contains(prefix) || isBelowDistCpDestination(prefix))
          && isLink(path, prefix)) {
        throw createRefusal(path, prefix);
      }
    }
    return target;
  }

  /** DistCp's tasks write without listing the destination. */
  private boolean isBelowDistCpDestination(SpatePath path) {
    String configured = configuration.getRaw(DISTCP_DESTINATION);
    SpatePath parent = path.getParent();
    return (configured != null
            && parent.startsWith(SpatePath.parse(new Path(configured).toUri().getPath())))
        || distCpDestinations.stream().anyMatch(parent::startsWith);
  }

  private boolean isLink(Path path, SpatePath prefix) throws IOException {
    try {
      return callTranslated(path, () -> client.statLink(prefix.toString())).getType()
          == EntryType.SYMLINK;
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  private static AccessControlException createRefusal(Path path, SpatePath link) {
    return new AccessControlException(
        "cannot change %s: a recursion reached it through the symbolic link %s; name the link's target"
            .formatted(path, link));
  }
}
