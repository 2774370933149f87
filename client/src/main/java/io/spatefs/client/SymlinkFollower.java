package io.spatefs.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ClientRequest.OperationCase;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Symlink;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Runs one request, and repeats it at the target of each symbolic link that a namenode reports. A
 * path without links therefore costs nothing extra. The link is part of a mutation's stored
 * outcome, so a resumed mutation takes the same steps again even if the link has changed since.
 */
final class SymlinkFollower {
  /** The limit of Linux. */
  private static final int MAX_LINK_COUNT = 40;

  /** Makes a resumed mutation's next id a function of its last. Redirects use the bits above. */
  private static final long SEQUENCE_STEP = 1L << 40;

  private static final int SHARED_STICKY_BITS = 01002;

  private final ClientSession session;
  private final Supplier<MountPoints> mountPoints;
  private final ClientRequest purpose;
  private int linkCount;

  private boolean resuming;

  /** Follows from the last stored outcome, so it is the same from whichever attempt one resumes. */
  private long nextSequence;

  /** Follows only the links that {@code purpose} may follow, also in the reads that it needs. */
  SymlinkFollower(ClientSession session, Supplier<MountPoints> mountPoints, ClientRequest purpose) {
    this.session = session;
    this.mountPoints = mountPoints;
    this.purpose = purpose;
    nextSequence = purpose.getSequence();
  }

  /** If a link was followed, the reply has {@code resolved_path}. */
  CompletableFuture<ClientReply> execute(ClientRequest request, boolean resumed) {
    return Futures.recover(
        sendRequest(request, resumed),
        failure ->
            failure.getSymlink() == null
                ? failedFuture(failure)
                : requireTrustedLink(request, failure.getReply().getSymlink())
                    .thenCompose(link -> followLink(request, resumed, link)));
  }

  /** Runs a mutation that a link fails with {@code PERMISSION_DENIED}, naming the link's target. */
  CompletableFuture<ClientReply> executeWithoutLinks(ClientRequest request, boolean resumed) {
    return Futures.recover(
        sendRequest(request, resumed),
        failure ->
            failure.getSymlink() == null
                ? failedFuture(failure)
                : refuseLink(request, failure.getSymlink()));
  }

  /** As {@code mkdir -p}, which accepts a link to a directory but never creates a link's target. */
  CompletableFuture<ClientReply> mkdirs(SpatePath path, int mode) {
    return Futures.recover(
        session.mkdirs(path, mode),
        failure -> {
          Symlink link = failure.getSymlink();
          if (link != null) {
            return resolveDirectory(SpatePath.parse(link.getPath()))
                .thenCompose(
                    directory ->
                        Futures.catchInvalidPath(
                            () -> mkdirs(replacePrefix(path, link, directory), mode)));
          }
          return failure.getStatus() == Status.ALREADY_EXISTS
              ? Futures.recover(
                  execute(Requests.getChildChangeTime(path).build(), false)
                      .thenApply(reply -> reply.toBuilder().setExisted(true).build()),
                  unused -> failedFuture(failure))
              : failedFuture(failure);
        });
  }

  private CompletableFuture<ClientReply> sendRequest(ClientRequest request, boolean resumed) {
    if (!resumed) {
      return session.execute(request);
    }
    resuming = true;
    return request.getOperationCase() == purpose.getOperationCase()
        ? resumeStep(request.toBuilder())
        : probeDirectory(SpatePath.decode(request.getPath()));
  }

  private CompletableFuture<ClientReply> resumeStep(ClientRequest.Builder request) {
    CompletableFuture<ClientReply> outcome =
        session.resume(request.setSequence(nextSequence).build());
    return Futures.recover(
        outcome,
        failure -> {
          nextSequence = failure.getSequence() + SEQUENCE_STEP;
          return failedFuture(failure);
        });
  }

