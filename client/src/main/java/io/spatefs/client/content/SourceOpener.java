package io.spatefs.client.content;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Selects the operating system account that calls {@link ExternalSources#openChannel}. */
public interface SourceOpener {
  /** Uses the account of this process. */
  SourceOpener DIRECT = (fileId, path) -> ExternalSources.openChannel(path);

  /** Opens {@code path}, the adopted source of the file {@code fileId}. */
  FileChannel openSource(long fileId, Path path) throws IOException;
}
