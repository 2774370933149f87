package io.spatefs.admin.content;

import io.spatefs.client.content.BlobName;
import io.spatefs.client.content.BlobStore;
import io.spatefs.client.content.DataRuns;
import io.spatefs.client.content.ManagedBlobStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Moves the stored bytes of blobs, of any format, into and out of any kind of store. */
public final class BlobCopies {
  private BlobCopies() {}

  public static InputStream openStream(ManagedBlobStore store, BlobName name) throws IOException {
    BlobStore.StoredBlob blob = store.openBlob(name.fileId(), name.key());
    return new InputStream() {
      private long position;

      @Override
      public int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
      }

      @Override
      public int read(byte[] destination, int start, int length) throws IOException {
        int count = blob.readAvailable(ByteBuffer.wrap(destination, start, length), position);
        position += count;
        return count == 0 && length > 0 ? -1 : count;
      }

      @Override
      public void close() throws IOException {
        blob.close();
      }
    };
  }

  /** Durably makes {@code bytes} the blob {@code name}, or changes nothing. */
  public static void replaceBlob(ManagedBlobStore store, BlobName name, InputStream bytes)
      throws IOException {
    try (BlobStore.WritableBlob blob = store.createReplacement(name.fileId(), name.key())) {
      for (byte[] buffer = bytes.readNBytes(DataRuns.BUFFER_BYTES);
          buffer.length > 0;
          buffer = bytes.readNBytes(DataRuns.BUFFER_BYTES)) {
        blob.append(ByteBuffer.wrap(buffer));
      }
      blob.seal();
    }
  }
}
