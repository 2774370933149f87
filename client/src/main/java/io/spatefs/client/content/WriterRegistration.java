package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.OutcomeUnknownException;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ActingUser;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CommitContentRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A writer's registration in a file's entry, which it follows through renames. Thread-safe, because
 * it is renewed in the background.
 *
 * <p>Only the registration and the edits use the executor of a repeatable view. Whether the other
 * requests are sent depends on timing, so they would shift its request ids.
 */
final class WriterRegistration {
  private static final int MAX_RELEASED_KEY_COUNT = 64;

  private final SpateClient client;
  private final RequestExecutor executor;
  private final ClientRequest.Builder commitTemplate;
  private final ClientReply initialReply;
  private final Deque<ByteString> releasedKeys = new ArrayDeque<>();

  /** Reserved and unused, so that creating the next blob needs no request. */
  private @Nullable ByteString spareKey;

  /** The last request, if its outcome is unknown. It may have consumed a forwarding record. */
  private @Nullable ClientRequest unresolvedRequest;

  /** The lock sessions under which the unpublished writes were made. */
  private final Set<Long> lockSessionIds = ConcurrentHashMap.newKeySet();

  /** Set without the monitor, which a renewal holds during an outage. */
  private volatile @Nullable ActingUser actingUser;

  private long commitCount;
  private volatile long renewalNanos = System.nanoTime();

  /** Runs {@code request}, a {@code CREATE} or an {@code OPEN_FOR_WRITE}, with a new writer. */
  WriterRegistration(SpateClient client, RequestExecutor executor, ClientRequest.Builder request)
      throws SpateException {
    this.client = client;
    this.executor = executor;
    ByteString firstKey = ContentCalls.generateKey();
    ClientRequests.getWriterBuilder(request)
        .clear()
        .setToken(ContentCalls.generateKey())
        .addReservedKeys(firstKey);
    initialReply = executor.execute(request);
    commitTemplate =
        ClientRequest.newBuilder()
            .setPath(Requests.getResolvedPath(request, initialReply).encode())
            .setExpectedId(FileSnapshot.decode(initialReply).attributes().getId());
    if (request.hasActingUser()) {
      actingUser = request.getActingUser();
    }
    updateRegistration(initialReply.getContent(), firstKey);
  }

  ClientReply getInitialReply() {
    return initialReply;
  }

  /** Returns a key for a new blob, or null if the file was deleted or the writer has closed it. */
  synchronized @Nullable ByteString reserveKey() throws SpateException {
    try {
      if (spareKey == null) {
        renewLease();
      }
    } catch (OperationFailedException e) {
      if (e.getStatus() != Status.NOT_FOUND) {
        throw e;
      }
    }
    ByteString key = spareKey;
    spareKey = null;
    return key;
  }

  /** Records that the blob of a reserved key does not exist, so it needs no garbage record. */
  synchronized void releaseKey(ByteString key) {
    releasedKeys.add(key);
  }

  /**
   * Returns the file after the edit of {@code content}, or its current state if that was staged or
   * rejected. After a failure, a call with the same edit applies it at most once.
   */
  synchronized FileSnapshot commitEdit(CommitContentRequest.Builder content, FileBlobs blobs)
      throws SpateException {
    content.setCommitNumber(commitCount + 1);
    FileSnapshot result =
        sendEdit(
            request -> executor.execute(request.addAllLockSessionIds(lockSessionIds)),
            content,
            blobs);
    commitCount++;
    return result;
  }

  /** Keeps the next edit from passing for a repeat of a failed one, which may have been applied. */
  synchronized void skipCommitNumber() {
    commitCount++;
  }

  synchronized FileSnapshot commitCompaction(ContentEdit edit, FileBlobs blobs)
      throws SpateException {
    return sendEdit(client::execute, CommitContentRequest.newBuilder().setEdit(edit), blobs);
  }

  void setActingUser(ActingUser user) {
    actingUser = user;
  }

  void addLockSessions(List<Long> ids) {
    lockSessionIds.addAll(ids);
  }

