package io.spatefs.gateway;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.hdfs.HdfsOperations;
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
  static FileStatusJson fromEntry(DirectoryEntry entry) {
    Attributes attributes = entry.attributes();
    boolean file = attributes.getType() == EntryType.FILE;
    long mtimeMillis = HdfsOperations.getMtimeMillis(attributes);
    return new FileStatusJson(
        entry.name(),
        attributes.getType().name(),
        attributes.getId(),
        file ? attributes.getSize() : 0,
        attributes.getOwner(),
        attributes.getGroup(),
        Integer.toOctalString(attributes.getMode()),
        mtimeMillis,
        mtimeMillis,
        file ? HdfsOperations.BLOCK_SIZE : 0,
        file ? 1 : 0,
        attributes.getType() == EntryType.SYMLINK ? attributes.getSymlinkTarget() : null);
  }
}
