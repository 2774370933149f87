package io.spatefs.namenode.operation;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.content.ContentRequests;
import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Garbage;

/** Stores changes of {@link Attributes#getContent} with their pages, garbage and markers. */
final class Contents {
  private Contents() {}

  /** Returns the edit that a superuser's {@code content.adopted} stands for. */
  static ContentEdit createAdoption(ClientRequest request, Principal principal) {
    Permissions.require(principal.superuser());
    return ClientTask.parseArgument(
        () -> ContentRequests.createAdoption(request.getContent().getAdopted(), request.getSize()));
  }

  /** Applies {@code edit} with its effect on times and mode. Returns false if it conflicts. */
  static boolean applyEdit(
      ContentChange change, ContentEdit edit, Principal writer, long nowMicros) {
    Attributes.Builder file = change.getFile();
    if (!change.applyEdit(edit)) {
      return false;
    }
    ClientTask.requireArgument(
        file.getSize() <= ExtentMap.MAX_FILE_SIZE, "size would exceed " + ExtentMap.MAX_FILE_SIZE);
    if (!edit.hasExpectedVersion()) {
      AttributeRules.recordWrite(file, edit, writer, nowMicros);
    } else if (!writer.superuser()) {
      // Nothing proves that a compaction keeps the bytes, so it must not go unnoticed.
      file.setMode(AttributeRules.removeSetIdBits(file, writer))
          .setCtimeMicros(file.getCtimeMicros() + 1);
    }
    return true;
  }

  /** Prepares and decides {@code change} of {@code previous}. Returns the encoded attributes. */
  static ByteString storeChange(
      Task<?> task, Attributes parent, Name name, Attributes previous, ContentChange change) {
    NamespaceWriter writer = task.driver.writer;
    writer.prepare(task, parent, name);
    CommitLog log = task.getPartition().getLog();
    change
        .getPages()
        .getCreatedPages()
        .forEach(
            (key, page) -> {
              log.append(RecordKeys.encodePageKey(key), page.toByteString());
              writer.pageCache.put(key, page);
            });
    appendGarbage(log, change.buildGarbage(), task.instance.clock.readMicros());
    Attributes.Builder file = change.getFile();
    if (file.getContent().equals(FileContent.getDefaultInstance())) {
      file.clearContent();
    }
    if (needsMaintenance(previous.getContent()) && !needsMaintenance(file.getContent())) {
      removeMarker(log, locateEntry(parent, name));
    }
    return writer.put(task, parent, name, file.build());
  }

  /** Schedules the deletion of every blob and page of an unlinked file, published or not. */
  static void disposeBlobs(OwnedPartition partition, Attributes file, long nowMicros) {
    appendGarbage(partition.getLog(), ContentChange.collectAll(file), nowMicros);
  }

  static void appendGarbage(CommitLog log, Garbage.Builder garbage, long nowMicros) {
    if (garbage.getBlobKeysCount()
            + garbage.getOwnedSourcesCount()
            + garbage.getPagesCount()
            + garbage.getSubtreesCount()
        > 0) {
      long index = log.getHeader().getGarbageEndIndex();
      log.getHeader().setGarbageEndIndex(index + 1);
      log.append(
          RecordKeys.encodeGarbageKey(index),
          garbage.setTimestampMicros(nowMicros).build().toByteString());
    }
  }

  /**
   * Lists an entry that is being written for the collector, if it has writers or unfinished work.
   * The marker has the time since which it may need attention. A stale marker is harmless.
   */
  static void appendMarker(CommitLog log, long directoryId, Name name, FileContent content) {
    if (needsMaintenance(content)) {
      long idleSinceMicros =
          hasUnfinishedWork(content)
              ? 0
              : content.getWritersList().stream()
                  .mapToLong(ContentWriter::getRenewalMicros)
                  .min()
                  .orElseThrow();
      log.append(
          RecordKeys.encodeMaintenanceKey(directoryId, name.bytes()),
          ByteString.copyFrom(Longs.toByteArray(idleSinceMicros)));
    }
  }

  static void removeMarker(CommitLog log, EntryLocator entry) {
    log.append(
        RecordKeys.encodeMaintenanceKey(entry.getDirectoryId(), entry.getName().toByteArray()),
        ByteString.EMPTY);
  }

  static boolean needsMaintenance(FileContent content) {
    return content.getWritersCount() > 0 || hasUnfinishedWork(content);
  }

  /** Tells each writer of a renamed file where it went. */
  static void appendForwardingRecords(
      OwnedPartition partition,
      Attributes file,
      EntryLocator source,
      EntryLocator destination,
      SpatePath destinationPath) {
    if (needsMaintenance(file.getContent())) {
      removeMarker(partition.getLog(), source);
      Writers.appendForwardingRecords(
          partition.getLog(),
          file.getContent().getWritersList(),
          source,
          ContentReply.newBuilder()
              .setResult(ContentReply.Result.MOVED)
              .setLocator(destination)
              .setMovedPath(destinationPath.encode()));
    }
  }

  static EntryLocator locateEntry(Attributes parent, Name name) {
    return EntryLocator.newBuilder()
        .setPartition(parent.getChildPartition())
        .setDirectoryId(parent.getId())
        .setName(name.encode())
        .build();
  }

  /** Returns as much of the directory in the task's {@code content.locator} as a lookup needs. */
  static Attributes getLocatedParent(ClientTask task) {
    return Attributes.newBuilder()
        .setId(task.request.getContent().getLocator().getDirectoryId())
        .setChildPartition(task.partitionIndex)
        .build();
  }

  static Name decodeName(ByteString name) {
    ClientTask.requireArgument(
        ClientTask.decodePath(SpatePath.ROOT.encode().concat(name)).getDepth() == 1,
        "content.locator and content.temporary_name need a single name");
    return Name.decode(name);
  }

  private static boolean hasUnfinishedWork(FileContent content) {
    return content.getDetachedPagesCount() > 0 || content.getCompactionRequested();
  }
}
