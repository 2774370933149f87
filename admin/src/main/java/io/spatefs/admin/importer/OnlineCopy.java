package io.spatefs.admin.importer;

import io.spatefs.admin.source.LocalHoles;
import io.spatefs.client.Requests;
import io.spatefs.client.content.ExternalSources;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ExternalSource;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Writes the files of an online import with {@code --copy}, as any client does. Thread-safe. */
final class OnlineCopy {
  private final FileContents files;
  private final List<Long> lockSessionIds;

  /** Far more entries are in flight than there should be open files and buffers. */
  private final Semaphore permits;

  OnlineCopy(FileContents files, long lockSessionId, int threadCount) {
    lockSessionIds = List.of(lockSessionId);
    this.files = files;
    permits = new Semaphore(threadCount);
  }

  void copyFile(ExternalSource source, SpatePath path, long id) throws IOException {
    permits.acquireUninterruptibly();
    try (OpenFile file =
        files.openForWrite(
            Requests.openForWrite(path, true)
                .setExpectedId(id)
                .addAllLockSessionIds(lockSessionIds))) {
      try {
        ExternalSources.getData(source, LocalHoles::findData)
            .visitRuns(
                (offset, bytes) -> {
                  file.write(bytes, offset);
                  file.requireLockSessions(lockSessionIds);
                });
        file.extend(source.getSize());
        file.requireLockSessions(lockSessionIds);
      } catch (IOException | RuntimeException e) {
        file.discardWrites();
        throw e;
      }
    } finally {
      permits.release();
    }
  }
}
