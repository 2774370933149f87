package io.spatefs.client.content;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The blobs that one open file holds open, so that they stay readable if the file is deleted. */
final class FileBlobs {
  private final BlobStore store;
  private final long fileId;
  private final Map<ByteString, BlobStore.Blob> openBlobs = new HashMap<>();

  /** Blobs created here that certainly no entry references. */
  private final Set<ByteString> unpublishedKeys = new HashSet<>();

  FileBlobs(BlobStore store, long fileId) {
    this.store = store;
    this.fileId = fileId;
  }

  BlobStore.WritableBlob createBlob(ByteString key) throws IOException {
    BlobStore.WritableBlob blob = store.createBlob(fileId, key);
    openBlobs.put(key, blob);
    unpublishedKeys.add(key);
    return blob;
  }

  BlobStore.Blob getBlob(ByteString key) throws IOException {
    BlobStore.Blob blob = openBlobs.get(key);
    if (blob == null) {
      blob = store.openBlob(fileId, key);
      openBlobs.put(key, blob);
    }
    return blob;
  }

  /** Leaves the deletion of the blobs of {@code extents} to the collector. */
  void markPublished(List<Extent> extents) {
    unpublishedKeys.removeAll(ExtentMap.collectKeys(extents));
  }

  /** Closes the blobs that {@code extents} do not use, and deletes them if they are unpublished. */
  void retainBlobs(List<Extent> extents) throws IOException {
    Set<ByteString> unusedKeys = new HashSet<>(openBlobs.keySet());
    unusedKeys.removeAll(ExtentMap.collectKeys(extents));
    for (ByteString key : unusedKeys) {
      requireNonNull(openBlobs.remove(key)).close();
      if (unpublishedKeys.remove(key)) {
        store.deleteBlob(fileId, key);
      }
    }
  }
}
