package io.spatefs.client.content;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** A blob of a {@link DirectoryBlobStore}. It holds a descriptor only while its pool has room. */
final class BlobFile implements BlobStore.WritableBlob, BlobStore.StoredBlob {
  /** The disk works while more is appended, so the sync of a seal has about this much left. */
  static final long WRITEBACK_BYTES = 16 << 20;

  private static final Executor SYNC_THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("spate-sync", /* daemon= */ true));

  private final Path path;
  private final NameSyncer nameSyncer;
  private final PooledChannel channel;
  private volatile State state;
  private volatile long length;
  private volatile long syncedLength;

  /** The kernel reports a failed writeback only once, so {@link #seal} must repeat it. */
  private volatile @Nullable IOException syncFailure;

  private CompletableFuture<?> writeback = CompletableFuture.completedFuture(null);

  private enum State {
    ABSENT,
    WRITABLE,
    SEALED
  }

  interface NameSyncer {
    void syncName(Path blob) throws IOException;
  }

  private BlobFile(PooledChannel.Pool pool, Path path, NameSyncer nameSyncer, State state) {
    this.path = path;
    this.nameSyncer = nameSyncer;
    this.state = state;
    channel = new PooledChannel(pool, this::openChannel, this::syncBeforeEviction);
  }

  /** Opens the blob at {@code path}, or else, with {@code create}, creates it. */
  static BlobFile open(PooledChannel.Pool pool, Path path, NameSyncer nameSyncer, boolean create)
      throws IOException {
    BlobFile blob = new BlobFile(pool, path, nameSyncer, create ? State.ABSENT : State.SEALED);
    blob.channel.runTask(opened -> {});
    return blob;
  }

  @Override
  public void readFully(ByteBuffer destination, long position) throws IOException {
    long end = position + destination.remaining();
    readAvailable(destination, position);
    if (destination.hasRemaining()) {
      throw createDamagedException("is shorter than " + end + " bytes");
    }
  }

  @Override
  public int readAvailable(ByteBuffer destination, long position) throws IOException {
    int start = destination.position();
    channel.runTask(
        opened -> {
          int count = 0;
          while (count >= 0 && destination.hasRemaining()) {
            count = opened.read(destination, position + destination.position() - start);
          }
        });
    return destination.position() - start;
  }

  @Override
  public synchronized long append(ByteBuffer source) throws IOException {
    long offset = length;
    channel.runTask(
        opened -> {
          while (source.hasRemaining()) {
            length = length + opened.write(source, length);
          }
        });
    if (length - syncedLength >= WRITEBACK_BYTES && writeback.isDone()) {
      writeback = startSync(() -> channel.runTask(this::syncData));
    }
    return offset;
  }

  @Override
  public void prepareDeletion() throws IOException {
    channel.acquire();
  }

  @Override
  public synchronized void seal() throws IOException {
    channel.runTask(
        opened -> {
          if (state == State.WRITABLE) {
            state = State.SEALED;
            makeReadOnly();
          }
          opened.force(true);
          syncedLength = length;
        });
    writeback.join();
    IOException failure = syncFailure;
    if (failure != null) {
      throw failure;
    }
    nameSyncer.syncName(path);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void makeReadOnly() throws IOException {
    try {
      // The umask does not apply to a chmod.
      DirectoryBlobStore.setMode(path, DirectoryBlobStore.BLOB_MODE);
    } catch (NoSuchFileException e) {
      // Its writer's registration has ended, which the commit reports.
    }
  }

  private FileChannel openChannel() throws IOException {
    if (state == State.ABSENT) {
      FileChannel created =
          FileChannel.open(
              path,
              Set.of(CREATE_NEW, READ, WRITE),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      state = State.WRITABLE;
      return created;
    }
    // In place of a blob, a link would disclose a file of the reader, and a FIFO would block it.
    if (!Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS).isRegularFile()) {
      throw createDamagedException("is not a regular file");
    }
    return state == State.WRITABLE
        ? FileChannel.open(path, READ, WRITE, NOFOLLOW_LINKS)
        : FileChannel.open(path, READ, NOFOLLOW_LINKS);
  }

  /** A later descriptor might not learn of a writeback that failed while there was none. */
  private void syncBeforeEviction(FileChannel evicted) {
    if (syncedLength < length) {
      // On another thread, because an interrupt of the evicting one would fail this blob.
      startSync(() -> syncData(evicted)).join();
    }
  }

  private void syncData(FileChannel opened) throws IOException {
    long coveredLength = length;
    opened.force(false);
    syncedLength = coveredLength;
  }

  private interface Sync {
    void run() throws IOException;
  }

  private CompletableFuture<Void> startSync(Sync sync) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            sync.run();
          } catch (IOException e) {
            syncFailure = e;
          }
        },
        SYNC_THREADS);
  }

  private ContentException createDamagedException(String defect) {
    return new ContentException(
        ContentException.Kind.DAMAGED, "a blob in " + path.getParent() + " " + defect);
  }
}
