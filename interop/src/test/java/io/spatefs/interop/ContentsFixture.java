package io.spatefs.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.client.AttributeChanges;
import io.spatefs.client.SpateException;
import io.spatefs.client.content.GarbageCollector;
import io.spatefs.client.content.ManagedBlobStore;
import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Two users and a superuser on the shared cluster, with a directory of alice for each test. */
abstract class ContentsFixture {
  /** The size of the smallest file that uses the content directory. */
  static final int MIN_BLOB_BYTES = ExtentMap.MAX_INLINE_BYTES + 1;

  final String directory = "/contents-" + UUID.randomUUID();
  final String path = directory + "/f";
  TestCluster cluster;
  JavaDriver alice;
  JavaDriver bob;
  JavaDriver root;

  @BeforeEach
  void connectUsers() throws IOException {
    cluster = getCluster();
    alice = new JavaDriver(cluster.getUserConfig("alice"));
    bob = new JavaDriver(cluster.getUserConfig("bob"));
    root = new JavaDriver(cluster.getOperatorConfig());
    alice.client.mkdir(directory);
  }

  TestCluster getCluster() throws IOException {
    return TestCluster.getShared();
  }

  @AfterEach
  void disconnectUsers() {
    alice.close();
    bob.close();
    root.close();
  }

  final OpenFile createAndWrite(String text) throws IOException {
    OpenFile file = alice.contents.create(path, 0644, true);
    file.append(UTF_8.encode(text));
    return file;
  }

  final String readText(String filePath) throws IOException {
    return new String(alice.readFile(filePath), UTF_8);
  }

  final void setMode(int mode) throws IOException {
    alice.client.setAttributes(path, new AttributeChanges().setMode(mode));
  }

  final void collectGarbage(Duration retention) throws IOException {
    collectGarbage(retention, Duration.ofHours(1));
  }

  final void collectGarbage(Duration retention, Duration leaseTimeout) throws IOException {
    // Closed files are unpinned in the background.
    List.of(alice, bob, root).forEach(user -> user.contents.close());
    new GarbageCollector(root.client, root.contents.getBlobStore(), retention, leaseTimeout)
        .collectAll();
  }

  /** The closing of a file ends its registration and its pin in the background. */
  final void collectUntilNoBlobs(long fileId) throws IOException {
    while (!findBlobs(fileId).isEmpty()) {
      collectGarbage(Duration.ZERO);
    }
  }

  final boolean usesBucket() {
    return Settings.load(cluster.getOperatorConfig()).isSet(Setting.CONTENT_URL);
  }

  /** Returns the number of stored blobs for one that is being written. */
  final int countUnsealedBlob() {
    return usesBucket() ? 0 : 1;
  }

  /** Returns the lengths of the blobs of {@code fileId}, by their paths. */
  final Map<Path, Long> listBlobs(long fileId) throws IOException {
    ManagedBlobStore store = root.contents.getBlobStore().getManagedStore();
    Map<Path, Long> lengths = new TreeMap<>();
    store.listBlobs(
        (name, length, modified) -> {
          if (name.fileId() == fileId) {
            lengths.put(Path.of(store.getLocation(), name.formatPath()), length);
          }
          return true;
        });
    return lengths;
  }

  /** Omits the blobs that their writers have discarded, which in a bucket await the collector. */
  final List<Path> findBlobs(long fileId) throws IOException {
    if (usesBucket()) {
      root.contents.getBlobStore().beginDeletion().deleteAbandonedUploads(Duration.ofHours(1));
    }
    return List.copyOf(listBlobs(fileId).keySet());
  }

  /** Returns {@code text} with so many trailing spaces that it cannot be inline. */
  static String padText(String text) {
    return text + " ".repeat(MIN_BLOB_BYTES - text.length());
  }

  static byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }

  static void assertFailure(Status expected, ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOfSatisfying(
            SpateException.class, failure -> assertThat(failure.getStatus()).isEqualTo(expected));
  }
}
