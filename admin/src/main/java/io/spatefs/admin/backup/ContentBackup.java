package io.spatefs.admin.backup;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import io.spatefs.admin.content.ContentCheck;
import io.spatefs.admin.content.ContentDirectory;
import io.spatefs.admin.content.FileScanner;
import io.spatefs.admin.content.StorageKeys;
import io.spatefs.admin.source.LocalHoles;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.client.content.DataRuns;
import io.spatefs.client.content.ExternalSources;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Copies each blob or adopted source of which the archive has no intact copy. */
record ContentBackup(
    ContentDirectory directory,
    BlobArchive archive,
    Generation generation,
    Path temporaryDirectory,
    ProgressMeter copyProgress,
    LongAdder copiedBytes)
    implements FileScanner.StorageTask {

  @Override
  public void processStorage(long fileId, List<Extent> extents) throws IOException {
    Extent extent = extents.getFirst();
    ByteString key = StorageKeys.getKey(extent);
    if (!generation.manifest().contents().includes(extent) || hasIntactCopy(fileId, key)) {
      return;
    }
    // No later backup would replace the copy of a damaged blob.
    // A source is verified as it is read.
    new ContentCheck(directory, !ExtentMap.isExternal(extent)).processStorage(fileId, extents);
    DataRuns data;
    long length;
    if (ExtentMap.isExternal(extent)) {
      data = ExternalSources.getData(extent.getSource(), LocalHoles::findData);
      length = extent.getSource().getSize();
    } else {
      Path blob = directory.getBlobStore().getBlobPath(fileId, key);
      length = Files.size(blob);
      data =
          visitor -> {
            try (InputStream bytes = Files.newInputStream(blob, LinkOption.NOFOLLOW_LINKS)) {
              DataRuns.fromStream(ByteStreams.limit(bytes, length)).visitRuns(visitor);
            }
          };
    }
    archive.addObject(fileId, key, data, length, temporaryDirectory);
    copiedBytes.add(length);
    copyProgress.addCount(1);
  }

  private boolean hasIntactCopy(long fileId, ByteString key) {
    try {
      archive.verifyObject(fileId, key);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
