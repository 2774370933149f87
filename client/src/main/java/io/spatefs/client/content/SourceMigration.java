package io.spatefs.client.content;

import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.ExternalSource;
import io.spatefs.protocol.wire.NoArguments;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the checksum of each adopted source that lacks one, while its ctime still proves it
 * intact. On the way it ends the writers of format 1. Changes no attribute. Needs a superuser's
 * token. See journal/adopted-sources.md.
 */
public final class SourceMigration {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceMigration.class);

  private final SpateClient client;
  private final DataSeeker seeker;
  private long migratedCount;
  private long changedCount;
  private long postponedCount;

  /**
   * The counts of one pass.
   *
   * @param changedCount files whose source had already changed, which no pass can migrate
   * @param postponedCount files and directories that a later pass must try again
   */
  public record Result(long migratedCount, long changedCount, long postponedCount) {}

  private SourceMigration(SpateClient client, DataSeeker seeker) {
    this.client = client.withoutDirectoryTimes();
    this.seeker = seeker;
  }

  /** Makes one pass over the files below {@code directory}, and logs each that it leaves. */
  public static Result migrateTree(SpateClient client, DataSeeker seeker, SpatePath directory) {
    SourceMigration migration = new SourceMigration(client, seeker);
    migration.migrateEntry(directory, EntryType.DIRECTORY);
    return new Result(migration.migratedCount, migration.changedCount, migration.postponedCount);
  }

  private void migrateEntry(SpatePath path, EntryType type) {
    try {
      if (type == EntryType.DIRECTORY) {
        migrateChildren(path);
      } else if (type == EntryType.FILE) {
        migrateFile(path);
      }
    } catch (IOException | UncheckedIOException e) {
      if (e instanceof ContentException failure
          && failure.getKind() == ContentException.Kind.CHANGED) {
        changedCount++;
      } else {
        // That includes a missing entry, which may have moved to a directory that was visited.
        postponedCount++;
      }
      LOGGER.warn("no source checksum was recorded for {}: {}", path, e.getMessage());
    }
  }

  private void migrateChildren(SpatePath directory) throws IOException {
    for (DirectoryEntry child : client.list(directory.toString())) {
      migrateEntry(directory.resolve(child.name()), child.attributes().getType());
    }
  }

  private void migrateFile(SpatePath path) throws IOException {
    ExternalSource original = ExternalSource.getDefaultInstance();
    ExternalSource migrated = original;
    while (true) {
      FileSnapshot file = FileSnapshot.decode(client.execute(Requests.openForRead(path)));
      for (EntryLocator entry : file.reply().getMaintainedEntriesList()) {
        client.execute(
            ContentCalls.createRequest(entry).setMaintainContent(NoArguments.getDefaultInstance()));
      }
      List<Extent> extents = listExtentsWithoutChecksum(file);
      if (extents.isEmpty()) {
        return;
      }
      if (!extents.get(0).getSource().equals(original)) {
        original = extents.get(0).getSource();
        migrated = ExternalSources.addChecksumIfIntact(original, seeker);
      }
      if (replaceSource(path, file, extents, migrated)) {
        migratedCount++;
        return;
      }
    }
  }

  private List<Extent> listExtentsWithoutChecksum(FileSnapshot file) throws IOException {
    List<Extent> extents = new ArrayList<>();
    StoredContents.visitExtents(
        file.getExtents(),
        page ->
            page.getSourceFree()
                ? ExtentPage.getDefaultInstance()
                : ContentCalls.readPage(client, page),
        extent -> {
          if (ExtentMap.isExternal(extent) && extent.getSource().getChecksum().isEmpty()) {
            extents.add(extent);
          }
        });
    return extents;
  }

  /** Returns false if a writer has changed {@code file} first. */
  private boolean replaceSource(
      SpatePath path, FileSnapshot file, List<Extent> extents, ExternalSource source)
      throws IOException {
    long version = file.getVersion();
    for (Extent extent : extents) {
      ClientRequest.Builder request =
          Requests.setAttributes(path).setExpectedId(file.attributes().getId());
      request
          .getSetAttributesBuilder()
          .setSize(file.attributes().getSize())
          .setAdoptedVersion(version++)
          .getAdoptedBuilder()
          .addExtents(extent.toBuilder().setSource(source));
      if (client.execute(request).getContent().getResult() == ContentReply.Result.CONFLICT) {
        return false;
      }
    }
    return true;
  }
}
