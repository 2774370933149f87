package io.spatefs.protocol;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.AttributesOrBuilder;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryRowOrBuilder;
import io.spatefs.protocol.wire.EntryType;
import java.nio.charset.StandardCharsets;

/**
 * How a file with several names is stored (H1). From its second name on, its attributes are in an
 * inode: an entry of a hidden directory that every partition has. Each name holds a link, which has
 * only the file's id and type, and the partition of the inode. An inode never moves.
 */
public final class HardLinks {
  /** The id of the hidden directory. No entry has it. */
  public static final long INODE_DIRECTORY_ID = 2;

  /** Spares parsing all other entries, which are nearly always longer. */
  private static final int MAX_LINK_BYTES = 20;

  private HardLinks() {}

  public static EntryRow createLink(EntryRowOrBuilder file, int inodePartition) {
    return EntryRow.newBuilder()
        .setId(file.getId())
        .setType(file.getType())
        .setInodePartition(inodePartition)
        .build();
  }

  public static boolean isLink(EntryRowOrBuilder entry) {
    return entry.hasInodePartition();
  }

  public static boolean isLink(ByteString encoded) {
    return encoded.size() <= MAX_LINK_BYTES && isLink(Messages.parse(EntryRow.parser(), encoded));
  }

  /** Returns whether {@code entry} is a directory of a version that recorded no links below it. */
  public static boolean hasUnknownLinks(EntryRowOrBuilder entry) {
    return entry.getType() == EntryType.DIRECTORY && !entry.hasMayHaveLinks();
  }

  public static EntryRow getInodeDirectory(int partition) {
    return EntryRow.newBuilder().setId(INODE_DIRECTORY_ID).setChildPartition(partition).build();
  }

  /** Returns the name of the inode of {@code fileId} in the hidden directory. */
  public static byte[] getInodeName(long fileId) {
    return Long.toUnsignedString(fileId).getBytes(StandardCharsets.US_ASCII);
  }

  /** Returns the number of names of a file, whether it has an inode or not. */
  public static int getLinkCount(AttributesOrBuilder file) {
    return Math.max(1, file.getLinkCount());
  }
}
