package io.spatefs.bench.target;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.spatefs.bench.report.LatencyRecorder;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs operations as the blocking system calls that a program would make. Thread-safe. */
final class SystemCalls {
  private static final int DIRECTORY_TYPE_BIT = 0040000;

  private final int umask;
  private volatile @Nullable LatencyRecorder recorder;

  private interface Call<T> {
    T run() throws IOException;
  }

  SystemCalls() throws IOException {
    umask =
        Integer.parseInt(
            Files.readString(Path.of("/proc/self/status"))
                .replaceFirst("(?s).*\nUmask:\\s*(\\d+).*", "$1"),
            8);
  }

  void startRecording(LatencyRecorder callRecorder) {
    recorder = callRecorder;
  }

  /** A method of the JDK counts as one call, although it may make several. */
  private <T> T timeCall(OperationKind kind, Call<T> call) throws IOException {
    long startNanos = System.nanoTime();
    try {
      return call.run();
    } finally {
      LatencyRecorder callRecorder = recorder;
      if (callRecorder != null) {
        callRecorder.recordCompletion(kind, startNanos, System.nanoTime());
      }
    }
  }

  private void closeDescriptor(OperationKind kind, Closeable descriptor) throws IOException {
    timeCall(
        kind,
        () -> {
          descriptor.close();
          return descriptor;
        });
  }

  Result execute(Path mountPoint, Operation operation) {
    try {
      return makeCalls(mountPoint, operation);
    } catch (IOException e) {
      return toResult(e);
    } catch (DirectoryIteratorException e) {
      return toResult(requireNonNull(e.getCause()));
    }
  }

  private Result makeCalls(Path mountPoint, Operation operation) throws IOException {
    Path path = Path.of(mountPoint.toString(), operation.path().toString());
    switch (operation.kind()) {
      case STAT, DIRECTORY_TIME -> {
        return Result.of(statEntry(path));
      }
      case LIST -> {
        Listing listing = new Listing(false);
        for (Path child : listChildren(path)) {
          listing.addEntry(
              ByteString.copyFromUtf8(String.valueOf(child.getFileName())), ByteString.EMPTY);
        }
        return Result.of(listing);
      }
      case CREATE -> createEntry(path, EntryType.FILE, operation.getCreationMode());
      case MKDIR -> createEntry(path, EntryType.DIRECTORY, operation.getCreationMode());
      case MKDIRS -> makeDirectories(path, operation.getCreationMode());
      case RENAME ->
          timeCall(
              operation.kind(),
              () -> Files.move(path, resolveDestination(mountPoint, operation), ATOMIC_MOVE));
      case LINK ->
          timeCall(
              operation.kind(),
              () -> Files.createLink(resolveDestination(mountPoint, operation), path));
      case SETATTR -> changeMode(path, requireNonNull(operation.mode()));
      case DELETE -> deleteEntry(path, operation.recursive());
    }
    return Result.of(Status.OK);
  }

  private static Path resolveDestination(Path mountPoint, Operation operation) {
    return Path.of(mountPoint.toString(), requireNonNull(operation.destination()).toString());
  }

  private Attributes statEntry(Path path) throws IOException {
    Map<String, Object> fields =
        timeCall(
            OperationKind.STAT, () -> Files.readAttributes(path, "unix:ino,mode", NOFOLLOW_LINKS));
    int mode = (Integer) requireNonNull(fields.get("mode"));
    return Attributes.newBuilder()
        .setId((Long) requireNonNull(fields.get("ino")))
        .setType((mode & DIRECTORY_TYPE_BIT) != 0 ? EntryType.DIRECTORY : EntryType.FILE)
        .setMode(mode & 07777)
        .build();
  }

  @SuppressWarnings("StreamResourceLeak") // The close is timed too.
  private List<Path> listChildren(Path directory) throws IOException {
    DirectoryStream<Path> children =
        timeCall(OperationKind.LIST, () -> Files.newDirectoryStream(directory));
    try {
      return timeCall(OperationKind.LIST, () -> ImmutableList.copyOf(children));
    } finally {
      closeDescriptor(OperationKind.LIST, children);
    }
  }

  private void createEntry(Path path, EntryType type, int mode) throws IOException {
    var permissions = PosixFilePermissions.asFileAttribute(toPermissions(mode));
    if (type == EntryType.DIRECTORY) {
      timeCall(OperationKind.MKDIR, () -> Files.createDirectory(path, permissions));
    } else {
      closeDescriptor(
          OperationKind.CREATE,
          timeCall(
              OperationKind.CREATE,
              () -> Files.newByteChannel(path, Set.of(CREATE_NEW, WRITE), permissions)));
    }
    if ((mode & umask) != 0) {
      changeMode(path, mode);
    }
  }

  private void makeDirectories(Path path, int mode) throws IOException {
    try {
      try {
        createEntry(path, EntryType.DIRECTORY, mode);
      } catch (NoSuchFileException e) {
        makeDirectories(requireNonNull(path.getParent()), mode);
        createEntry(path, EntryType.DIRECTORY, mode);
      }
    } catch (FileAlreadyExistsException e) {
      if (statEntry(path).getType() != EntryType.DIRECTORY) {
        throw e;
      }
    }
  }

  private void changeMode(Path path, int mode) throws IOException {
    timeCall(OperationKind.SETATTR, () -> Files.setPosixFilePermissions(path, toPermissions(mode)));
  }

  private void deleteEntry(Path path, boolean recursive) throws IOException {
    if (recursive && statEntry(path).getType() == EntryType.DIRECTORY) {
      for (Path child : listChildren(path)) {
        deleteEntry(child, true);
      }
    }
    timeCall(
        OperationKind.DELETE,
        () -> {
          Files.delete(path);
          return path;
        });
  }

  private static Set<PosixFilePermission> toPermissions(int mode) {
    Set<PosixFilePermission> permissions = EnumSet.allOf(PosixFilePermission.class);
    permissions.removeIf(permission -> (mode & (0400 >> permission.ordinal())) == 0);
    return permissions;
  }

  /** Any other error, such as EIO or the ENOTCONN of a killed mount, is no answer. */
  private static Result toResult(IOException error) {
    Status status =
        switch (error) {
          case NoSuchFileException _ -> Status.NOT_FOUND;
          case FileAlreadyExistsException _ -> Status.ALREADY_EXISTS;
          case DirectoryNotEmptyException _ -> Status.NOT_EMPTY;
          case NotDirectoryException _ -> Status.NOT_DIRECTORY;
          case AccessDeniedException _ -> Status.PERMISSION_DENIED;
          default -> Status.OUTCOME_UNKNOWN;
        };
    return new Result(status, null, null, error.toString());
  }
}
