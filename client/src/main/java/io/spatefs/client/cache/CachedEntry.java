package io.spatefs.client.cache;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.Attributes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The copy of a name, which is present, absent or a link, or of an inode. */
final class CachedEntry extends Copy {
  /** The heap of this object, its key, two byte strings and a tree node. */
  private static final int OVERHEAD_BYTES = 240;

  /** The heap of parsed attributes, a hash node and {@link #exportNode}. */
  private static final int DIRECTORY_OVERHEAD_BYTES = 360;

  /** Empty for an absent name and for a link. */
  final ByteString attributes;

  /** The id of the file or directory, or 0 if the name is absent. */
  final long id;

  final int partition;
  final long dataBytes;
  final long contentVersion;
  List<CachedOpen> opens = List.of();

  /** The latest encoded handle of the entry, if a reply had one. */
  ByteString handle = ByteString.EMPTY;

  long handleExpiryMicros = Long.MIN_VALUE;

  /** A read through this link has lacked the inode. */
  boolean inodeMissed;

  private final boolean directory;
  private @Nullable Attributes directoryAttributes;

  CachedEntry(
      Key key,
      CachedDirectory.Fragment fragment,
      ByteString attributes,
      long id,
      long dataBytes,
      long contentVersion) {
    super(key, fragment.session);
    partition = fragment.partition;
    this.attributes = attributes;
    directory = EntryRows.isDirectory(attributes);
    this.id = id;
    this.dataBytes = dataBytes;
    this.contentVersion = contentVersion;
  }

  boolean isAbsent() {
    return id == 0;
  }

  boolean isLink() {
    return id != 0 && attributes.isEmpty();
  }

  boolean isDirectory() {
    return directory;
  }

  /** Only a directory keeps the result, which every path through it needs. */
  Attributes parseAttributes() {
    Attributes parsed = directoryAttributes;
    if (parsed == null) {
      parsed = Messages.parse(Attributes.parser(), attributes);
      directoryAttributes = isDirectory() ? parsed : null;
    }
    return parsed;
  }

  boolean hasSameGrant(CachedEntry other) {
    return session == other.session
        && id == other.id
        && contentVersion == other.contentVersion
        && attributes.equals(other.attributes);
  }

  int estimateBytes() {
    int bytes =
        OVERHEAD_BYTES
            + key.name().size()
            + attributes.size()
            + 2 * handle.size()
            + (isDirectory() ? DIRECTORY_OVERHEAD_BYTES : 0);
    for (CachedOpen open : opens) {
      bytes += open.estimateBytes();
    }
    return bytes;
  }
}
