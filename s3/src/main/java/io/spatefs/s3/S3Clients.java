package io.spatefs.s3;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * The SDK's clients, with its default credentials and region. They last as long as the process,
 * because Hadoop opens many file systems and a blob store is never closed.
 */
final class S3Clients {
  /** Runs after its request has been signed. If it throws, the request is not sent. */
  static final ExecutionAttribute<Runnable> BEFORE_TRANSMISSION =
      new ExecutionAttribute<>("SpateBeforeTransmission");

  private static final int MAX_CONNECTION_COUNT = 256;
  private static final Map<Key, S3Client> CLIENTS = new ConcurrentHashMap<>();

  private record Key(@Nullable URI endpoint, Duration timeout) {}

  private S3Clients() {}

  static S3Client getClient(BucketOptions options) {
    return CLIENTS.computeIfAbsent(
        new Key(options.endpoint(), options.timeout()), S3Clients::createClient);
  }

  private static S3Client createClient(Key key) {
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(MAX_CONNECTION_COUNT)
                    .connectionTimeout(key.timeout)
                    .socketTimeout(key.timeout)
                    .expectContinueEnabled(false))
            // Other providers lack the SDK's newer checksums. TLS, or else the signature, covers
            // an upload, and a blob has its own checksums for a download.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .addPlugin(LegacyMd5Plugin.create())
            // Bucket repeats requests until a deadline, with the reading of their replies.
            .overrideConfiguration(
                configuration ->
                    configuration
                        .retryStrategy(AwsRetryStrategy.doNotRetry())
                        .addExecutionInterceptor(new TransmissionHook()));
    if (key.endpoint != null) {
      builder.endpointOverride(key.endpoint).forcePathStyle(true);
    }
    return builder.build();
  }

  private static final class TransmissionHook implements ExecutionInterceptor {
    @Override
    public void beforeTransmission(
        Context.BeforeTransmission context, ExecutionAttributes attributes) {
      attributes.getOptionalAttribute(BEFORE_TRANSMISSION).ifPresent(Runnable::run);
    }
  }
}
