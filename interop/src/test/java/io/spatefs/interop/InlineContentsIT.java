package io.spatefs.interop;

import static io.spatefs.protocol.ExtentMap.MAX_INLINE_FILE_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.PageReference;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small files, whose bytes are in their entry or in an extent page. */
class InlineContentsIT extends ContentsFixture {
  @Override
  JavaDriver connectUser(Path config) {
    return new JavaDriver(config);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 256, 257, MAX_INLINE_FILE_SIZE, MAX_INLINE_FILE_SIZE + 1})
  void usesBlobOnlyAboveLimitAndSurvivesLinkAndRename(int size) throws IOException {
    byte[] expected = createBytes(size);
    alice.writeFile(path, new byte[1000]);
    alice.contents.upload(Requests.create(SpatePath.parse(path), 0644, true), expected);
    alice.client.link(path, directory + "/link");
    alice.client.rename(path, directory + "/moved");
    alice.writeFile(path, expected);

    for (String name : List.of("/f", "/link", "/moved")) {
      assertThat(bob.readFile(directory + name)).isEqualTo(expected);
      assertThat(findBlobs(bob.client.stat(directory + name).getId()))
          .hasSize(size > MAX_INLINE_FILE_SIZE ? 1 : 0);
    }
  }

  @Test
  void refusesCreateWithTooMuchData() {
    ClientRequest.Builder request =
        Requests.withData(
            Requests.create(SpatePath.parse(path), 0644, true), new byte[MAX_INLINE_FILE_SIZE + 1]);
    assertFailure(Status.INVALID_ARGUMENT, () -> alice.client.execute(request));
    assertFailure(Status.NOT_FOUND, () -> alice.client.stat(path));
  }

  @Test
  void returnsBytesOnlyToReaders() throws IOException {
    createAndWrite("confidential").close();
    setMode(0622);
    ClientRequest.Builder open = Requests.openForRead(SpatePath.parse(path));

    assertThat(alice.client.execute(open.clone()).toByteString().toStringUtf8())
        .contains("confidential");
    for (ClientRequest.Builder request : List.of(open, Requests.stat(SpatePath.parse(path)))) {
      assertThat(bob.client.execute(request).toByteString().toStringUtf8())
          .doesNotContain("confidential");
    }
    try (OpenFile file = bob.contents.openForWrite(path)) {
      file.append(ByteBuffer.wrap(new byte[] {'!'}));
      file.publish();
      assertThat(file.getSnapshot().reply().getContent().getExtentsList()).isEmpty();
    }
    assertThat(readText(path)).isEqualTo("confidential!");
  }

  @Test
  void movesBytesToBlobsWhenConcurrentAppendsExceedLimit() throws IOException {
    byte[] expected = createBytes(6000);
    try (OpenFile first = alice.contents.create(path, 0666, false);
        OpenFile second = bob.contents.openForWrite(path)) {
      first.append(ByteBuffer.wrap(expected, 0, 3000));
      second.append(ByteBuffer.wrap(expected, 3000, 3000));
      first.publish();
      second.publish();
    }
    assertThat(root.readFile(path)).isEqualTo(expected);
    assertThat(ExtentMap.countInlineBytes(fetchExtents())).isZero();
  }

  @Test
  void matchesByteArrayWhileSizeCrossesLimit() throws IOException {
    Random random = new Random(1);
    byte[] expected = new byte[0];
    try (OpenFile file = alice.contents.create(path, 0644, false)) {
      for (int step = 0; step < 200; step++) {
        int operation = random.nextInt(3);
        if (operation == 0) {
          expected = Arrays.copyOf(expected, random.nextInt(5000));
          file.truncate(expected.length);
        } else {
          byte[] bytes = createBytes(1 + random.nextInt(1500));
          int offset = operation == 1 ? expected.length : random.nextInt(3000);
          expected = Arrays.copyOf(expected, Math.max(expected.length, offset + bytes.length));
          System.arraycopy(bytes, 0, expected, offset, bytes.length);
          if (operation == 1) {
            file.append(ByteBuffer.wrap(bytes));
          } else {
            file.write(ByteBuffer.wrap(bytes), offset);
          }
        }
        assertThat(JavaDriver.readAllBytes(file)).isEqualTo(expected);
        if (random.nextInt(3) == 0) {
          file.publish();
          assertThat(bob.readFile(path)).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void collectsPageOfDeletedFileOnlyAfterClose() throws IOException {
    alice.writeFile(path, createBytes(1000));
    PageReference page = fetchExtents().get(0).getPage();
    ClientRequest.Builder read = ClientRequest.newBuilder().setPath(SpatePath.ROOT.encode());
    read.getLocatorBuilder().setPartition(page.getPartition());
    read.getReadExtentPageBuilder().setKey(page.getKey()).setWithSecrets(true);

    try (OpenFile file = bob.contents.openForRead(path)) {
      alice.client.delete(path);
      collectGarbage(Duration.ZERO);
      assertThat(root.client.execute(read.clone()).getContent().getPage().getExtentsList())
          .hasSize(1);
      assertThat(JavaDriver.readAllBytes(file)).isEqualTo(createBytes(1000));
    }
    collectGarbage(Duration.ZERO);
    assertFailure(Status.NOT_FOUND, () -> root.client.execute(read));
  }

  private List<Extent> fetchExtents() throws IOException {
    return root.client
        .execute(Requests.openForRead(SpatePath.parse(path)))
        .getContent()
        .getContent()
        .getExtentsList();
  }
}
