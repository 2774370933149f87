package io.spatefs.client.content;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ExtentChecksums;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExternalSource;
import io.spatefs.protocol.wire.ExternalSourceOrBuilder;
import io.spatefs.protocol.wire.FileContent;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Describes files that are adopted where they lie. */
public final class ExternalSources {
  /** The argument of {@link Files#readAttributes} whose result {@link #describeFile} takes. */
  public static final String ATTRIBUTES = "unix:size,lastModifiedTime,ino,ctime,nlink";

  private static final long NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

  private ExternalSources() {}

  /** Describes the regular file {@code path} without reading it. */
  public static ExternalSource describeFile(Path path, boolean owned) throws IOException {
    return describeFile(
        path, Files.readAttributes(path, ATTRIBUTES, LinkOption.NOFOLLOW_LINKS), owned);
  }

  /**
   * Describes {@code path} from its {@link #ATTRIBUTES}. A file with several links is never owned,
   * because deleting one link frees nothing, and changes the ctime of the others.
   */
  public static ExternalSource describeFile(
      Path path, Map<String, Object> attributes, boolean owned) {
    return describeIdentity(attributes)
        .setPath(encodePath(path.toAbsolutePath()))
        .setOwned(owned && Integer.valueOf(1).equals(attributes.get("nlink")))
        .build();
  }

  /** Returns the contents of a file of {@code source.size} bytes that are in {@code source}. */
  public static FileContent createContent(ExternalSource source) {
    FileContent.Builder content = FileContent.newBuilder().setVersion(1);
    if (source.getSize() > 0) {
      content.addExtents(Extent.newBuilder().setLength(source.getSize()).setSource(source));
    }
    return content.build();
  }

  public static Path getPath(ExternalSource source) {
    return FileNames.toLocalPath(source.getPath().toByteArray());
  }

  /** Opens the source {@code path} with the calling thread's credentials. */
  public static FileChannel openChannel(Path path) throws IOException {
    // Opening a FIFO would block.
    SourceReader.requireRegularFile(path);
    return FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS);
  }

  /** Returns the data of {@code source}. A visit fails, at the latest at its end, on a change. */
  public static DataRuns getData(ExternalSource source, DataSeeker seeker) {
    return visitor -> {
      try (SourceReader reader = new SourceReader(source)) {
        reader.visitData(seeker, visitor);
      }
    };
  }

  /** Reads {@code source}, and returns it with its checksum. */
  public static ExternalSource addChecksum(ExternalSource source, DataSeeker seeker)
      throws IOException {
    return createChecksummedExtent(source, seeker).getSource();
  }

  /** Reads {@code source}, which must be unchanged, and returns its extent with all checksums. */
  public static Extent createChecksummedExtent(ExternalSource source, DataSeeker seeker)
      throws IOException {
    boolean segmented = source.getSize() > ExtentChecksums.MIN_SEGMENT_BYTES;
    SourceChecksum checksum = new SourceChecksum();
    SegmentHasher segments = new SegmentHasher(0, source.getSize());
    getData(source, seeker)
        .visitRuns(
            (offset, run) -> {
              checksum.visitRun(offset, run);
              if (segmented) {
                segments.visitRun(offset, run);
              }
            });
    Extent.Builder extent =
        Extent.newBuilder()
            .setLength(source.getSize())
            .setSource(source.toBuilder().setChecksum(checksum.computeValue()));
    return (segmented ? extent.setChecksums(segments.computeChecksums()) : extent).build();
  }

  /** Deletes {@code source} unless it has changed. */
  static void deleteSource(ExternalSource source) throws IOException {
    try (SourceReader reader = new SourceReader(source)) {
      reader.deleteSource();
    } catch (ContentException e) {
      // Without its directory, the source's file system may just not be mounted here.
      if (!Files.isDirectory(requireNonNull(getPath(source).getParent()))) {
        throw e;
      }
    }
  }

  static ExternalSourceOrBuilder readIdentity(Path link) throws IOException {
    return describeIdentity(Files.readAttributes(link, ATTRIBUTES));
  }

  /** Returns why the attributes {@code actual} cannot be those of {@code source}, or null. */
  public static @Nullable String describeChange(
      ExternalSource source, ExternalSourceOrBuilder actual) {
    if (actual.getSize() != source.getSize()) {
      return "its size is %d; expected %d".formatted(actual.getSize(), source.getSize());
    }
    long precision = source.getInode() == 0 ? getPrecision(source.getMtimeNanos()) : 1;
    if (Math.floorDiv(actual.getMtimeNanos(), precision) != source.getMtimeNanos() / precision) {
      return "its mtime differs";
    }
    if (source.getInode() != 0 && actual.getInode() != source.getInode()) {
      return "it is another file";
    }
    // The owner of a file can restore its mtime after a write, but not its ctime.
    return source.getChecksum().isEmpty()
            && source.getCtimeNanos() != 0
            && actual.getCtimeNanos() != source.getCtimeNanos()
        ? "its ctime differs"
        : null;
  }

  private static ExternalSource.Builder describeIdentity(Map<String, Object> attributes) {
    return ExternalSource.newBuilder()
        .setSize((Long) requireNonNull(attributes.get("size")))
        .setMtimeNanos(getNanos(attributes, "lastModifiedTime"))
        .setInode((Long) requireNonNull(attributes.get("ino")))
        .setCtimeNanos(getNanos(attributes, "ctime"));
  }

  private static long getNanos(Map<String, Object> attributes, String name) {
    return ((FileTime) requireNonNull(attributes.get(name))).to(TimeUnit.NANOSECONDS);
  }

  /** A listing may give times with fewer decimals than the file system has. */
  private static long getPrecision(long nanos) {
    long precision = 1;
    while (precision < NANOS_PER_SECOND && nanos % (10 * precision) == 0) {
      precision *= 10;
    }
    return precision;
  }

  private static ByteString encodePath(Path path) {
    String text = path.toString();
    // Path.toUri costs a system call, so it is used only where the charset matters.
    String bytes =
        text.chars().allMatch(character -> character < 0x80 && character != '?')
            ? text
            : URLDecoder.decode(path.toUri().getRawPath().replace("+", "%2B"), ISO_8859_1);
    return ByteString.copyFrom(bytes, ISO_8859_1);
  }
}
