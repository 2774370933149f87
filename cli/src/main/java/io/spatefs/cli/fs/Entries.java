package io.spatefs.cli.fs;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.util.Optional;

/** Lookups that several commands share. */
final class Entries {
  private Entries() {}

  static boolean isDirectory(Attributes attributes) {
    return attributes.getType() == EntryType.DIRECTORY;
  }

  static String joinPath(String directory, String name) {
    return directory.endsWith("/") ? directory + name : directory + "/" + name;
  }

  /** Describes a link itself unless, as in POSIX, a trailing slash asks for its target. */
  static Attributes statOperand(SpateClient client, String path) throws SpateException {
    return path.endsWith("/") ? client.stat(path) : client.statLink(path);
  }

  /** Follows a link, but describes one that cannot be followed, because its name is in use. */
  static Optional<Attributes> findEntry(SpateClient client, String path) throws SpateException {
    try {
      return Optional.of(client.statTargetOrLink(path));
    } catch (OperationFailedException e) {
      ignoreStatus(e, Status.NOT_FOUND);
      return Optional.empty();
    }
  }

  /** As in POSIX, a trailing slash is valid only for a directory. */
  static void rejectTrailingSlash(String path) {
    if (path.endsWith("/")) {
      throw new IllegalArgumentException(path + " is not a directory");
    }
  }

  /** Fails if {@code path} has a trailing slash and leads to an entry other than a directory. */
  static void checkTrailingSlash(SpateClient client, String path) throws SpateException {
    if (path.endsWith("/")
        && findEntry(client.withoutDirectoryTimes(), path)
            .filter(entry -> !isDirectory(entry))
            .isPresent()) {
      throw new OperationFailedException(Status.NOT_DIRECTORY, path + " is not a directory");
    }
  }

  /** Rethrows {@code failure} unless its status is {@code ignored}. */
  static void ignoreStatus(SpateException failure, Status ignored) throws SpateException {
    if (failure.getStatus() != ignored
        || (failure instanceof OperationFailedException error && error.isTokenRefused())) {
      throw failure;
    }
  }

  /** Returns {@code destination}, or the last name of {@code source} in it if it is a directory. */
  static String resolveDestination(SpateClient client, String source, String destination)
      throws SpateException {
    try {
      // With a name appended, a link is no longer last, so it has to be checked here.
      if (!isDirectory(client.statForWrite(destination))) {
        return destination;
      }
    } catch (OperationFailedException e) {
      if (e.getStatus() == Status.PERMISSION_DENIED) {
        throw e;
      }
      return destination;
    }
    String trimmed = source.replaceFirst("/+$", "");
    return joinPath(destination, trimmed.substring(trimmed.lastIndexOf('/') + 1));
  }
}
