package io.spatefs.s3;

import com.google.protobuf.ByteString;
import io.spatefs.client.content.BlobName;
import io.spatefs.client.content.BlobStore.Blob;
import io.spatefs.client.content.BlobStore.WritableBlob;
import io.spatefs.client.content.BlobStores;
import io.spatefs.client.content.ManagedBlobStore;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.testing.FaultProxy;
import io.spatefs.testing.MinioServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** An initialized store with a new prefix on MinIO, behind a fault proxy. */
@Timeout(300)
abstract class BucketFixture {
  static final int SMALL_BYTES = 100_000;
  static final int MULTIPART_BYTES = (int) MultipartUpload.FIRST_PART_BYTES + 12_345;
  static final String BLOB_PATH = "/[0-9a-f]{3}/\\d+-\\w{32}";

  final BlobName name = createName(1);
  FaultProxy proxy;
  Settings settings;
  ManagedBlobStore store;

  /** Bypasses the proxy. */
  Bucket bucket;

  @BeforeEach
  void initializeStore() throws IOException {
    MinioServer server = MinioServer.getShared();
    proxy = new FaultProxy(server.getEndpoint());
    Settings direct =
        Settings.DEFAULTS
            .with(Setting.CONTENT_URL, MinioServer.createUrl())
            .with(Setting.CONTENT_S3_ENDPOINT, server.getEndpoint());
    bucket = new Bucket(BucketOptions.fromSettings(direct));
    settings = direct.with(Setting.CONTENT_S3_ENDPOINT, proxy.getEndpoint());
    store = BlobStores.openStore(settings);
    store.initialize();
  }

  @AfterEach
  void closeProxy() throws IOException {
    if (proxy != null) {
      proxy.close();
    }
  }

  /** Returns the same store for a client that soon stops repeating a request. */
  final ManagedBlobStore openWithShortDeadline() {
    return BlobStores.openStore(settings.with(Setting.CLIENT_DEADLINE, "100ms"));
  }

  static BlobName createName(int fileId) {
    return new BlobName(fileId, ByteString.copyFrom(createBytes(16, fileId)));
  }

  static byte[] createBytes(int length, int seed) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  final WritableBlob stageBlob(BlobName blobName, byte[] bytes) throws IOException {
    WritableBlob blob = store.createBlob(blobName.fileId(), blobName.key());
    for (int start = 0; start < bytes.length; start += SMALL_BYTES) {
      blob.append(ByteBuffer.wrap(bytes, start, Math.min(SMALL_BYTES, bytes.length - start)));
    }
    return blob;
  }

  final void writeBlob(BlobName blobName, byte[] bytes) throws IOException {
    try (WritableBlob blob = stageBlob(blobName, bytes)) {
      blob.seal();
    }
  }

  final byte[] readBlob(BlobName blobName, int length) throws IOException {
    try (Blob blob = store.openBlob(blobName.fileId(), blobName.key())) {
      return readRange(blob, 0, length);
    }
  }

  static byte[] readRange(Blob blob, long position, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    blob.readFully(bytes, position);
    return bytes.array();
  }

  final List<BlobName> listBlobs() throws IOException {
    List<BlobName> names = new ArrayList<>();
    store.listBlobs((listed, length, modified) -> names.add(listed));
    return names;
  }

  final List<String> listPaths(String pathPrefix) throws IOException {
    List<String> paths = new ArrayList<>();
    bucket.listObjects(pathPrefix, (path, object, age) -> paths.add(path));
    return paths;
  }

  final List<software.amazon.awssdk.services.s3.model.MultipartUpload> listUploads()
      throws IOException {
    return bucket
        .execute(
            "list uploads",
            client ->
                client.listMultipartUploads(
                    request ->
                        request.bucket(bucket.getName()).prefix(bucket.getKey(name.formatPath()))))
        .uploads();
  }
}
