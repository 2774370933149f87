package io.spatefs.client.content;

import io.spatefs.client.OperationFailedException;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The commits that publish one pending edit. After a retryable failure they can be continued. */
final class Publication {
  private static final Logger LOGGER = LoggerFactory.getLogger(Publication.class);

  private final FileView view;
  private final FileBlobs blobs;
  private final WriterRegistration registration;
  private final Compactor compactor;
  private final Deque<ContentEdit> edits = new ArrayDeque<>();

  /** Seals the blobs of the view's pending edit. */
  Publication(FileView view, FileBlobs blobs, WriterRegistration registration) throws IOException {
    this.view = view;
    this.blobs = blobs;
    this.registration = registration;
    compactor = new Compactor(view, blobs, registration);
    List<List<Extent>> sealedBatches = new ArrayList<>();
    for (List<Extent> batch : createBatches(view.getPendingEdit())) {
      sealedBatches.add(blobs.sealBlobs(batch));
    }
    edits.addAll(view.getPendingEdit().buildEdits(sealedBatches));
  }

  /** Commits, and clears the pending edit. Returns whether that has ended the registration. */
  boolean commitEdits(boolean close) throws IOException {
    boolean closing = close && !mayNeedCompaction();
    ContentEdit last = edits.getLast();
    FileSnapshot result = view.getBase();
    while (!edits.isEmpty()) {
      result = registration.commitEdit(edits.getFirst(), closing && edits.size() == 1, blobs);
      if (result.isConflict()) {
        rewritePlaintext(result);
      } else {
        edits.removeFirst();
      }
    }
    registration.clearLockSessions();
    view.clearPendingEdit();
    view.rebase(result);
    if (!closing && result.reply().getReadable()) {
      compactNear(
          last.getAppend() || last.getExtentsCount() == 0
              ? view.getBaseSize()
              : ExtentMap.getEnd(last.getExtents(last.getExtentsCount() - 1)));
    }
    return closing;
  }

  /** Copies the pending bytes into file order if they are too fragmented or mostly overwritten. */
  private List<List<Extent>> createBatches(PendingEdit pending) throws IOException {
    List<Extent> extents = pending.getExtents();
    long dataBytes = ExtentMap.countDataBytes(extents);
    if (extents.size() <= ExtentMap.MAX_EDIT_EXTENTS
        && !ExtentMap.isMostlyUnused(blobs.countWrittenBytes(extents) - dataBytes, dataBytes)) {
      return List.of(extents);
    }
    List<List<Extent>> batches = new ArrayList<>();
    ExtentCopier copier = new ExtentCopier(blobs, registration, batches::add);
    for (Extent extent : extents) {
      copier.copyExtent(extent);
    }
    copier.flushBatch();
    batches.forEach(pending::replaceExtents);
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
