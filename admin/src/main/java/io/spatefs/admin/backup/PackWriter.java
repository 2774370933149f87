package io.spatefs.admin.backup;

import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.PackIndex;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Collects objects into {@linkplain PackFile packs}. Failures to write are unchecked. */
final class PackWriter {
  /** A larger object gets a file of its own, which can be deleted without rewriting others. */
  private static final int MAX_OBJECT_BYTES = 1 << 19;

  private static final int FULL_PACK_BYTES = 8 << 20;
  private static final int MAX_ENTRY_COUNT = 1 << 15;

  private final Path directory;
  private final Path temporaryFile;
  private final PackIndex.Builder index = PackIndex.newBuilder();
  private final List<byte[]> objects = new ArrayList<>();
  private int dataBytes;

  PackWriter(Path directory, Path temporaryFile) {
    this.directory = directory;
    this.temporaryFile = temporaryFile;
  }

  /** Returns whether the object of {@code extent} is known to be small enough for a pack. */
  static boolean accepts(Extent extent) {
    return ExtentMap.isExternal(extent)
        ? extent.getSource().getSize() <= MAX_OBJECT_BYTES
        : extent.hasSeal() && extent.getSeal().getLength() <= MAX_OBJECT_BYTES;
  }

  void addObject(ObjectId id, byte[] bytes) {
    index.addEntries(
        PackIndex.Entry.newBuilder()
            .setFileId(id.fileId())
            .setKey(id.key())
            .setLength(bytes.length)
            .setChecksum(PackFile.computeChecksum(bytes)));
    objects.add(bytes);
    dataBytes += bytes.length;
    if (dataBytes >= FULL_PACK_BYTES || objects.size() == MAX_ENTRY_COUNT) {
      flushPack();
    }
  }

  /** Writes and syncs the objects that are in no pack yet. The caller syncs the directory. */
  void flushPack() {
    if (objects.isEmpty()) {
      return;
    }
    byte[] indexBlock = PackFile.encodeIndexBlock(index.build());
    ByteBuffer pack = ByteBuffer.allocate(dataBytes + 2 * indexBlock.length).put(indexBlock);
    objects.forEach(pack::put);
    try (StagedFile file =
        new StagedFile(temporaryFile, directory.resolve(UUID.randomUUID() + PackFile.SUFFIX))) {
      file.append(pack.put(indexBlock).flip());
      file.publish(BlobArchive.FILE_MODE);
    }
    index.clear();
    objects.clear();
    dataBytes = 0;
  }
}
