package io.spatefs.admin.importer;

import io.spatefs.admin.source.LocalHoles;
import io.spatefs.client.Requests;
import io.spatefs.client.content.ExternalSources;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ExternalSource;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/** Writes the files of an online import with {@code --copy}, as any client does. Thread-safe. */
final class OnlineCopy {
  private final FileContents files;

  /** Far more entries are in flight than there should be open files and buffers. */
  private final Semaphore permits;

  OnlineCopy(FileContents files, int threadCount) {
    this.files = files;
    permits = new Semaphore(threadCount);
  }

  void copyFile(ExternalSource source, SpatePath path) throws IOException {
    permits.acquireUninterruptibly();
    try (OpenFile file = files.openForWrite(Requests.openForWrite(path, true))) {
      try {
        ExternalSources.getData(source, LocalHoles::findData)
            .visitRuns((offset, bytes) -> file.write(bytes, offset));
        file.extend(source.getSize());
      } catch (IOException | RuntimeException e) {
        file.discardWrites();
        throw e;
      }
    } finally {
      permits.release();
    }
  }
}
