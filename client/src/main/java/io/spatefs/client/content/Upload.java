package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import java.io.IOException;
import java.io.InputStream;
import java.util.UUID;

/**
 * A new file that is written under a temporary name and then renamed, so that its path never has a
 * partial file. If this process dies first, the collector deletes the temporary file.
 */
public final class Upload {
  private final FileContents contents;
  private final OpenFile file;
  private final ClientRequest.Builder rename;
  private final SpatePath temporaryPath;

  /**
   * Makes all checks of {@code create}, a {@code CREATE} request, and creates the temporary file.
   */
  public Upload(FileContents contents, ClientRequest.Builder create) throws SpateException {
    this.contents = contents;
    create
        .getCreateBuilder()
        .setTemporaryName(ByteString.copyFromUtf8(".spate-" + UUID.randomUUID()));
    WriterRegistration writer = contents.registerWriter(create);
    ClientReply reply = writer.getInitialReply();
    file = new OpenFile(contents, FileSnapshot.decode(reply), writer);
    SpatePath destination = Requests.getResolvedPath(create, reply);
    // Under a repeated request id, the name is that of the first execution.
    temporaryPath =
        destination.getParent().resolve(reply.getContent().getLocator().getName().toStringUtf8());
    rename = Requests.rename(temporaryPath, destination, create.getCreate().getReplace());
  }

  public SpatePath getTemporaryPath() {
    return temporaryPath;
  }

  /** Writes all of {@code source}, and renames the file. A failure leaves the path as it was. */
  public void complete(InputStream source) throws IOException {
    try (file) {
      try {
        ContentStreams.appendAll(source, file);
        file.publish();
        // The writer is still registered, so there is no moment in which a crash leaks the file.
        contents.executeFinalStep(rename);
      } catch (IOException | RuntimeException e) {
        cleanUpAfter(e);
        throw e;
      }
    }
  }

  /** Deletes the temporary file. Any thread may call it, and {@link #complete} then fails. */
  public void abort() throws IOException {
    try {
      contents.getClient().execute(Requests.delete(temporaryPath, false));
    } finally {
      // If the path is obsolete, the end of the registration deletes the file.
      file.discardWrites();
    }
  }

  private void cleanUpAfter(Exception failure) {
    try {
      if (contents.isRepeatable() && !(failure instanceof OperationFailedException)) {
        file.abandonWriter();
      } else {
        abort();
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }
}
