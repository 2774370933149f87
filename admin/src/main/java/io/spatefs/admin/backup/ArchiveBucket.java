package io.spatefs.admin.backup;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.spatefs.client.content.ContentException;
import io.spatefs.protocol.config.FileErrors;
import io.spatefs.store.disk.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies of one bucket's objects. A file gets its name only once it is durable, so the files
 * are the whole state. After a repair or an interruption an object may have several copies.
 */
final class ArchiveBucket {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveBucket.class);

  /** Bounds both the unused space and the bytes that are rewritten per deleted byte. */
  private static final double MAX_UNUSED_FRACTION = 0.1;

  private final int index;
  private final Path packDirectory;
  private final Path objectDirectory;
  private final Map<Path, List<PackFile.Entry>> retainedEntriesByPack = new HashMap<>();

  /** One stored copy of an object. */
  interface Copy {
    /** Throws {@link ContentException} if the copy is damaged, at the latest at its end. */
    InputStream openStream() throws IOException;

    default byte[] readBytes() throws IOException {
      try (InputStream bytes = openStream()) {
        return bytes.readAllBytes();
      }
    }

    default void verifyChecksum() throws IOException {
      try (InputStream bytes = openStream()) {
        bytes.transferTo(OutputStream.nullOutputStream());
      }
    }
  }

  private record PackedCopy(PackFile pack, PackFile.Entry entry) implements Copy {
    @Override
    public InputStream openStream() throws IOException {
      return new ByteArrayInputStream(readBytes());
    }

    @Override
    public byte[] readBytes() throws IOException {
      return pack.readObject(entry);
    }

    @Override
    public void verifyChecksum() throws IOException {
      readBytes();
    }
  }

  /** Uses a copy, or rejects it with an {@link IOException}. */
  interface CopyVisitor {
    void visitCopy(ObjectId id, Copy copy) throws IOException;
  }

  ArchiveBucket(int index, Path packDirectory, Path objectDirectory) {
    this.index = index;
    this.packDirectory = packDirectory;
    this.objectDirectory = objectDirectory;
  }

  /**
   * Passes the copies of each of {@code ids} to {@code visitor}, in stored order, until it accepts
   * one. Returns the other ids, each with the reason.
   */
  Map<ObjectId, IOException> visitCopies(Set<ObjectId> ids, CopyVisitor visitor)
      throws IOException {
    var absence = new ContentException(ContentException.Kind.MISSING, "the backup has no copy");
    Map<ObjectId, IOException> remaining = LinkedHashMap.newLinkedHashMap(ids.size());
    ids.forEach(id -> remaining.put(id, absence));
    Set<Path> visitedPacks = new HashSet<>();
    // A concurrent backup may move an object to a pack that only a later listing shows.
    for (int visitedCount = -1; !remaining.isEmpty() && visitedCount < visitedPacks.size(); ) {
      visitedCount = visitedPacks.size();
      for (Path path : listPacks()) {
        if (visitedPacks.add(path)) {
          visitPack(path, remaining, visitor);
        }
      }
    }
    if (!remaining.isEmpty()) {
      listObjectFiles().forEach((id, file) -> offerCopy(id, file, remaining, visitor));
    }
    return remaining;
  }

  private void visitPack(Path path, Map<ObjectId, IOException> remaining, CopyVisitor visitor) {
    try (PackFile pack = new PackFile(path)) {
      if (pack.hasDamagedIndex()) {
        retainedEntriesByPack.put(path, pack.getEntries());
      }
      for (PackFile.Entry entry : pack.getEntries()) {
        offerCopy(entry.id(), new PackedCopy(pack, entry), remaining, visitor);
      }
    } catch (NoSuchFileException _) {
      // Its objects are in a newer pack.
    } catch (IOException e) {
      LOGGER.warn("skipping the unreadable pack {}: {}", path, FileErrors.getReason(e));
    }
  }

  private static void offerCopy(
      ObjectId id, Copy copy, Map<ObjectId, IOException> remaining, CopyVisitor visitor) {
    try {
      if (remaining.remove(id) != null) {
        visitor.visitCopy(id, copy);
      }
    } catch (IOException e) {
      remaining.put(id, e);
    }
  }

  PackWriter createPackWriter(Path temporaryDirectory) {
    return new PackWriter(packDirectory, getTemporaryFile(temporaryDirectory));
  }

  /** See {@link ObjectFile#writeObject}. */
  long addObjectFile(ObjectId id, InputStream source, Path temporaryDirectory) throws IOException {
    return new ObjectFile(objectDirectory.resolve(id.formatName()))
        .writeObject(source, getTemporaryFile(temporaryDirectory));
  }

  /**
   * Deletes the copies of all but {@code usedIds}, and surplus copies, and returns their number.
   * Those in a pack go with the next {@link #commitChanges}, or stay if they are a small part of
   * it.
   */
  long deleteUnusedCopies(Set<ObjectId> usedIds) throws IOException {
    Map<ObjectId, ObjectFile> files = listObjectFiles();
    Multiset<ObjectId> unvisitedCopies = HashMultiset.create(files.keySet());
    for (Path path : listPacks()) {
      try (PackFile pack = new PackFile(path)) {
        pack.getEntries().forEach(entry -> unvisitedCopies.add(entry.id()));
      } catch (ContentException _) {
        Files.delete(path);
      }
    }
    Set<ObjectId> neededIds = new HashSet<>(usedIds);
    long deletedCount = 0;
    for (Path path : listPacks()) {
      try (PackFile pack = new PackFile(path)) {
        List<PackFile.Entry> retained = new ArrayList<>();
        for (PackFile.Entry entry : pack.getEntries()) {
          if (retainCopy(entry.id(), new PackedCopy(pack, entry), neededIds, unvisitedCopies)) {
            retained.add(entry);
          }
        }
        if (sumLengths(retained) <= (1 - MAX_UNUSED_FRACTION) * sumLengths(pack.getEntries())) {
          retainedEntriesByPack.put(path, retained);
          deletedCount += pack.getEntries().size() - retained.size();
        }
      }
    }
    for (Map.Entry<ObjectId, ObjectFile> file : files.entrySet()) {
      if (!retainCopy(file.getKey(), file.getValue(), neededIds, unvisitedCopies)) {
        Files.delete(file.getValue().path());
        deletedCount++;
      }
    }
    return deletedCount;
  }

  /** Returns true for the first intact copy of a needed object, or else for its last copy. */
  private static boolean retainCopy(
      ObjectId id, Copy copy, Set<ObjectId> neededIds, Multiset<ObjectId> unvisitedCopies)
      throws IOException {
    try {
      if (unvisitedCopies.remove(id, 1) > 1 && neededIds.contains(id)) {
        copy.verifyChecksum();
      }
      return neededIds.remove(id);
    } catch (ContentException _) {
      return false;
    }
  }

  private static double sumLengths(List<PackFile.Entry> entries) {
    return entries.stream().mapToDouble(PackFile.Entry::length).sum();
  }

  /**
   * Rewrites the packs that were found to have a damaged index or many unused copies. Makes the
   * names of all files durable, including those of an interrupted backup.
   */
  void commitChanges(PackWriter writer) throws IOException {
    for (Map.Entry<Path, List<PackFile.Entry>> rewrite : retainedEntriesByPack.entrySet()) {
      try (PackFile pack = new PackFile(rewrite.getKey())) {
        for (PackFile.Entry entry : rewrite.getValue()) {
          try {
            writer.addObject(entry.id(), pack.readObject(entry));
          } catch (ContentException _) {
            // A damaged copy is dropped.
          }
        }
      }
    }
    writer.flushPack();
    BlobArchive.syncExistingPaths(packDirectory, objectDirectory);
    for (Path path : retainedEntriesByPack.keySet()) {
      Files.delete(path);
    }
    retainedEntriesByPack.clear();
  }

  private Path getTemporaryFile(Path temporaryDirectory) {
    return temporaryDirectory.resolve("bucket-" + index + DurableFiles.TEMPORARY_SUFFIX);
  }

  private List<Path> listPacks() throws IOException {
    return listFiles(packDirectory).stream()
        .filter(path -> path.toString().endsWith(PackFile.SUFFIX))
        .toList();
  }

  private Map<ObjectId, ObjectFile> listObjectFiles() throws IOException {
    Map<ObjectId, ObjectFile> files = new LinkedHashMap<>();
    for (Path path : listFiles(objectDirectory)) {
      ObjectId id = ObjectId.parseName(String.valueOf(path.getFileName()));
      if (id != null && id.getBucketIndex() == index) {
        files.put(id, new ObjectFile(path));
      }
    }
    return files;
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }
}
