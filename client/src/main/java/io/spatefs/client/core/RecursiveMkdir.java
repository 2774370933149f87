package io.spatefs.client.core;

import io.spatefs.client.Requests;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.util.function.Consumer;

/**
 * {@code mkdir -p}: finds the first missing ancestor, then descends. It first assumes that as many
 * ancestors are missing as in both previous calls, because a probe below a missing ancestor is
 * costly: it makes a namenode a sharer of the absent name, which the next step must invalidate.
 */
final class RecursiveMkdir {
  /** As in POSIX, the owner can always create the next directory in an ancestor. */
  private static final int ANCESTOR_MODE_BITS = 0300;

  /** Bounds the retries if another client keeps deleting the ancestors. */
  private static final int MAX_CONFLICT_COUNT = 16;

  private final ClientCore core;
  private final Session session;
  private final SpatePath path;
  private final int mode;
  private final Consumer<ClientReply> callback;
  private int notFoundCount;
  private int createdAncestorCount;

  RecursiveMkdir(
      ClientCore core, Session session, SpatePath path, int mode, Consumer<ClientReply> callback) {
    this.core = core;
    this.session = session;
    this.path = path;
    this.mode = mode;
    this.callback =
        reply -> {
          core.expectedAncestorCount = Math.min(core.createdAncestorCount, createdAncestorCount);
          core.createdAncestorCount = createdAncestorCount;
          callback.accept(reply);
        };
  }

  void start() {
    createDirectory(path.isRoot() ? 0 : Math.max(1, path.getDepth() - core.expectedAncestorCount));
  }

  private void createDirectory(int depth) {
    if (depth == 0) {
      statDirectory(depth);
      return;
    }
    boolean leaf = depth == path.getDepth();
    session.execute(
        Requests.mkdir(path.getPrefix(depth), leaf ? mode : mode | ANCESTOR_MODE_BITS),
        reply -> {
          boolean exists = reply.getStatus() == Status.ALREADY_EXISTS;
          if (!leaf && (exists || reply.getStatus() == Status.OK)) {
            createdAncestorCount += exists ? 0 : 1;
            createDirectory(depth + 1);
          } else if (exists && !reply.getAttributes().isEmpty()) {
            completeIfDirectory(depth, reply.toBuilder().setStatus(Status.OK).build());
          } else if (exists) {
            statDirectory(depth);
          } else {
            int missingDepth = reply.getMissingDepth();
            completeOrContinueAt(
                missingDepth > 0 && missingDepth < depth ? missingDepth : depth - 1, reply);
          }
        });
  }

  private void statDirectory(int depth) {
    session.execute(Requests.stat(path), reply -> completeIfDirectory(depth, reply));
  }

  private void completeIfDirectory(int depth, ClientReply reply) {
    if (reply.getStatus() == Status.OK
        && Messages.parse(Attributes.parser(), reply.getAttributes()).getType()
            != EntryType.DIRECTORY) {
      callback.accept(
          ClientReply.newBuilder()
              .setStatus(Status.ALREADY_EXISTS)
              .setMessage("the entry is not a directory")
              .build());
    } else {
      completeOrContinueAt(depth, reply.toBuilder().setExisted(true).build());
    }
  }

  private void completeOrContinueAt(int depth, ClientReply reply) {
    if (reply.getStatus() == Status.NOT_FOUND
        && ++notFoundCount < path.getDepth() + MAX_CONFLICT_COUNT) {
      createDirectory(depth);
    } else {
      callback.accept(reply);
    }
  }
}
