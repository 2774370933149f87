package io.spatefs.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bucket starts with one pack of 20 objects of equal size. */
class ArchiveBucketTest {
  private static final List<ObjectId> IDS =
      IntStream.range(0, 20)
          .mapToObj(fileId -> new ObjectId(fileId, ByteString.copyFrom(new byte[16])))
          .toList();

  @TempDir Path root = Path.of("");
  private TestArchive archive;
  private ArchiveBucket bucket;
  private PackWriter writer;

  @BeforeEach
  void writePack() {
    archive = new TestArchive(root);
    bucket = new BlobArchive(root).openBucket(0);
    writer = bucket.createPackWriter(root);
    addObjects(IDS);
  }

  @Test
  void survivesAndRepairsDamageToEitherIndex() throws IOException {
    TestArchive.flipBit(archive.findCopy(0).file(), 10);
    assertThat(listUnreadableIds()).isEmpty();
    bucket.commitChanges(writer);

    TestArchive.Copy last = archive.findCopy(19);
    byte[] truncated = Arrays.copyOf(Files.readAllBytes(last.file()), (int) last.offset() + 1);
    Files.delete(last.file());
    Files.write(last.file(), truncated);
    assertThat(listUnreadableIds()).containsExactly(IDS.getLast());
    bucket.commitChanges(writer);
    assertThat(archive.listCopies()).hasSize(19);
  }

  @Test
  void pruningKeepsTheIntactOneOfTwoCopies() throws IOException {
    Path firstPack = archive.findCopy(0).file();
    addObjects(IDS);
    for (TestArchive.Copy copy : archive.listCopies()) {
      if (copy.file().equals(firstPack) == (copy.fileId() < 10)) {
        copy.flipFirstBit();
      }
    }
    assertThat(listUnreadableIds()).isEmpty();

    assertThat(pruneBucket(IDS)).isEqualTo(20);
    assertThat(archive.listCopies()).hasSize(20);
    assertThat(listUnreadableIds()).isEmpty();
  }

  @Test
  void pruningRewritesAPackOnceATenthIsUnused() throws IOException {
    assertThat(pruneBucket(IDS.subList(1, 20))).isZero();
    assertThat(pruneBucket(IDS.subList(2, 20))).isEqualTo(2);
    assertThat(listUnreadableIds()).containsExactlyInAnyOrderElementsOf(IDS.subList(0, 2));
    assertThat(pruneBucket(List.of())).isEqualTo(18);
    assertThat(archive.listCopies()).isEmpty();
  }

  @Test
  void readerFindsObjectsThatAreRepackedMeanwhile() throws IOException {
    pruneBucket(IDS.subList(0, 10));
    addObjects(IDS.subList(10, 20));
    List<ObjectId> usedIds = IDS.subList(5, 15);
    assertThat(bucket.visitCopies(Set.copyOf(usedIds), (_, _) -> pruneBucket(usedIds))).isEmpty();
  }

  @Test
  void sorterMergesTheValuesOfAnObjectAcrossChunks() throws IOException {
    try (BucketSorter sorter = new BucketSorter()) {
      for (int round = 0; round < 2; round++) {
        IDS.forEach(id -> sorter.addObject(id, createBytes(id, 1000)));
      }
      assertThat(sorter.readBucket(1)).isEmpty();
      assertThat(sorter.readBucket(0))
          .containsOnlyKeys(IDS)
          .allSatisfy((id, value) -> assertThat(value).isEqualTo(createBytes(id, 2000)));
    }
  }

  private long pruneBucket(List<ObjectId> usedIds) throws IOException {
    long deletedCount = bucket.deleteUnusedCopies(Set.copyOf(usedIds));
    bucket.commitChanges(writer);
    return deletedCount;
  }

  private void addObjects(List<ObjectId> ids) {
    ids.forEach(id -> writer.addObject(id, createBytes(id, 100)));
    writer.flushPack();
  }

  private Set<ObjectId> listUnreadableIds() throws IOException {
    return bucket
        .visitCopies(
            Set.copyOf(IDS),
            (id, copy) -> assertThat(copy.openStream()).hasBinaryContent(createBytes(id, 100)))
        .keySet();
  }

  private static byte[] createBytes(ObjectId id, int length) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) id.fileId());
    return bytes;
  }
}
