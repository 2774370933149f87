package io.spatefs.gateway;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.spatefs.client.hdfs.HdfsReader;
import io.spatefs.client.hdfs.ListedEntry;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import org.jspecify.annotations.Nullable;

/** The {@code FileStatus} object of WebHDFS. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record FileStatusJson(
    String pathSuffix,
    String type,
    long fileId,
    long length,
    String owner,
    String group,
    String permission,
    long accessTime,
    long modificationTime,
    long blockSize,
    int replication,
    @Nullable String symlink) {
  /** Anything but a directory is a file. */
  static FileStatusJson fromEntry(ListedEntry entry) {
    return create(
        entry, entry.attributes().getType() == EntryType.DIRECTORY ? "DIRECTORY" : "FILE");
  }

  /** For {@code GETFILELINKSTATUS}, the one operation that reports the type of a link. */
  static FileStatusJson fromLink(Attributes attributes) {
    ListedEntry entry = new ListedEntry("", attributes);
    return attributes.getType() == EntryType.SYMLINK ? create(entry, "SYMLINK") : fromEntry(entry);
  }

  private static FileStatusJson create(ListedEntry entry, String type) {
    Attributes attributes = entry.attributes();
    boolean file = type.equals("FILE");
    return new FileStatusJson(
        entry.name(),
        type,
        attributes.getId(),
        file ? attributes.getSize() : 0,
        attributes.getOwner(),
        attributes.getGroup(),
        Integer.toOctalString(attributes.getMode()),
        Timestamps.getAtime(attributes).toEpochMilli(),
        Timestamps.getMtime(attributes).toEpochMilli(),
        file ? HdfsReader.BLOCK_SIZE : 0,
        file ? 1 : 0,
        attributes.getType() == EntryType.SYMLINK ? attributes.getSymlinkTarget() : null);
  }
}
