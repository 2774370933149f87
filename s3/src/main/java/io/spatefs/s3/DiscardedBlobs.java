package io.spatefs.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spatefs.client.content.BlobName;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

/**
 * Lets a writer have its unpublished object deleted, although clients may delete nothing. The
 * object carries the hash of a secret, and the writer reveals that secret to the collector in the
 * name of an empty object, {@code discarded/XXX/FILE_ID-KEY/SECRET}.
 */
final class DiscardedBlobs {
  static final String PREFIX = "discarded/";

  private static final String HASH_KEY = "spate-writer";

  private DiscardedBlobs() {}

  static Map<String, String> createMetadata(String secret) {
    SdkChecksum hash = SdkChecksum.forAlgorithm(DefaultChecksumAlgorithm.SHA256);
    hash.update(secret.getBytes(UTF_8));
    return Map.of(HASH_KEY, HexFormat.of().formatHex(hash.getChecksumBytes()));
  }

  static boolean isWrittenWith(HeadObjectResponse object, String secret) {
    return object.metadata().entrySet().stream()
        .filter(entry -> entry.getKey().equalsIgnoreCase(HASH_KEY))
        .anyMatch(entry -> createMetadata(secret).containsValue(entry.getValue()));
  }

  static void addBlob(Bucket bucket, BlobName name, String secret) throws IOException {
    String path = PREFIX + name.formatPath() + "/" + secret;
    bucket.execute(
        "discard a blob", client -> bucket.writeText(client, path, "", /* replace= */ false));
  }

  /** An upload without a reply may still complete, so its record stays for {@code maxAge}. */
  static void deleteAll(Bucket bucket, Duration maxAge) throws IOException {
    bucket.listObjects(
        PREFIX,
        (path, record, age) -> {
          int slash = path.lastIndexOf('/');
          BlobName name =
              BlobName.parsePath(path.substring(PREFIX.length(), Math.max(PREFIX.length(), slash)));
          if (name == null || record.size() != 0) {
            // It is a user's object, or that of a cluster with a longer prefix.
            return true;
          }
          HeadObjectResponse blob = bucket.findObject(name.formatPath());
          if (blob != null && isWrittenWith(blob, path.substring(slash + 1))) {
            bucket.deleteObject(name.formatPath());
          }
          if (blob != null || age.compareTo(maxAge) >= 0) {
            bucket.deleteObject(path);
          }
          return true;
        });
  }
}
