package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import io.spatefs.client.OperationFailedException;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.CommitContentRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The commits that publish one pending edit. Only the last one changes what readers see. After any
 * failure they can be continued.
 */
final class Publication {
  private static final Logger LOGGER = LoggerFactory.getLogger(Publication.class);

  private final FileView view;
  private final FileBlobs blobs;
  private final WriterRegistration registration;
  private final Compactor compactor;

  /** Empty until the blobs are sealed. */
  private List<ContentEdit> parts = List.of();

  private int partIndex;

  Publication(FileView view, FileBlobs blobs, WriterRegistration registration) {
    this.view = view;
    this.blobs = blobs;
    this.registration = registration;
    compactor = new Compactor(view, blobs, registration);
  }

  /** Returns whether a commit may have been sent. */
  boolean isCommitting() {
    return !parts.isEmpty();
  }

  /** Commits, and clears the pending edit. Returns whether that has ended the registration. */
  boolean commitEdits(boolean close) throws IOException {
    if (parts.isEmpty()) {
      List<List<Extent>> batches = sealBatches(view.getPendingEdit());
      parts = view.getPendingEdit().buildEdits(batches);
    }
    boolean closing = close && !mayNeedCompaction();
    FileSnapshot result;
    do {
      result = commitNextPart(closing);
    } while (partIndex < parts.size());
    registration.clearLockSessions();
    try {
      view.clearPendingEdit();
    } finally {
      view.rebase(result);
    }
    ContentEdit last = parts.get(parts.size() - 1);
    if (!closing && result.reply().getReadable()) {
      compactNear(
          last.getAppend() || last.getExtentsCount() == 0
              ? view.getBaseSize()
              : ExtentMap.getEnd(last.getExtents(last.getExtentsCount() - 1)));
    }
    return closing;
  }

  private FileSnapshot commitNextPart(boolean closing) throws IOException {
    boolean hasNextPart = partIndex + 1 < parts.size();
    FileSnapshot result =
        registration.commitEdit(
            CommitContentRequest.newBuilder()
                .setEdit(parts.get(partIndex))
                .setPartIndex(partIndex)
                .setHasNextPart(hasNextPart)
                .setClose(closing && !hasNextPart),
            blobs);
    partIndex = result.reply().getResult() == ContentReply.Result.APPLIED ? partIndex + 1 : 0;
    if (result.isConflict()) {
      rewritePlaintext(result);
    }
    return result;
  }

  /**
   * Makes the pending bytes durable. They are first copied into file order if they are too
   * fragmented, mostly overwritten, or in a blob whose fsync has failed.
   */
  private List<List<Extent>> sealBatches(PendingEdit pending) throws IOException {
    List<Extent> extents = pending.getExtents();
    long dataBytes = ExtentMap.countDataBytes(extents);
    if (extents.size() <= ExtentMap.MAX_EDIT_EXTENTS
        && blobs.canSeal(extents)
        && !ExtentMap.isMostlyUnused(blobs.countWrittenBytes(extents) - dataBytes, dataBytes)) {
      return List.of(blobs.sealBlobs(extents));
    }
    Set<ByteString> originalKeys = blobs.getUnpublishedKeys();
    List<Extent> copies = new ArrayList<>();
    List<List<Extent>> batches = new ArrayList<>();
    ExtentCopier copier =
        new ExtentCopier(
            blobs,
            registration,
            batch -> {
              copies.addAll(batch);
              batches.add(blobs.sealBlobs(batch));
            });
    try {
      for (Extent extent : extents) {
        copier.copyExtent(extent);
      }
      copier.flushBatch();
    } catch (IOException e) {
      blobs.deleteUnpublishedBlobs(originalKeys);
      throw e;
    }
    pending.replaceExtents(copies);
    return batches;
  }

  private void rewritePlaintext(FileSnapshot current) throws IOException {
    if (!current.reply().getReadable()) {
      throw new OperationFailedException(
          Status.PERMISSION_DENIED,
          "removing bytes from a file written by version 0.1 needs read permission;"
              + " try again when the collector has rewritten it");
    }
    view.rebase(current);
    compactor.copyMatches(ExtentMap::hasPlaintext);
  }

  private boolean mayNeedCompaction() {
    FileSnapshot base = view.getBase();
    return base.reply().getReadable()
        && (base.hasPages()
            || base.getExtents().size() + 1 >= ExtentMap.MAX_INLINE_EXTENTS
            || view.getPendingEdit().isOverwriting(view.getBaseSize()));
  }

  private void compactNear(long position) {
    try {
      compactor.mergeSmallExtentsNear(position);
      compactor.reclaimUnusedBytes();
    } catch (IOException e) {
      LOGGER.debug("the writes were published, but the file was not compacted", e);
    }
  }
}
