package io.spatefs.client.content;

import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens files for reading and writing. Metadata goes through a {@link SpateClient}, and bytes go
 * directly to a {@link BlobStore}. Thread-safe. Close it before the client.
 */
public final class FileContents implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileContents.class);
  private static final int MAX_PENDING_RELEASES = 256;
  private static final int CLOSE_TIMEOUT_SECONDS = 2;

  private static final ExecutorService RELEASE_THREADS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "spate-writer-release");
            thread.setDaemon(true);
            return thread;
          });

  private final SpateClient client;
  private final BlobStore blobStore;
  private final @Nullable RequestExecutor resumer;
  private final Semaphore releasePermits;

  public FileContents(SpateClient client, BlobStore blobStore) {
    this(client, blobStore, null, new Semaphore(MAX_PENDING_RELEASES));
  }

  /** Uses the directory {@code content.directory}. */
  public FileContents(SpateClient client, Settings settings) {
    this(client, new DirectoryBlobStore(settings));
  }

  private FileContents(
      SpateClient client,
      BlobStore blobStore,
      @Nullable RequestExecutor resumer,
      Semaphore releasePermits) {
    this.client = client;
    this.blobStore = blobStore;
    this.resumer = resumer;
    this.releasePermits = releasePermits;
  }

  /**
   * Returns a view whose n-th mutation has the id {@code (sessionId, n, timestampMicros)}.
   * Repeating a sequence of calls on a new view with the same arguments therefore takes effect
   * once.
   */
  public FileContents withRequestIds(long sessionId, long timestampMicros) {
    AtomicLong sequence = new AtomicLong();
    RequestExecutor executor =
        request ->
            client.resume(
                request
                    .setSessionId(sessionId)
                    .setSequence(sequence.incrementAndGet())
                    .setTimestampMicros(timestampMicros)
                    .build());
    return new FileContents(client, blobStore, executor, releasePermits);
  }

  public SpateClient getClient() {
    return client;
  }

  public BlobStore getBlobStore() {
    return blobStore;
  }

  /** Runs a mutation under the next request id of this view. */
  public ClientReply executeMutation(ClientRequest.Builder request) throws SpateException {
    return resumer == null ? client.execute(request) : resumer.execute(request);
  }

  public OpenFile openForRead(String path) throws IOException {
    FileSnapshot snapshot =
        FileSnapshot.decode(client.execute(Requests.openForRead(SpatePath.parse(path))));
    snapshot.requireReadable(path);
    return openSnapshot(snapshot);
  }

  /** Opens the result of an {@code OPEN_FOR_READ}. */
  public OpenFile openSnapshot(FileSnapshot snapshot) throws IOException {
    OpenFile file = new OpenFile(this, snapshot, null);
    try {
      file.openBlobs();
    } catch (IOException e) {
      file.close();
      throw e;
    }
    return file;
  }

  /** Creates an empty file and opens it for writing. */
  public OpenFile create(String path, int mode, boolean replace) throws SpateException {
    return openForWrite(Requests.create(SpatePath.parse(path), mode, replace));
  }

  public OpenFile openForWrite(String path) throws SpateException {
    return openForWrite(Requests.openForWrite(SpatePath.parse(path), false));
  }

  /** Opens a file with a {@code CREATE} or an {@code OPEN_FOR_WRITE} request. */
  public OpenFile openForWrite(ClientRequest.Builder request) throws SpateException {
    WriterRegistration writer = registerWriter(request);
    return new OpenFile(this, writer.getInitialSnapshot(), writer);
  }

  /** Waits briefly for the registrations of closed files to end. Those that do not will expire. */
  @Override
  public void close() {
    try {
      if (releasePermits.tryAcquire(
          MAX_PENDING_RELEASES, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        releasePermits.release(MAX_PENDING_RELEASES);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  WriterRegistration registerWriter(ClientRequest.Builder request) throws SpateException {
    return new WriterRegistration(this::executeMutation, request);
  }

  boolean isRepeatable() {
    return resumer != null;
  }

  /** Ends a registration in the background: it publishes nothing, so no caller has to wait. */
  void releaseWriter(WriterRegistration writer) {
    releasePermits.acquireUninterruptibly();
    RELEASE_THREADS.execute(
        () -> {
          try {
            writer.unregister(client::execute);
          } catch (SpateException | IllegalStateException e) {
            LOGGER.debug("a writer was not unregistered", e);
          } finally {
            releasePermits.release();
          }
        });
  }
}
