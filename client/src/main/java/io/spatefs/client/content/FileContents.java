package io.spatefs.client.content;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.OutcomeUnknownException;
import io.spatefs.client.Requests;
import io.spatefs.client.RetryableException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExternalSource;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens files for reading and writing. Metadata goes through a {@link SpateClient}, and bytes go
 * directly to a {@link BlobStore}. Thread-safe. Close it before the client.
 */
public final class FileContents implements AutoCloseable {
  private final SpateClient client;
  private final BlobStore blobStore;
  private final ClusterCheck clusterCheck;
  private final @Nullable RequestExecutor resumer;
  private final Leases leases;
  private volatile SourceOpener sourceOpener = SourceOpener.DIRECT;

  public FileContents(SpateClient client, BlobStore blobStore) {
    this(client, blobStore, Settings.DEFAULTS);
  }

  /** Uses {@code content.url} or {@code content.directory}. */
  public FileContents(SpateClient client, Settings settings) {
    this(client, BlobStores.openStore(settings), settings);
  }

  /** Renews open files often enough for the collector's timeouts in {@code settings}. */
  public FileContents(SpateClient client, BlobStore blobStore, Settings settings) {
    this(client, blobStore, new ClusterCheck(client), null, new Leases(client::execute, settings));
  }

  private FileContents(
      SpateClient client,
      BlobStore blobStore,
      ClusterCheck clusterCheck,
      @Nullable RequestExecutor resumer,
      Leases leases) {
    this.client = client;
    this.blobStore = clusterCheck.guardStore(blobStore);
    this.clusterCheck = clusterCheck;
    this.resumer = resumer;
    this.leases = leases;
  }

  /**
   * Returns a view whose n-th mutation has the id {@code (sessionId, n, timestampMicros)}.
   * Repeating a sequence of calls on a new view with the same arguments therefore takes effect
   * once.
   */
  public FileContents withRequestIds(long sessionId, long timestampMicros) {
    return withRequestIds(sessionId, timestampMicros, () -> 0);
  }

  /**
   * Like {@link #withRequestIds(long, long)}, but a repeated mutation fails with {@code
   * INVALID_ARGUMENT} unless {@code fingerprint}, a hash of the data so far, has its earlier value.
   */
  public FileContents withRequestIds(
      long sessionId, long timestampMicros, LongSupplier fingerprint) {
    AtomicLong sequence = new AtomicLong();
    RequestExecutor executor =
        request ->
            client.resume(
                request
                    .setSessionId(sessionId)
                    .setSequence(sequence.incrementAndGet())
                    .setTimestampMicros(timestampMicros)
                    .setFingerprint(fingerprint.getAsLong())
                    .build());
    return createView(client, executor);
  }

  /** Returns a view that follows links, with new request ids even if this one has fixed ones. */
  public FileContents withSymlinksFollowed() {
    return createView(client.withSymlinksFollowed(), null);
  }

  private FileContents createView(SpateClient viewClient, @Nullable RequestExecutor viewResumer) {
    FileContents view = new FileContents(viewClient, blobStore, clusterCheck, viewResumer, leases);
    view.setSourceOpener(sourceOpener);
    return view;
  }

  public SpateClient getClient() {
    return client;
  }

  /** Returns how often to renew whatever expires after {@code content.lease.timeout}. */
  public static Duration getRenewalInterval(Settings settings) {
    return Leases.getInterval(settings);
  }

  public BlobStore getBlobStore() {
    return blobStore;
  }

  /** Sets how the files that this object opens from now on open their adopted sources. */
  public void setSourceOpener(SourceOpener opener) {
    sourceOpener = opener;
  }

  /**
   * For a mount. Pins empty and small files too, because their readers continue from later
   * versions. Keeps the pins of the last closed files, so that opening one again costs no commit.
   * They end within half of {@code content.retention}, so they delay no collection of a later
   * deletion.
   */
  public void enableMountPins() {
    leases.enableMountPins();
  }

  /** Tells a mount's pins that the file {@code fileId} has lost a name. */
  public void recordRemoval(long fileId) {
    leases.releaseRetainedPin(fileId);
  }

