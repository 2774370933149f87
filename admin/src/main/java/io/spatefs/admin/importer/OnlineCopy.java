package io.spatefs.admin.importer;

import io.spatefs.admin.content.ContentDirectory;
import io.spatefs.client.Requests;
import io.spatefs.client.content.ContentStreams;
import io.spatefs.client.content.FileContents;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ExternalSource;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Semaphore;

/** Writes the files of an online import with {@code --copy}, as any client does. Thread-safe. */
final class OnlineCopy {
  private final FileContents files;
  private final ContentDirectory contents;

  /** Far more entries are in flight than there should be open files and buffers. */
  private final Semaphore permits;

  OnlineCopy(FileContents files, ContentDirectory contents, int threadCount) {
    this.files = files;
    this.contents = contents;
    permits = new Semaphore(threadCount);
  }

  void copyFile(ExternalSource source, SpatePath path) throws IOException {
    permits.acquireUninterruptibly();
    try (InputStream input = contents.openSource(source)) {
      ContentStreams.appendAndClose(input, files.openForWrite(Requests.openForWrite(path, true)));
    } finally {
      permits.release();
    }
  }
}
