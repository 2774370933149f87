package io.spatefs.protocol;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.KeyGrant;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts blobs so that any range of bytes can be disclosed without the others. Not thread-safe.
 *
 * <p>Each 4 KiB of a blob is encrypted by AES-128-CTR with its own key. These keys are the leaves
 * of a binary tree, in which the halves of a key's SHA-256 are its children (the GGM construction).
 * A range is disclosed as the nodes that cover its whole leaves, plus the keystream of the rest.
 */
public final class BlobCipher {
  public static final int SECRET_BYTES = 16;

  private static final int LEAF_BYTES = 4096;
  private static final int AES_BLOCK_BYTES = 16;
  private static final int ROOT_LEVEL = getLevel(ExtentMap.MAX_FILE_SIZE);
  private static final IvParameterSpec ZERO_IV = new IvParameterSpec(new byte[AES_BLOCK_BYTES]);

  private final MessageDigest sha256;
  private final Cipher aes;

  /** The two children of each node on the path from {@link #pathRoot} to the last derived key. */
  private final byte[][] children = new byte[ROOT_LEVEL + 1][];

  private final long[] nodeIndexes = new long[ROOT_LEVEL + 1];
  private KeyGrant pathRoot = KeyGrant.getDefaultInstance();

  public BlobCipher() {
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
      aes = Cipher.getInstance("AES/CTR/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the grant of a whole blob. */
  public static KeyGrant createRootGrant(ByteString secret) {
    return KeyGrant.newBuilder().setLength(ExtentMap.MAX_FILE_SIZE).setKey(secret).build();
  }

  /** Returns the grants that decrypt {@code extent}, as it is stored or as a reader gets it. */
  public static List<KeyGrant> getGrants(Extent extent) {
    return extent.getGrantsCount() > 0
        ? extent.getGrantsList()
        : List.of(createRootGrant(extent.getSeal().getSecret()));
  }

  /** Returns whether the secret in {@code extent} would decrypt more than the extent. */
  public static boolean isPartial(Extent extent) {
    return extent.hasSeal() && extent.getLength() != extent.getSeal().getLength();
  }

  /** Returns {@code extent} with grants for its own bytes in place of the blob's secret. */
  public Extent restrictKeys(Extent extent) {
    KeyGrant root = createRootGrant(extent.getSeal().getSecret());
    Extent.Builder restricted = extent.toBuilder();
    restricted.getSealBuilder().clearSecret();
    long end = extent.getBlobOffset() + extent.getLength();
    // The keystream after the end of the blob encrypts nothing.
    long limit = end == extent.getSeal().getLength() ? 2 * Math.max(end, LEAF_BYTES) : end;
    for (long offset = extent.getBlobOffset(); offset < end; ) {
      KeyGrant.Builder grant = KeyGrant.newBuilder().setBlobOffset(offset);
      long length = Long.highestOneBit(Math.min(limit, ExtentMap.MAX_FILE_SIZE) - offset);
      length = offset == 0 ? length : Math.min(length, Long.lowestOneBit(offset));
      if (length >= LEAF_BYTES) {
        grant.setKey(ByteString.copyFrom(deriveKey(root, getLevel(length), offset).getEncoded()));
      } else {
        length = Math.min(end - offset, LEAF_BYTES - offset % LEAF_BYTES);
        byte[] keystream = new byte[(int) length];
        applyKeystream(List.of(root), offset, keystream, 0, keystream, 0, keystream.length);
        grant.setKeystream(ByteString.copyFrom(keystream));
      }
      restricted.addGrants(grant.setLength(length));
      offset += length;
    }
    return restricted.build();
  }

  /** Encrypts or decrypts the {@code length} bytes at {@code blobOffset} of a blob. */
  public void applyKeystream(
      List<KeyGrant> grants,
      long blobOffset,
      byte[] input,
      int inputStart,
      byte[] output,
      int outputStart,
      int length) {
    for (int done = 0; done < length; ) {
      long offset = blobOffset + done;
      KeyGrant grant = findGrant(grants, offset);
      int grantOffset = (int) ((offset - grant.getBlobOffset()) % LEAF_BYTES);
      int count =
          (int) Math.min(length - done, Math.min(grant.getLength(), LEAF_BYTES) - grantOffset);
      if (grant.hasKeystream()) {
        ByteString keystream = grant.getKeystream();
        for (int index = 0; index < count; index++) {
          output[outputStart + done + index] =
              (byte) (input[inputStart + done + index] ^ keystream.byteAt(grantOffset + index));
        }
      } else {
        try {
          seekInLeaf(deriveKey(grant, 0, offset), grantOffset);
          aes.update(input, inputStart + done, count, output, outputStart + done);
        } catch (GeneralSecurityException e) {
          throw new IllegalStateException(e);
        }
      }
      done += count;
    }
  }

  private void seekInLeaf(SecretKeySpec key, int leafOffset) throws GeneralSecurityException {
    if (leafOffset == 0) {
      aes.init(Cipher.ENCRYPT_MODE, key, ZERO_IV);
    } else {
      byte[] counter = new byte[AES_BLOCK_BYTES];
      counter[AES_BLOCK_BYTES - 1] = (byte) (leafOffset / AES_BLOCK_BYTES);
      aes.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
      aes.update(new byte[leafOffset % AES_BLOCK_BYTES]);
    }
  }

  /** Returns the node at {@code level} above {@code offset}. Sequential calls share their path. */
  private SecretKeySpec deriveKey(KeyGrant grant, int level, long offset) {
    if (!grant.equals(pathRoot)) {
      Arrays.fill(nodeIndexes, -1);
    }
    pathRoot = grant;
    byte[] keys = grant.getKey().toByteArray();
    int keyStart = 0;
    long leafIndex = offset / LEAF_BYTES;
    for (int parent = getLevel(grant.getLength()); parent > level; parent--) {
      if (nodeIndexes[parent] != leafIndex >>> parent) {
        nodeIndexes[parent] = leafIndex >>> parent;
        sha256.update(keys, keyStart, SECRET_BYTES);
        children[parent] = sha256.digest();
      }
      keys = children[parent];
      keyStart = (int) ((leafIndex >>> (parent - 1)) & 1) * SECRET_BYTES;
    }
    return new SecretKeySpec(keys, keyStart, SECRET_BYTES, "AES");
  }

  private static KeyGrant findGrant(List<KeyGrant> grants, long offset) {
    for (KeyGrant grant : grants) {
      if (offset >= grant.getBlobOffset() && offset - grant.getBlobOffset() < grant.getLength()) {
        return grant;
      }
    }
    throw new IllegalArgumentException("no grant covers the blob offset " + offset);
  }

  private static int getLevel(long nodeBytes) {
    return Long.numberOfTrailingZeros(nodeBytes / LEAF_BYTES);
  }
}