  SourceOpener getSourceOpener() {
    return sourceOpener;
  }

  /** Returns the adopted source that holds bytes of {@code snapshot}. A file has one at most. */
  public @Nullable ExternalSource findSource(FileSnapshot snapshot) throws SpateException {
    Deque<Extent> extents = new ArrayDeque<>(snapshot.getExtents());
    while (!extents.isEmpty()) {
      Extent extent = extents.removeLast();
      if (ExtentMap.isExternal(extent)) {
        return extent.getSource();
      }
      if (extent.hasPage() && !extent.getPage().getSourceFree()) {
        extents.addAll(ContentCalls.readPage(client, extent.getPage()).getExtentsList());
      }
    }
    return null;
  }

  /** Runs a mutation under the next request id of this view. */
  public ClientReply executeMutation(ClientRequest.Builder request) throws SpateException {
    return resumer == null ? client.execute(request) : resumer.execute(request);
  }

  /**
   * Like {@link #executeMutation}, for a step that follows a transfer of any duration and that
   * takes effect at most once under any ids. It gets a new id if that of this view has expired.
   */
  ClientReply executeFinalStep(ClientRequest.Builder request) throws SpateException {
    try {
      return executeMutation(request.clone());
    } catch (OutcomeUnknownException e) {
      if (!isRepeatable() || !e.isExpired()) {
        throw e;
      }
    }
    try {
      return client.execute(request);
    } catch (OperationFailedException | RetryableException e) {
      throw UnresolvedAttempts.createUnknownOutcome(e);
    }
  }

  public OpenFile openForRead(String path) throws IOException {
    FileSnapshot snapshot =
        FileSnapshot.decode(client.execute(Requests.openWithInlineBlobs(SpatePath.parse(path))));
    snapshot.requireReadable(path);
    return openSnapshot(snapshot);
  }

  /** Opens the result of an {@code OPEN_FOR_READ}. */
  public OpenFile openSnapshot(FileSnapshot snapshot) throws IOException {
    return openSnapshot(snapshot, /* checkBlobs= */ true);
  }

  /** Without {@code checkBlobs}, a blob is not opened until it is read. */
  public OpenFile openSnapshot(FileSnapshot snapshot, boolean checkBlobs) throws IOException {
    OpenFile file = new OpenFile(this, snapshot, null);
    try {
      file.awaitFirstPin();
      if (checkBlobs) {
        file.openBlobs();
      }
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
    OpenFile file = openWriteOnly(request);
    try {
      file.awaitFirstPin();
    } catch (SpateException e) {
      // Any other exception would promise that the file was neither created nor truncated.
      throw new OutcomeUnknownException("the file was opened but not pinned: " + e.getMessage());
    }
    return file;
  }

  /**
   * Like {@link #openForWrite(ClientRequest.Builder)}, without the commit for a pin. Reading the
   * file needs {@link OpenFile#awaitPin} first.
   */
  public OpenFile openWriteOnly(ClientRequest.Builder request) throws SpateException {
    WriterRegistration writer = registerWriter(request);
    return new OpenFile(this, FileSnapshot.decode(writer.getInitialReply()), writer);
  }

  /**
   * Creates a file from {@code source} with {@code create}, a {@code CREATE} request whose checks
   * are made before any byte is read. A failure or a crash leaves the path as it was.
   */
  public void upload(ClientRequest.Builder create, InputStream source) throws IOException {
    new Upload(this, create).complete(source);
  }

  /** Waits briefly for the registrations of closed files to end. Those that do not will expire. */
  @Override
  public void close() {
    leases.awaitRequests();
  }

  WriterRegistration registerWriter(ClientRequest.Builder request) throws SpateException {
    // Loaded now, so that the first write needs no request and succeeds during an outage.
    clusterCheck.loadIdentity();
    WriterRegistration writer = new WriterRegistration(this, request);
    clusterCheck.observeRegistration(writer.getInitialReply().getContent());
    leases.addWriter(writer);
    return writer;
  }

  boolean isRepeatable() {
    return resumer != null;
  }

  Leases getLeases() {
    return leases;
  }
}
