package io.spatefs.admin.content;

import io.spatefs.client.content.BlobStore;
import io.spatefs.client.content.StoredContents;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import java.io.IOException;
import java.util.List;

/**
 * Checks that a blob exists and is long enough, or that an adopted source is unchanged.
 *
 * @param verifiesChecksums whether to read every byte that has a checksum, too
 */
public record ContentCheck(ContentStore contents, boolean verifiesChecksums)
    implements FileScanner.StorageTask {
  @Override
  public void processStorage(long fileId, List<Extent> extents) throws IOException {
    Extent first = extents.getFirst();
    BlobStore store = contents.getBlobStore(first);
    boolean external = ExtentMap.isExternal(first);
    // One check covers a source or a sealed blob, and the checksum of a source all its extents.
    boolean checkedOnce = external || (first.hasSeal() && !verifiesChecksums);
    for (Extent extent : checkedOnce ? List.of(first) : extents) {
      try {
        if (verifiesChecksums) {
          StoredContents.verifyExtent(store, fileId, extent);
        } else {
          StoredContents.checkExtent(store, fileId, extent);
        }
      } catch (IOException e) {
        if (!external) {
          contents.requireReachable(e);
        }
        throw e;
      }
    }
  }
}
