package io.spatefs.namenode.ops;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.content.ContentRequests;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CommitContentRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import io.spatefs.protocol.wire.StepResult;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Publishes a writer's edit, and changes or ends its registration. It runs in the partition of the
 * writer's row, whose token replaces path resolution and permission checks.
 */
final class CommitContent extends ClientOperation {
  /** Bounds the size of an entry, also for parts that have only holes and so reserve no key. */
  private static final int MAX_PART_COUNT = 4096;

  private final CommitContentRequest content;
  private final ContentEdit edit;

  CommitContent(ClientRequest request, Principal principal) {
    super(request, principal);
    content = request.getCommitContent();
    Arguments.validate(() -> ContentRequests.validateWriter(content.getWriter()));
    edit = Arguments.parse(() -> ContentRequests.completeEdit(content.getEdit()));
    Arguments.require(
        (content.getPartIndex() == 0 && !content.getHasNextPart())
            || !(edit.hasExpectedVersion() || edit.getAppend()),
        "an edit with expected_version or append cannot have several parts");
    Arguments.require(
        content.getPartIndex() < MAX_PART_COUNT,
        "a publication can have at most "
            + MAX_PART_COUNT * ExtentMap.MAX_EDIT_EXTENTS
            + " separate ranges");
    Arguments.require(
        !content.getExpire() || (content.getClose() && !content.hasEdit()),
        "expire needs close, and no edit");
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    ContentWriter requested = content.getWriter();
    ContentWriter writer = Writers.findWriter(transaction, requested.getToken());
    if (content.getExpire()) {
      if (writer == null || writer.getSessionId() != requested.getSessionId()) {
        return ClientReply.newBuilder().setStatus(Status.OK);
      }
    } else if (writer == null
        // A restore changes the token in the row.
        || !writer.getToken().equals(requested.getToken())) {
      throw new OperationException(
          Status.ID_MISMATCH,
          "this writer has closed the file, or its client was silent for longer than content.lease.timeout");
    } else if (writer.getFileId() != request.getExpectedId()) {
      throw new OperationException(Status.NOT_FOUND, "the file expected_id has no such writer");
    }
    try {
      return commitWriter(transaction, writer, editFile(transaction, writer));
    } catch (OperationException e) {
      if (e.getStatus() != Status.NOT_FOUND) {
        throw e;
      }
    }
    if (content.hasEdit() || !content.getClose()) {
      throw new OperationException(Status.NOT_FOUND, "the file was deleted or replaced");
    }
    // The client may go on using its blobs, so any pin of the deleted file holds them.
    endWriter(transaction, writer, /* version= */ Long.MAX_VALUE, /* forwardingObsolete= */ true);
    return ClientReply.newBuilder().setStatus(Status.OK);
  }

  private StepResult.ContentResult editFile(Transaction transaction, ContentWriter writer) {
    Step.Builder step = Steps.createStep(Writers.locateFile(transaction, writer));
    CommitContentRequest.Builder commit =
        step.getEditContentBuilder()
            .setWriterPartition(transaction.getPartitionIndex())
            .setUser(principal.user())
            .addAllGroups(principal.groups())
            .setSuperuser(principal.superuser())
            .getCommitBuilder()
            .mergeFrom(content)
            .setWriter(writer.toBuilder().clearReservedKeys())
            .clearEdit();
    long commitNumber = content.getCommitNumber();
    if (content.hasEdit() && (commitNumber == 0 || commitNumber > writer.getCommitNumber())) {
      Arguments.require(
          new HashSet<>(writer.getReservedKeysList())
              .containsAll(ExtentMap.collectKeys(edit.getExtentsList())),
          "content.edit has a blob that this writer has not reserved");
      commit.setEdit(edit);
    }
    return Steps.runStep(transaction, step.build()).getContent();
  }

  private ClientReply.Builder commitWriter(
      Transaction transaction, ContentWriter stored, StepResult.ContentResult result) {
    EntryRow file = result.getFile();
    ClientReply.Builder reply = createReply(file.toByteString());
    if (result.getResult() != ContentReply.Result.APPLIED) {
      return reply.setContent(
          ContentReplies.createReply(file, stored.getReadable()).setResult(result.getResult()));
    }
    List<ByteString> addedKeys =
        content.getClose() ? List.of() : content.getWriter().getReservedKeysList();
    Set<ByteString> reservedKeys = new LinkedHashSet<>(stored.getReservedKeysList());
    result.getPublishedKeysList().forEach(reservedKeys::remove);
    content.getReleasedKeysList().forEach(reservedKeys::remove);
    reservedKeys.addAll(addedKeys);
    ContentWriter writer =
        stored.toBuilder()
            .clearReservedKeys()
            .addAllReservedKeys(reservedKeys)
            .setCommitNumber(Math.max(content.getCommitNumber(), stored.getCommitNumber()))
            .setSessionId(content.getWriter().getSessionId())
            .build();
    if (content.getClose()) {
      endWriter(
          transaction, writer, file.getContent().getVersion(), result.getForwardingObsolete());
      reply.setContent(ContentReplies.createReply(file, writer.getReadable()));
    } else {
      Writers.putWriter(transaction, writer);
      reply.setContent(
          ContentReplies.createWriterReply(
              file, writer, addedKeys, transaction.getPartitionIndex()));
    }
    transaction.recordLoad(
        EntryLocation.decode(writer.getLocator(), transaction.getPartitionIndex()).directory(),
        path,
        path.getParent().getDepth());
    ExtentMap.collectKeys(edit.getExtentsList()).stream()
        .findFirst()
        .ifPresent(reply.getContentBuilder()::setPublishedKey);
    return reply;
  }

  /** Removes the row of {@code writer}, and makes garbage of its unpublished blobs. */
  private void endWriter(
      Transaction transaction, ContentWriter writer, long version, boolean forwardingObsolete) {
    Writers.removeWriter(transaction, content.getWriter().getToken());
    if (forwardingObsolete) {
      Writers.removeForwardingRecord(transaction, writer.getFileId());
    }
    Contents.addGarbage(
        transaction.getWrites(),
        Garbage.newBuilder()
            .setFileId(writer.getFileId())
            .setVersion(version)
            .addAllBlobKeys(writer.getReservedKeysList()));
  }
}