  /**
   * Resolves {@code directory} with a mutation below it that always fails. Unlike that of a read,
   * its outcome is stored, so every retry continues at the same directory.
   */
  private CompletableFuture<ClientReply> probeDirectory(SpatePath directory) {
    CompletableFuture<ClientReply> outcome =
        Futures.catchInvalidPath(
                () ->
                    resumeStep(
                        Requests.setAttributes(directory.resolve(".spate-probe"))
                            .setExpectedId(Long.MAX_VALUE)
                            .setSessionId(purpose.getSessionId())
                            .setTimestampMicros(purpose.getTimestampMicros())))
            .exceptionallyCompose(
                failure ->
                    // The caller has to resume its own request.
                    failedFuture(
                        (failure instanceof CompletionException ? failure.getCause() : failure)
                                instanceof OutcomeUnknownException unknown
                            ? new OutcomeUnknownException(
                                requireNonNull(unknown.getMessage()), purpose, unknown.isExpired())
                            : failure));
    return Futures.recover(
        outcome,
        failure -> {
          int missingDepth = failure.getReply().getMissingDepth();
          boolean reached =
              failure.getStatus() == Status.ID_MISMATCH
                  || (failure.getStatus() == Status.NOT_FOUND
                      && (missingDepth == 0 || missingDepth > directory.getDepth()));
          return reached
              ? completedFuture(ClientReply.getDefaultInstance())
              : failedFuture(failure);
        });
  }

  private CompletableFuture<ClientReply> refuseLink(ClientRequest request, Symlink link) {
    SpatePath linkPath = SpatePath.parse(link.getPath());
    ClientRequest stat = Requests.stat(linkPath).setFollowSymlink(true).build();
    return new SymlinkFollower(session, mountPoints, stat)
        .execute(stat, false)
        .thenApply(reply -> Requests.getResolvedPath(linkPath, reply).toString())
        .exceptionally(unresolved -> getEffectiveTarget(link))
        .thenCompose(
            target ->
                failedFuture(
                    new OperationFailedException(
                        ("%s: nothing is changed through the symbolic link on the path: %s is a"
                                + " symbolic link of %s, so name its target %s")
                            .formatted(
                                request.getPath().toStringUtf8(),
                                linkPath,
                                link.getOwner(),
                                target),
                        ClientReply.newBuilder()
                            .setStatus(Status.PERMISSION_DENIED)
                            .setSymlink(link)
                            .build())));
  }

  /** A namenode applies the rule of sticky directories only if {@code request} is a mutation. */
  private CompletableFuture<Symlink> requireTrustedLink(ClientRequest request, Symlink link) {
    if (!ClientRequests.isMutation(purpose)
        || ClientRequests.isMutation(request)
        || !link.getPathBytes().equals(request.getPath())
        || session.getPrincipal().hasName(link.getOwner())) {
      return completedFuture(link);
    }
    return session
        .execute(Requests.stat(SpatePath.parse(link.getPath()).getParent()).build())
        .thenApply(reply -> Messages.parse(Attributes.parser(), reply.getAttributes()))
        .thenCompose(
            directory ->
                (directory.getMode() & SHARED_STICKY_BITS) != SHARED_STICKY_BITS
                        || directory.getOwner().equals(link.getOwner())
                    ? completedFuture(link)
                    : failedFuture(
                        new OperationFailedException(
                            Status.PERMISSION_DENIED,
                            link.getPath()
                                + " is another user's symbolic link in a sticky directory")));
  }

  private CompletableFuture<ClientReply> followLink(
      ClientRequest request, boolean resumed, Symlink link) {
    if (++linkCount > MAX_LINK_COUNT) {
      return failedFuture(
          new OperationFailedException(
              Status.INVALID_PATH, link.getPath() + ": too many levels of symbolic links"));
    }
    if (!mayFollow(purpose, link)) {
      return failedFuture(
          new OperationFailedException(
              Status.PERMISSION_DENIED,
              ("%s is a symbolic link of %s; a superuser changes no mode or owner through"
                      + " another user's link, so name its target")
                  .formatted(link.getPath(), link.getOwner())));
    }
    boolean firstLink = linkCount == 1;
    String target = getEffectiveTarget(link);
    CompletableFuture<ClientReply> result =
        resolveNames(
                target.startsWith("/")
                    ? SpatePath.ROOT
                    : SpatePath.parse(link.getPath()).getParent(),
                true,
                List.of(target.split("/", -1)))
            .thenCompose(
                targetPath ->
                    Futures.catchInvalidPath(
                        () -> executeAtTarget(request, resumed, link, targetPath)));
    return firstLink ? Futures.recover(result, failure -> describeLink(failure, link)) : result;
  }

  private String getEffectiveTarget(Symlink link) {
    String translated = link.getNamespaceTarget();
    if (translated.isEmpty() && link.getTarget().startsWith("/")) {
      translated = mountPoints.get().findNamespaceTarget(link.getTarget());
    }
    return translated.isEmpty() ? link.getTarget() : translated;
  }

