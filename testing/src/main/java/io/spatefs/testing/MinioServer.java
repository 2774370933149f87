package io.spatefs.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One MinIO server on loopback for each JVM, with one bucket. {@code SPATE_TEST_MINIO} names its
 * program. The build gives all tests the {@code AWS_} variables, which its processes inherit.
 */
public final class MinioServer {
  public static final String BUCKET = "spate";

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static @Nullable MinioServer shared;

  private final Path directory = Files.createTempDirectory("spate-minio");
  private final String address = TestPorts.findFreeAddresses(1).get(0);
  private final Process process;

  private MinioServer(String program) throws IOException {
    Files.createDirectories(directory.resolve("data").resolve(BUCKET));
    ProcessBuilder builder =
        new ProcessBuilder(
                program,
                "server",
                "--address=" + address,
                "--certs-dir=" + directory.resolve("certs"),
                directory.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER", System.getenv("AWS_ACCESS_KEY_ID"),
                "MINIO_ROOT_PASSWORD", System.getenv("AWS_SECRET_ACCESS_KEY"),
                "MINIO_UPDATE", "off",
                "MINIO_BROWSER", "off",
                "MINIO_CI_CD", "on"));
    process = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopProcess));
    long startNanos = System.nanoTime();
    while (!isReady()) {
      if (!process.isAlive() || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
        throw new IOException("MinIO did not start: " + Files.readString(directory.resolve("log")));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Without the program, skips the test or, if {@code CI} is set, fails it. */
  public static synchronized MinioServer getShared() throws IOException {
    if (shared == null) {
      String program = System.getenv("SPATE_TEST_MINIO");
      String problem = "SPATE_TEST_MINIO does not name MinIO's server";
      assertTrue(program != null || System.getenv("CI") == null, problem);
      assumeTrue(program != null, problem);
      assertEquals(
          "true",
          System.getenv("AWS_EC2_METADATA_DISABLED"),
          "AWS_EC2_METADATA_DISABLED; run the tests with run-tests or Maven");
      shared = new MinioServer(program);
    }
    return shared;
  }

  /** Returns a value for {@code content.s3.endpoint}. */
  public URI getEndpoint() {
    return URI.create("http://" + address);
  }

  /** Returns a value for {@code content.url} with a new prefix. */
  public static String createUrl() {
    return "s3://" + BUCKET + "/" + UUID.randomUUID();
  }

  private boolean isReady() throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) getEndpoint().resolve("/minio/health/cluster").toURL().openConnection();
    connection.setReadTimeout((int) START_TIMEOUT.toMillis());
    try {
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException e) {
      return false;
    } finally {
      connection.disconnect();
    }
  }

  private void stopProcess() {
    process.destroyForcibly().onExit().join();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
