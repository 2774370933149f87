package io.spatefs.namenode.content;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.PageReference;
import io.spatefs.protocol.wire.StagedPublication;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Makes a publication of several commits atomic. See journal/atomic-publication.md. */
public final class StagedPublications {
  /** How long a silent writer delays other writers. Atomicity does not depend on it. */
  private static final long IDLE_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(5);

  private StagedPublications() {}

  public static boolean isStagedBy(FileContent content, ByteString writerToken) {
    return content.getStagedPublication().getWriterToken().equals(writerToken);
  }

  /** Returns whether another writer is sending parts, which an edit would force to start again. */
  public static boolean isBlocking(FileContent content, ByteString writerToken, long nowMicros) {
    return content.hasStagedPublication()
        && !isStagedBy(content, writerToken)
        && Math.abs(nowMicros - content.getStagedPublication().getRenewalMicros())
            < IDLE_TIMEOUT_MICROS;
  }

  /** Returns whether exactly the writer's parts before {@code partIndex} are staged. */
  public static boolean hasPartsBefore(FileContent content, ByteString writerToken, int partIndex) {
    StagedPublication staged = content.getStagedPublication();
    return isStagedBy(content, writerToken)
        && staged.getCommitGarbageCount() == partIndex
        && staged.getContent().getVersion() == content.getVersion();
  }

  /**
   * Applies {@code edit} to the file's fork, or to a new one if it has none. Returns false if it
   * conflicts; {@code change} must then be dropped.
   */
  public static boolean stageEdit(
      ContentChange change, ContentEdit edit, ByteString writerToken, long nowMicros) {
    EntryRow.Builder file = change.getFile();
    FileContent current = file.getContent();
    StagedPublication.Builder staged = current.getStagedPublication().toBuilder();
    if (!current.hasStagedPublication()) {
      copyTrees(
          current,
          staged.setSize(file.getSize()).getContentBuilder().setVersion(current.getVersion()));
    }
    PageBuffer pages = change.getPages().createSibling();
    ContentChange fork =
        new ContentChange(
            EntryRow.newBuilder().setSize(staged.getSize()).setContent(staged.getContent()).build(),
            pages);
    if (!fork.applyEdit(edit)) {
      return false;
    }
    copyTrees(fork.getFile().getContent(), staged.getContentBuilder());
    List<PageReference> createdPages =
        pages.getCreatedPages().keySet().stream().map(pages::createReference).toList();
    staged
        .setWriterToken(writerToken)
        .setRenewalMicros(nowMicros)
        .setSize(fork.getFile().getSize())
        .addAllBlobKeys(ExtentMap.collectKeys(edit.getExtentsList()))
        .addCommitGarbage(pages.addPage(toPage(fork.buildGarbage().build())))
        .addAbortGarbage(
            pages.addPage(ExtentPage.newBuilder().addAllObsoletePages(createdPages).build()));
    change.getPages().getCreatedPages().putAll(pages.getCreatedPages());
    file.getContentBuilder().setStagedPublication(staged);
    return true;
  }

  /**
   * Makes the fork current, and returns the keys of its new blobs. {@code change} must then apply
   * the last part, which raises the version.
   */
  public static List<ByteString> commitFork(ContentChange change) {
    StagedPublication staged = change.getFile().getContent().getStagedPublication();
    copyTrees(
        staged.getContent(),
        change.getFile().setSize(staged.getSize()).getContentBuilder().clearStagedPublication());
    change.addGarbage(
        Garbage.newBuilder()
            .addAllSubtrees(staged.getCommitGarbageList())
            .addAllPages(staged.getAbortGarbageList())
            .build());
    return staged.getBlobKeysList();
  }

  static void addAbortGarbage(StagedPublication staged, Garbage.Builder garbage) {
    garbage.addAllSubtrees(staged.getAbortGarbageList()).addAllPages(staged.getCommitGarbageList());
  }

  private static void copyTrees(FileContent source, FileContent.Builder destination) {
    destination
        .clearExtents()
        .addAllExtents(source.getExtentsList())
        .clearReferenceCounts()
        .addAllReferenceCounts(source.getReferenceCountsList())
        .clearDetachedPages()
        .addAllDetachedPages(source.getDetachedPagesList())
        .setUnusedBytes(source.getUnusedBytes())
        .setOverwriteVersion(source.getOverwriteVersion());
  }

  /** Returns the page that, as one of {@code Garbage.subtrees}, stands for {@code garbage}. */
  private static ExtentPage toPage(Garbage garbage) {
    ExtentPage.Builder page = ExtentPage.newBuilder().addAllObsoletePages(garbage.getPagesList());
    garbage.getBlobKeysList().forEach(key -> page.addExtentsBuilder().setBlobKey(key));
    garbage.getOwnedSourcesList().forEach(source -> page.addExtentsBuilder().setSource(source));
    return page.build();
  }
}
