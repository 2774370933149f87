package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Identifies a blob. Each kind of store keeps it at {@code XXX/FILE_ID-KEY} below its root. */
public record BlobName(long fileId, ByteString key) {
  static final int SUBDIRECTORY_COUNT = 1024;

  private static final Pattern PATH = Pattern.compile("[0-9a-f]{3}/(-?\\d{1,19})-([0-9a-f]{32})");

  /** Returns null if {@code path} is not the result of {@link #formatPath}. */
  public static @Nullable BlobName parsePath(String path) {
    Matcher matcher = PATH.matcher(path);
    try {
      if (matcher.matches()) {
        BlobName name =
            new BlobName(Long.parseLong(matcher.group(1)), ByteString.fromHex(matcher.group(2)));
        return name.formatPath().equals(path) ? name : null;
      }
      return null;
    } catch (NumberFormatException e) {
      return null;
    }
  }

  public String formatPath() {
    int index = Math.floorMod(key.asReadOnlyByteBuffer().getInt(), SUBDIRECTORY_COUNT);
    return formatSubdirectory(index)
        + "/"
        + fileId
        + "-"
        + HexFormat.of().formatHex(key.toByteArray());
  }

  static String formatSubdirectory(int index) {
    return HexFormat.of().toHexDigits(index, 3);
  }
}
