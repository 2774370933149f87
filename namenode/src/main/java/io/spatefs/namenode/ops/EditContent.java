package io.spatefs.namenode.ops;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.content.StagedPublications;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.CommitContentRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import io.spatefs.protocol.wire.StepResult;
import io.spatefs.protocol.wire.WriterGroup;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** The step of a writer's commit that changes the file. It never creates an entry. */
final class EditContent implements Operation<PartitionReply.Builder> {
  private final EntryLocation location;
  private final CommitContentRequest content;
  private final ContentEdit edit;
  private final Principal principal;
  private final int writerPartition;

  EditContent(EntryLocation location, Step.EditContent step) {
    this.location = location;
    content = step.getCommit();
    edit = content.getEdit();
    principal = new Principal(step.getUser(), step.getGroupsList(), step.getSuperuser(), false);
    writerPartition = step.getWriterPartition();
  }

  @Override
  public PartitionReply.Builder run(Transaction transaction) {
    ContentWriter writer = content.getWriter();
    EntryRow file = location.getEntry(transaction);
    if (!Writers.isFile(file, writer.getFileId())) {
      throw new OperationException(Status.NOT_FOUND);
    }
    PartitionReply.Builder reply = PartitionReply.newBuilder().setStatus(Status.OK);
    StepResult.ContentResult.Builder result =
        reply
            .getStepBuilder()
            .getContentBuilder()
            .setResult(ContentReply.Result.APPLIED)
            .setFile(file);
    if (!content.hasEdit() && !content.getClose()) {
      return reply;
    }
    // Waiting first saves computing a change that the next run would compute again.
    transaction.lockEntry(location.directory(), location.name());
    ContentChange change = ExtentPages.startChange(transaction, location, file);
    if (content.hasEdit()) {
      result.setResult(applyPart(change, result, transaction.getTimeMicros()));
      if (result.getResult() != ContentReply.Result.APPLIED) {
        // A writer that cannot read cannot rewrite a blob of format 1, so the collector is asked
        // to.
        if (!writer.getReadable() && result.getResult() == ContentReply.Result.CONFLICT) {
          requestCompaction(transaction, file);
        }
        return reply;
      }
      if (!writer.getReadable() && isWorthCompacting(change.getFile().getContent())) {
        change.getFile().getContentBuilder().setCompactionRequested(true);
      }
    }
    if (content.getClose()) {
      change.abortStagedPublication(writer.getToken());
      WriterGroup group =
          Writers.changeWriterCount(
              change.getFile().getContentBuilder().clearTemporaryName(), writerPartition, -1);
      result.setForwardingObsolete(group.getForwarded() && group.getWriterCount() == 0);
    }
    if (content.getExpire()
        && file.getContent().getTemporaryName().equals(location.name().encode())) {
      Contents.removeFile(transaction, location, file);
    } else {
      Contents.putChange(transaction, location, file, change);
    }
    result.setFile(change.getFile());
    return reply;
  }

  /**
   * Stages or publishes the edit, and adds the published keys to {@code result}. Unless the result
   * is {@code APPLIED}, {@code change} must be dropped.
   */
  private ContentReply.Result applyPart(
      ContentChange change, StepResult.ContentResult.Builder result, long nowMicros) {
    FileContent current = change.getFile().getContent();
    ByteString token = content.getWriter().getToken();
    if (StagedPublications.isBlocking(current, token, nowMicros)) {
      if (edit.hasExpectedVersion()) {
        return ContentReply.Result.CONFLICT;
      }
      throw new OperationException(
          Status.OVERLOADED, "another writer of the file is publishing an edit of several parts");
    }
    int partIndex = content.getPartIndex();
    if (partIndex == 0) {
      change.abortStagedPublication();
    } else if (!StagedPublications.hasPartsBefore(current, token, partIndex)) {
      return ContentReply.Result.ABORTED;
    }
    Set<ByteString> editKeys = ExtentMap.collectKeys(edit.getExtentsList());
    Arguments.require(
        partIndex == 0
            || Collections.disjoint(editKeys, current.getStagedPublication().getBlobKeysList()),
        "content.edit has a blob of an earlier part");
    boolean applied;
    if (content.getHasNextPart()) {
      applied = StagedPublications.stageEdit(change, edit, token, nowMicros);
    } else {
      if (partIndex != 0) {
        result.addAllPublishedKeys(StagedPublications.commitFork(change));
      }
      result.addAllPublishedKeys(editKeys);
      applied = Contents.applyEdit(change, edit, principal, nowMicros);
    }
    return applied ? ContentReply.Result.APPLIED : ContentReply.Result.CONFLICT;
  }

  private void requestCompaction(Transaction transaction, EntryRow file) {
    ContentChange marking = ExtentPages.startChange(transaction, location, file);
    marking.getFile().getContentBuilder().setCompactionRequested(true);
    Contents.putChange(transaction, location, file, marking);
  }

  private static boolean isWorthCompacting(FileContent content) {
    List<Extent> root = content.getExtentsList();
    return root.stream().anyMatch(Extent::hasPage)
        || ExtentMap.isMostlyUnused(content.getUnusedBytes(), ExtentMap.countDataBytes(root));
  }
}
