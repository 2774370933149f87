package io.spatefs.s3;

import com.google.protobuf.ByteString;
import io.spatefs.client.content.BlobName;
import io.spatefs.client.content.BlobStore;
import io.spatefs.client.content.ClusterMarker;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/**
 * Deletes blobs in batches, unless a restore has replaced the cluster's marker. Thread-safe.
 *
 * <p>A batch is signed, then announced by an intent object, then checked against the marker, and
 * then sent. A restore replaces the marker, and then waits for the intents. So either the check
 * fails, or the restore sees the intent. That of a killed collector expires with the signature.
 */
final class FencedDeleter implements BlobStore.Deleter {
  static final String INTENT_PREFIX = "deletions/";

  private static final Pattern INTENT_PATH = Pattern.compile(INTENT_PREFIX + "[0-9a-f-]{36}");

  /** S3 accepts a signature for 15 minutes, and the signer's clock may be as far ahead. */
  private static final Duration INTENT_LIFETIME = Duration.ofMinutes(31);

  private static final Duration INTENT_POLL_INTERVAL = Duration.ofMillis(200);
  private static final int INTENT_POLL_COUNT = 25;

  /** S3 takes 1,000 keys. Smaller batches divide a page of garbage records among threads. */
  private static final int BATCH_SIZE = 250;

  private final Bucket bucket;
  private final @Nullable String markerText;
  private final Batcher<BlobName> batches = new Batcher<>(BATCH_SIZE, this::deleteBatch);

  FencedDeleter(Bucket bucket, @Nullable String markerText) {
    this.bucket = bucket;
    this.markerText = markerText;
  }

  /** Waits a few seconds until no announced batch can take effect, and otherwise throws. */
  static void awaitDeletions(Bucket bucket) throws IOException {
    for (int pollCount = 0; ; pollCount++) {
      List<Duration> ages = new ArrayList<>();
      listIntents(bucket, (path, object, age) -> ages.add(age));
      Duration remaining =
          INTENT_LIFETIME.minus(ages.stream().min(Duration::compareTo).orElse(INTENT_LIFETIME));
      if (remaining.compareTo(Duration.ZERO) <= 0) {
        return;
      }
      if (pollCount == INTENT_POLL_COUNT) {
        throw new IOException(
            ("a collector of the previous cluster may still delete blobs: repeat this command in"
                    + " %d minutes or, if no such collector exists, delete the objects in %s/%s")
                .formatted(remaining.toMinutes() + 1, bucket.getUrl(), INTENT_PREFIX));
      }
      try {
        Thread.sleep(INTENT_POLL_INTERVAL.toMillis());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while a collector was deleting blobs");
      }
    }
  }

  @Override
  public int getBatchSize() {
    return BATCH_SIZE;
  }

  @Override
  public boolean deleteBlob(long fileId, ByteString key) throws IOException {
    return deleteBlobs(List.of(new BlobName(fileId, key))) > 0;
  }

  @Override
  public int deleteBlobs(List<BlobName> names) throws IOException {
    for (int start = 0; start < names.size(); start += BATCH_SIZE) {
      batches.submitItems(names.subList(start, Math.min(names.size(), start + BATCH_SIZE)));
    }
    return names.size();
  }

  @Override
  public void requireValid() throws IOException {
    bucket.execute("delete blobs", this::requireSameMarker);
  }

  @Override
  public void deleteAbandonedUploads(Duration maxAge) throws IOException {
    DiscardedBlobs.deleteAll(bucket, maxAge);
    listIntents(
        bucket,
        (path, object, age) -> {
          if (age.compareTo(INTENT_LIFETIME) > 0) {
            bucket.deleteObject(path);
          }
          return true;
        });
    MultipartUpload.abortOldUploads(bucket, maxAge);
  }

  /** Skips a user's objects, and those of a cluster with a longer prefix. */
  private static void listIntents(Bucket bucket, Bucket.ObjectVisitor visitor) throws IOException {
    bucket.listObjects(
        INTENT_PREFIX,
        (path, object, age) -> {
          boolean intent = object.size() == 0 && INTENT_PATH.matcher(path).matches();
          return !intent || visitor.visitObject(path, object, age);
        });
  }

  private void deleteBatch(List<BlobName> names) throws IOException {
    List<ObjectIdentifier> objects =
        names.stream()
            .map(name -> ObjectIdentifier.builder().key(bucket.getKey(name.formatPath())).build())
            .toList();
    List<String> endedIntents = new ArrayList<>();
    DeleteObjectsResponse response;
    try {
      response = bucket.execute("delete blobs", client -> sendBatch(client, objects, endedIntents));
    } finally {
      for (String intent : endedIntents) {
        bucket.deleteObject(intent);
      }
    }
    // The reply has status 200 whatever became of each key.
    for (S3Error error : response.errors()) {
      if (!"NoSuchKey".equals(error.code())) {
        throw new IOException(
            "cannot delete %d of %d blobs in content.url %s: %s"
                .formatted(response.errors().size(), names.size(), bucket.getUrl(), error.code()));
      }
    }
  }

  /** Adds the attempt's intent to {@code endedIntents}, unless the batch may still take effect. */
  private DeleteObjectsResponse sendBatch(
      S3Client client, List<ObjectIdentifier> objects, List<String> endedIntents)
      throws IOException {
    String intent = INTENT_PREFIX + UUID.randomUUID();
    Runnable announcement =
        () -> {
          bucket.writeText(client, intent, "", /* replace= */ false);
          endedIntents.add(intent);
          requireSameMarker(client);
          endedIntents.remove(intent);
        };
    try {
      DeleteObjectsResponse response =
          client.deleteObjects(
              request ->
                  request
                      .bucket(bucket.getName())
                      .delete(delete -> delete.objects(objects))
                      .overrideConfiguration(
                          options ->
                              options.putExecutionAttribute(
                                  S3Clients.BEFORE_TRANSMISSION, announcement)));
      if (response.deleted().isEmpty() && response.errors().isEmpty()) {
        throw new IOException("the reply has no result for any key");
      }
      endedIntents.add(intent);
      return response;
    } catch (SdkException e) {
      if (Bucket.isRefusal(e) || Bucket.hasCode(e, "SlowDown")) {
        endedIntents.add(intent);
      }
      throw e;
    }
  }

  private boolean requireSameMarker(S3Client client) {
    if (!Objects.equals(bucket.readText(client, ClusterMarker.FILE_NAME), markerText)) {
      throw SdkClientException.create(
          ClusterMarker.FILE_NAME + " has changed: the blobs were restored or reassigned");
    }
    return true;
  }
}
