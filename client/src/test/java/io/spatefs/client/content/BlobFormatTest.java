package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobFormatTest {
  private static final long FILE_ID = 7;
  private static final ByteString KEY = ByteString.copyFromUtf8("0123456789abcdef");
  private static final ByteString SECRET = ByteString.copyFromUtf8("fedcba9876543210");
  private static final int GROUP_BYTES = 2 << 20;

  @TempDir static Path directory;
  private static DirectoryBlobStore store = new DirectoryBlobStore(Path.of(""));

  @BeforeAll
  static void initializeStore() throws IOException {
    store = new DirectoryBlobStore(directory.resolve("content"));
    store.initialize();
  }

  @AfterEach
  void deleteBlob() throws IOException {
    store.deleteBlob(FILE_ID, KEY);
  }

  @ParameterizedTest
  @ValueSource(
      ints = {1, 16_384, 16_385, 131_072, GROUP_BYTES, GROUP_BYTES + 1, 2 * GROUP_BYTES, 5_000_000})
  void readsAnyRangeBeforeAndAfterSealing(int length) throws IOException {
    byte[] expected = createBytes(length);
    Random random = new Random(length);
    Extent.Builder extent = Extent.newBuilder().setBlobKey(KEY).setLength(length);
    try (BlobWriter writer = new BlobWriter(store, FILE_ID, KEY, SECRET)) {
      for (int offset = 0; offset < length; offset = (int) writer.getLength()) {
        writer.append(
            ByteBuffer.wrap(
                expected, offset, Math.min(length - offset, 1 + random.nextInt(300_000))),
            0);
        assertRandomRange(writer, extent.build(), expected, (int) writer.getLength(), random);
      }
      extent.setSeal(writer.seal());
    }
    assertThat(store.getBlobPath(FILE_ID, KEY))
        .hasSize(StoredContents.getStoredLength(extent.build()));
    try (ExtentReader reader = ExtentReader.open(store, FILE_ID, extent.build())) {
      for (int trial = 0; trial < 20; trial++) {
        assertRandomRange(reader, extent.build(), expected, length, random);
      }
    }
    assertThat(readExtent(store, FILE_ID, extent.build())).isEqualTo(expected);
  }

  @Test
  void detectsAlteredByteInDataOrChecksums() throws IOException {
    Extent extent = writeBlob(GROUP_BYTES + 20_000);
    long storedLength = StoredContents.getStoredLength(extent);
    for (long position :
        List.of(
            0L,
            1_000_000L,
            GROUP_BYTES + 5L,
            GROUP_BYTES + 5000L,
            storedLength - 100,
            storedLength - 1)) {
      invertByte(position);
      assertDamaged(() -> readExtent(store, FILE_ID, extent));
      assertDamaged(() -> StoredContents.verifyExtent(store, FILE_ID, extent));
      invertByte(position);
    }
    StoredContents.verifyExtent(store, FILE_ID, extent);
  }

  @Test
  void detectsBlobThatWasRewrittenWithValidChecksums() throws IOException {
    Extent extent = writeBlob(100_000);
    deleteBlob();
    StoredContents.writeBlob(
        store.createBlob(FILE_ID, KEY),
        FILE_ID,
        KEY,
        SECRET,
        visitor -> visitor.visitRun(0, ByteBuffer.allocate(100_000)));
    assertDamaged(() -> readExtent(store, FILE_ID, extent));
  }

  @Test
  void verifiesOnlyChunksThatAreRead() throws IOException {
    Extent extent = writeBlob(100_000);
    invertByte(16_383);
    invertByte(32_768);
    assertThat(readExtent(store, FILE_ID, ExtentMap.slice(extent, 16_384, 32_768)))
        .isEqualTo(Arrays.copyOfRange(createBytes(100_000), 16_384, 32_768));
  }

  @Test
  void refusesDirectoryWithoutMarker() {
    DirectoryBlobStore mountPoint = new DirectoryBlobStore(directory);
    assertThatThrownBy(() -> mountPoint.createBlob(FILE_ID, KEY))
        .hasMessageContaining("mount the directory");
    assertThatThrownBy(() -> mountPoint.deleteBlob(FILE_ID, KEY))
        .hasMessageContaining("mount the directory");
    assertThatThrownBy(() -> mountPoint.openBlob(FILE_ID, KEY))
        .hasMessageContaining("mount the directory");
  }

  /**
   * The committed hash covers two levels of checksums, which a committed blob would be too large
   * for.
   */
  @Test
  void writesLargeBlobOfFormat2() throws IOException {
    writeBlob(5_000_000);
    assertThat(store.getBlobPath(FILE_ID, KEY))
        .hasDigest("SHA-256", "3d1067e4b1a6cd4b1d975991cf700c397088b797e376fcbadf409455cb34a8d5");
  }

  /**
   * The fixture is a file of 40,000 bytes in which every 1,000th byte was then overwritten with 0:
   * its {@code Attributes}, its pages, and its blobs.
   */
  @Test
  void readsFileOfFormat2() throws IOException {
    byte[] expected = createBytes(40_000);
    for (int offset = 0; offset < expected.length; offset += 1000) {
      expected[offset] = 0;
    }
    try (FileSystem fixture =
            FileSystems.newFileSystem(Path.of("src/test/resources/contents-format-2.zip"));
        Stream<Path> blobs = Files.list(fixture.getPath("blobs"))) {
      EntryRow file = EntryRow.parseFrom(Files.readAllBytes(fixture.getPath("entry")));
      for (Path blob : blobs.toList()) {
        ByteString key = ByteString.fromHex(String.valueOf(blob.getFileName()));
        Files.copy(blob, store.getBlobPath(file.getId(), key));
      }
      ByteArrayOutputStream actual = new ByteArrayOutputStream();
      StoredContents.visitExtents(
          file.getContent().getExtentsList(),
          page ->
              ExtentPage.parseFrom(
                  Files.readAllBytes(
                      fixture.getPath(
                          "pages", HexFormat.of().formatHex(page.getKey().toByteArray())))),
          extent -> actual.write(readExtent(store, file.getId(), extent)));
      assertThat(actual.toByteArray()).isEqualTo(expected);
    }
  }

  static byte[] readExtent(BlobStore blobStore, long fileId, Extent extent) throws IOException {
    try (InputStream input = StoredContents.openExtent(blobStore, fileId, extent)) {
      return input.readAllBytes();
    }
  }

  private static Extent writeBlob(int length) throws IOException {
    return StoredContents.writeBlob(
            store.createBlob(FILE_ID, KEY),
            FILE_ID,
            KEY,
            SECRET,
            visitor -> visitor.visitRun(0, ByteBuffer.wrap(createBytes(length))))
        .get(0);
  }

  private static byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(1).nextBytes(bytes);
    return bytes;
  }

  private static void invertByte(long position) throws IOException {
    Path blob = store.getBlobPath(FILE_ID, KEY);
    byte[] bytes = Files.readAllBytes(blob);
    bytes[(int) position] ^= (byte) 0xff;
    Files.setAttribute(blob, "unix:mode", 0644);
    Files.write(blob, bytes);
  }

  private static void assertRandomRange(
      ExtentReader reader, Extent extent, byte[] expected, int limit, Random random)
      throws IOException {
    int start = random.nextInt(limit);
    int length = 1 + random.nextInt(limit - start);
    ByteBuffer actual =
        random.nextBoolean() ? ByteBuffer.allocate(length) : ByteBuffer.allocateDirect(length);
    reader.readFully(extent, start, actual);
    assertThat(actual.flip().mismatch(ByteBuffer.wrap(expected, start, length))).isEqualTo(-1);
  }

  private static void assertDamaged(ThrowingCallable read) {
    assertThatThrownBy(read)
        .isInstanceOfSatisfying(
            ContentException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(ContentException.Kind.DAMAGED));
  }
}