  void clearLockSessions() {
    lockSessionIds.clear();
  }

  boolean isIdleFor(Duration duration) {
    return System.nanoTime() - renewalNanos >= duration.toNanos();
  }

  synchronized void renewLease() throws SpateException {
    sendCommit(client::execute, CommitContentRequest.newBuilder());
  }

  synchronized void unregister() throws SpateException {
    sendCommit(client::execute, CommitContentRequest.newBuilder().setClose(true));
  }

  private FileSnapshot sendEdit(
      RequestExecutor sender, CommitContentRequest.Builder content, FileBlobs blobs)
      throws SpateException {
    List<Extent> extents = content.getEdit().getExtentsList();
    try {
      FileSnapshot result = sendCommit(sender, content);
      // Under a repeated request id, the first execution may have published its own blobs instead.
      if (ExtentMap.collectKeys(extents).contains(result.reply().getPublishedKey())) {
        blobs.markMaybePublished(extents);
      }
      return result;
    } catch (OutcomeUnknownException | RuntimeException e) {
      blobs.markMaybePublished(extents);
      throw e;
    }
  }

  private FileSnapshot sendCommit(RequestExecutor sender, CommitContentRequest.Builder content)
      throws SpateException {
    if (content.getClose() && spareKey != null) {
      releasedKeys.add(spareKey);
      spareKey = null;
    }
    releasedKeys.stream().limit(MAX_RELEASED_KEY_COUNT).forEach(content::addReleasedKeys);
    ByteString addedKey =
        spareKey == null && !content.getClose() ? ContentCalls.generateKey() : null;
    if (addedKey != null) {
      content.getWriterBuilder().addReservedKeys(addedKey);
    }
    resolveLastRequest();
    if (actingUser != null) {
      commitTemplate.setActingUser(actingUser);
    }
    ClientReply reply;
    try {
      do {
        reply = sender.execute(commitTemplate.clone().mergeCommitContent(content.build()));
      } while (followMove(reply.getContent()));
    } catch (OutcomeUnknownException e) {
      unresolvedRequest = e.getRequest().orElse(null);
      throw e;
    }
    if (reply.getContent().getResult() == ContentReply.Result.APPLIED) {
      releasedKeys.removeAll(content.getReleasedKeysList());
      updateRegistration(reply.getContent(), addedKey);
    }
    return FileSnapshot.decode(reply);
  }

  private void resolveLastRequest() throws SpateException {
    if (unresolvedRequest != null) {
      try {
        ContentReply reply = client.resume(unresolvedRequest).getContent();
        if (!followMove(reply)) {
          updateRegistration(reply, null);
        }
      } catch (OperationFailedException e) {
        // The next request gets the same error, if it still holds.
      } catch (OutcomeUnknownException e) {
        // An outage leaves the outcome unknown, and so does a request older than the retry history.
        client.stat(SpatePath.ROOT.toString());
      }
      unresolvedRequest = null;
    }
  }

  private boolean followMove(ContentReply reply) {
    if (reply.getResult() != ContentReply.Result.MOVED) {
      return false;
    }
    commitTemplate.setLocator(reply.getLocator());
    // A forwarding record of storage format 1 has no path.
    if (!reply.getMovedPath().isEmpty()) {
      commitTemplate.setPath(reply.getMovedPath());
    }
    return true;
  }

  /** Under a repeated request id, the reply has the token and the key of the first execution. */
  private void updateRegistration(ContentReply reply, @Nullable ByteString addedKey) {
    if (reply.hasPath()) {
      commitTemplate.getCommitContentBuilder().setLastPath(reply.getPath());
    }
    for (ContentWriter writer : reply.getContent().getWritersList()) {
      commitTemplate
          .setLocator(reply.getLocator())
          .getCommitContentBuilder()
          .getWriterBuilder()
          .setToken(writer.getToken())
          .setExpiryMicros(writer.getExpiryMicros());
      if (addedKey != null && writer.getReservedKeysList().contains(addedKey)) {
        spareKey = addedKey;
      }
      renewalNanos = System.nanoTime();
    }
  }
}
