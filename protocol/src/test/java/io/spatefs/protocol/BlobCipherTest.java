package io.spatefs.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.BlobSeal;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.KeyGrant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BlobCipherTest {
  private static final int BLOB_BYTES = 100_000;
  private static final ByteString SECRET = ByteString.copyFromUtf8("0123456789abcdef");

  @Test
  void grantsDecryptExactlyTheirExtent() {
    byte[] keystream = createKeystream(List.of(BlobCipher.createRootGrant(SECRET)), 0, BLOB_BYTES);
    Random random = new Random(1);
    for (int trial = 0; trial < 1000; trial++) {
      int alignment = random.nextBoolean() ? 1 : 4096;
      int start = random.nextInt(BLOB_BYTES) / alignment * alignment;
      int end =
          Math.min(
              BLOB_BYTES,
              start
                  + alignment
                      * (1 + random.nextInt((BLOB_BYTES / alignment) >> random.nextInt(4))));
      Extent restricted = restrictKeys(start, end, BLOB_BYTES);

      assertThat(restricted.getSeal().getSecret()).isEmpty();
      long offset = start;
      for (KeyGrant grant : restricted.getGrantsList()) {
        assertThat(grant.getBlobOffset()).isEqualTo(offset);
        offset += grant.getLength();
      }
      assertThat(Math.min(offset, BLOB_BYTES)).isEqualTo(end);
      assertThat(createKeystream(restricted.getGrantsList(), start, end - start))
          .isEqualTo(Arrays.copyOfRange(keystream, start, end));
    }
  }

  @Test
  void neverRepeatsKeystreamWithinBlob() {
    List<KeyGrant> root = List.of(BlobCipher.createRootGrant(SECRET));
    Set<ByteString> blocks = new HashSet<>();
    for (long base : List.of(0L, 1L << 32, 1L << 44, 1L << 49)) {
      ByteString keystream = ByteString.copyFrom(createKeystream(root, base, 1 << 16));
      for (int offset = 0; offset < keystream.size(); offset += 16) {
        assertThat(blocks.add(keystream.substring(offset, offset + 16))).isTrue();
      }
    }
  }

  @Test
  void describesHugeExtentInFewBytes() {
    long length = 100L << 30;
    assertThat(restrictKeys(0, length - 1, length).getSerializedSize()).isLessThan(6000);
  }

  private static Extent restrictKeys(long start, long end, long blobLength) {
    return new BlobCipher()
        .restrictKeys(
            Extent.newBuilder()
                .setBlobOffset(start)
                .setLength(end - start)
                .setSeal(BlobSeal.newBuilder().setLength(blobLength).setSecret(SECRET))
                .build());
  }

  private static byte[] createKeystream(List<KeyGrant> grants, long offset, int length) {
    byte[] keystream = new byte[length];
    new BlobCipher().applyKeystream(grants, offset, new byte[length], 0, keystream, 0, length);
    return keystream;
  }
}
