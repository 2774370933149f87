package io.spatefs.admin.backup;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Names a blob, or a version of an adopted source. Its bucket is part of the backup format. */
record ObjectId(long fileId, ByteString key) {
  static final int BUCKET_COUNT = 4096;

  private static final Pattern FILE_NAME = Pattern.compile("(\\d+)-((?:[0-9a-f]{2}){4,})");

  /** Returns null unless {@link #formatName} may have returned {@code name}. */
  static @Nullable ObjectId parseName(String name) {
    Matcher matcher = FILE_NAME.matcher(name);
    Long fileId = matcher.matches() ? Longs.tryParse(matcher.group(1)) : null;
    return fileId == null ? null : new ObjectId(fileId, ByteString.fromHex(matcher.group(2)));
  }

  String formatName() {
    return fileId + "-" + HexFormat.of().formatHex(key.toByteArray());
  }

  /** Keys are random, so the buckets are balanced, and a rename moves nothing between them. */
  int getBucketIndex() {
    return Math.floorMod(key.asReadOnlyByteBuffer().getInt(), BUCKET_COUNT);
  }
}
