package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.OutcomeUnknownException;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.client.session.LeasedSession;
import io.spatefs.client.session.WriterReleases;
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
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A writer's registration, which lasts until it is ended or its session expires. Thread-safe.
 *
 * <p>Only the registration and the edits use the executor of a repeatable view. Whether the other
 * requests are sent depends on timing, so they would shift its request ids.
 */
final class WriterRegistration {
  private static final int MAX_RELEASED_KEY_COUNT = 64;

  private final SpateClient client;
  private final RequestExecutor executor;
  private final LeasedSession session;
  private final WriterReleases releases;
  private final ClientRequest.Builder commitTemplate;
  private final ClientReply initialReply;
  private final Deque<ByteString> releasedKeys = new ArrayDeque<>();

  /** Reserved and unused, so that creating the next blob needs no request. */
  private @Nullable ByteString spareKey;

  /** The last request, if its outcome is unknown. A later one must not overtake it. */
  private @Nullable ClientRequest unresolvedRequest;

  /** The lock sessions under which the unpublished writes were made. */
  private final Set<Long> lockSessionIds = ConcurrentHashMap.newKeySet();

  /** Set without the monitor, which a commit holds during an outage. */
  private volatile @Nullable ActingUser actingUser;

  private long commitCount;

  /** The reply to the commit that has ended the registration. */
  private @Nullable ClientReply closingReply;

  private long closingCommitNumber;

  /** The session that the stored registration names. */
  private long storedSessionId;

  /** Runs {@code request}, a {@code CREATE} or an {@code OPEN_FOR_WRITE}, with a new writer. */
  WriterRegistration(FileContents contents, WriterReleases releases, ClientRequest.Builder request)
      throws SpateException {
    this.client = contents.getClient();
    this.executor = contents::executeMutation;
    this.session = contents.getSession();
    this.releases = releases;
    ByteString firstKey = ContentCalls.generateKey();
    ClientRequests.getWriterBuilder(request)
        .clear()
        .setToken(ContentCalls.generateKey())
        .addReservedKeys(firstKey);
    initialReply = sendOpen(request);
    commitTemplate =
        ClientRequest.newBuilder()
            .setPath(Requests.getResolvedPath(request, initialReply).encode())
            .setExpectedId(FileSnapshot.decode(initialReply).attributes().getId());
    if (request.hasActingUser()) {
      actingUser = request.getActingUser();
    }
    updateRegistration(initialReply.getContent(), firstKey);
    releases.cancelExpiry(ClientRequests.getWriter(commitTemplate).getToken());
  }

  ClientReply getInitialReply() {
    return initialReply;
  }

  /** Returns a key for a new blob, or null if the file was deleted or the writer has closed it. */
  synchronized @Nullable ByteString reserveKey() throws SpateException {
    try {
      if (spareKey == null) {
        sendEmptyCommit();
      }
    } catch (OperationFailedException e) {
      if (!isEnded(e)) {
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

  synchronized boolean isClosedByCommit() {
    return closingReply != null;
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

  /** Fails with {@code NOT_FOUND} if the file was deleted. */
  synchronized void sendEmptyCommit() throws SpateException {
    sendCommit(client::execute, CommitContentRequest.newBuilder());
  }

  /** Moves the registration to the current session, if a repeated request id returned another's. */
  synchronized void joinSession() throws SpateException {
    try {
      if (storedSessionId != session.getId()) {
        sendEmptyCommit();
      }
    } catch (OperationFailedException e) {
      if (!isEnded(e)) {
        throw e;
      }
    }
  }

  /** Records that a commit has ended the registration. */
  void recordClose() {
    session.removeReference();
  }

  /** Ends the registration in the background: that publishes nothing, so no caller has to wait. */
  synchronized void releaseInBackground() {
    CommitContentRequest.Builder content = CommitContentRequest.newBuilder().setClose(true);
    addReleasedKeys(content);
    releases.sendRelease(createRequest(content));
  }

  /** Leaves the registration to a repeated call, or else lets it expire. */
  synchronized void scheduleExpiry() {
    scheduleExpiry(commitTemplate.getLocator().getPartition(), commitTemplate);
  }

  private void scheduleExpiry(int partition, ClientRequest.Builder request) {
    releases.scheduleExpiry(
        partition, ClientRequests.getWriter(request).getToken(), storedSessionId);
  }

  private ClientReply sendOpen(ClientRequest.Builder request) throws SpateException {
    session.addReference();
    try {
      storedSessionId = session.awaitCredential().getId();
      ClientRequests.getWriterBuilder(request).setSessionId(storedSessionId);
      return executor.execute(request);
    } catch (SpateException | RuntimeException e) {
      if (e instanceof OutcomeUnknownException unknown && unknown.getRequest().isPresent()) {
        scheduleExpiry(unknown.getRequest().get().getPartition(), request);
      } else {
        session.removeReference();
      }
      throw e;
    }
  }

  private static boolean isEnded(OperationFailedException failure) {
    return failure.getStatus() == Status.NOT_FOUND || failure.getStatus() == Status.ID_MISMATCH;
  }

  private void addReleasedKeys(CommitContentRequest.Builder content) {
    if (content.getClose() && spareKey != null) {
      releasedKeys.add(spareKey);
      spareKey = null;
    }
    releasedKeys.stream().limit(MAX_RELEASED_KEY_COUNT).forEach(content::addReleasedKeys);
  }

  private ClientRequest.Builder createRequest(CommitContentRequest.Builder content) {
    ActingUser user = actingUser;
    ClientRequest.Builder request = commitTemplate.clone().mergeCommitContent(content.build());
    return user == null ? request : request.setActingUser(user);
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
    content.getWriterBuilder().setSessionId(session.awaitCredential().getId());
    addReleasedKeys(content);
    ByteString addedKey =
        spareKey == null && !content.getClose() ? ContentCalls.generateKey() : null;
    if (addedKey != null) {
      content.getWriterBuilder().addReservedKeys(addedKey);
    }
    resolveLastRequest();
    if (closingReply != null && content.getCommitNumber() == closingCommitNumber) {
      return FileSnapshot.decode(closingReply);
    }

    if (content.getClose() && closingReply == null) {
      closingCommitNumber = content.getCommitNumber();
    }
    ClientReply reply;
    try {
      reply = sender.execute(createRequest(content));
    } catch (OutcomeUnknownException e) {
      unresolvedRequest = e.getRequest().orElse(null);
      throw e;
    }
    if (reply.getContent().getResult() == ContentReply.Result.APPLIED) {
      releasedKeys.removeAll(content.getReleasedKeysList());
      updateRegistration(reply.getContent(), addedKey);
      closingReply = content.getClose() ? reply : null;
    }
    return FileSnapshot.decode(reply);
  }

  private void resolveLastRequest() throws SpateException {
    if (unresolvedRequest != null) {
      try {
        ClientReply reply = client.resume(unresolvedRequest);
        updateRegistration(reply.getContent(), null);
        if (unresolvedRequest.getCommitContent().getClose()
            && reply.getContent().getResult() == ContentReply.Result.APPLIED) {
          closingReply = reply;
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
          .setToken(writer.getToken());
      if (addedKey != null && writer.getReservedKeysList().contains(addedKey)) {
        spareKey = addedKey;
      }
      storedSessionId = writer.getSessionId();
    }
  }
}