  /** Otherwise a user could direct a superuser's {@code chown -R} at any file. */
  private boolean mayFollow(ClientRequest request, Symlink link) {
    Principal caller = session.getPrincipal();
    return !caller.superuser()
        || caller.user().equals(link.getOwner())
        || request.getOperationCase() != OperationCase.SET_ATTRIBUTES
        || !(request.getSetAttributes().hasMode()
            || request.getSetAttributes().hasOwner()
            || request.getSetAttributes().hasGroup());
  }

  private CompletableFuture<ClientReply> executeAtTarget(
      ClientRequest request, boolean resumed, Symlink link, SpatePath target) {
    ClientRequest.Builder next = request.toBuilder();
    SpatePath linkPath = SpatePath.parse(link.getPath());
    SpatePath path = SpatePath.decode(request.getPath());
    // These act on the last names themselves, and the link may be one of those too.
    UnaryOperator<ByteString> redirect =
        encoded -> {
          SpatePath destination = SpatePath.decode(encoded);
          return destination.getParent().startsWith(linkPath)
              ? replacePrefix(destination, link, target).encode()
              : encoded;
        };
    boolean rename = request.getOperationCase() == OperationCase.RENAME;
    if (rename) {
      next.getRenameBuilder().setDestination(redirect.apply(request.getRename().getDestination()));
    } else if (request.hasLink()) {
      next.getLinkBuilder().setDestination(redirect.apply(request.getLink().getDestination()));
    }
    if (!(rename || request.hasLink()) || path.getParent().startsWith(linkPath)) {
      next.setPath(replacePrefix(path, link, target).encode());
    }
    if (request.getMkdir().getRecursive()) {
      // A link's target is never created.
      int depthBelowLink = Math.max(0, request.getMkdir().getRequiredDepth() - linkPath.getDepth());
      next.getMkdirBuilder().clearHomeRoot().setRequiredDepth(target.getDepth() + depthBelowLink);
    }
    if (resumed) {
      next.setAttempt(0);
    }
    ByteString resolvedPath = next.getPath();
    UnaryOperator<ClientReply> addPath =
        reply ->
            reply.getResolvedPath().isEmpty()
                ? reply.toBuilder().setResolvedPath(resolvedPath).build()
                : reply;
    return Futures.recover(
        execute(next.build(), resumed).thenApply(addPath),
        failure ->
            failedFuture(
                request.getOperationCase() == purpose.getOperationCase()
                    ? failure.withDetails(
                        requireNonNull(failure.getMessage()), addPath.apply(failure.getReply()))
                    : failure));
  }

  /**
   * Appends the {@code names} of a link's target to {@code base}. A name before {@code ..}, or
   * before a trailing slash, may be a link itself and must be a directory, so it is resolved first.
   *
   * @param resolved {@code base} is known to be a directory with no link on its path
   */
  private CompletableFuture<SpatePath> resolveNames(
      SpatePath base, boolean resolved, List<String> names) {
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      boolean sameDirectory = name.isEmpty() || name.equals(".");
      if (!resolved && (name.equals("..") || (sameDirectory && index == names.size() - 1))) {
        List<String> rest = names.subList(index, names.size());
        return resolveDirectory(base).thenCompose(directory -> resolveNames(directory, true, rest));
      }
      if (name.equals("..") && base.isRoot()) {
        return failedFuture(
            new OperationFailedException(Status.NOT_FOUND, "the target is outside the namespace"));
      }
      if (name.equals("..")) {
        base = base.getParent();
      } else if (!sameDirectory) {
        try {
          base = base.resolve(name);
        } catch (IllegalArgumentException e) {
          return failedFuture(Futures.createInvalidPathException(e));
        }
        resolved = false;
      }
    }
    return completedFuture(base);
  }

  private CompletableFuture<SpatePath> resolveDirectory(SpatePath path) {
    return execute(Requests.getChildChangeTime(path).build(), resuming)
        .thenApply(reply -> Requests.getResolvedPath(path, reply));
  }

  private static SpatePath replacePrefix(SpatePath path, Symlink link, SpatePath target) {
    return target.resolve(path.toString().substring(link.getPath().length()));
  }

  private static CompletableFuture<ClientReply> describeLink(
      OperationFailedException failure, Symlink link) {
    return failedFuture(
        failure.withDetails(
            "%s (followed the symbolic link %s -> %s)"
                .formatted(failure.getMessage(), link.getPath(), link.getTarget()),
            failure.getReply()));
  }
}
