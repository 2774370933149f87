package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentRequest;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.OperationType;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A writer's registration in a file's entry, which it follows through renames. */
final class WriterRegistration {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final RequestExecutor executor;
  private final ClientRequest.Builder commitTemplate;
  private final FileSnapshot initialSnapshot;
  private List<ByteString> reservedKeys = generateReservedKeys();

  /** Runs {@code request}, a {@code CREATE} or an {@code OPEN_FOR_WRITE}, with a new writer. */
  WriterRegistration(RequestExecutor executor, ClientRequest.Builder request)
      throws SpateException {
    this.executor = executor;
    request
        .getContentBuilder()
        .setWriter(
            ContentWriter.newBuilder().setToken(generateKey()).addAllReservedKeys(reservedKeys));
    initialSnapshot = FileSnapshot.decode(executor.execute(request));
    commitTemplate =
        ClientRequest.newBuilder()
            .setType(OperationType.COMMIT_CONTENT)
            .setPath(request.getPath())
            .setExpectedId(initialSnapshot.attributes().getId());
    if (request.hasActingUser()) {
      commitTemplate.setActingUser(request.getActingUser());
    }
    // Under a repeated request id, the registered token is that of the first execution.
    updateRegistration(initialSnapshot.reply());
  }

  FileSnapshot getInitialSnapshot() {
    return initialSnapshot;
  }

  /** Returns the key of the blob that receives the writes before the next commit. */
  ByteString getLogKey() {
    return reservedKeys.get(0);
  }

  ByteString getCompactionKey() {
    return reservedKeys.get(1);
  }

  /** Returns the file after {@code edit}, or its current state if the result is a conflict. */
  FileSnapshot commitEdit(ContentEdit edit, boolean close) throws SpateException {
    List<ByteString> nextKeys = close ? List.of() : generateReservedKeys();
    FileSnapshot snapshot = sendCommit(executor, edit, nextKeys);
    if (snapshot.reply().getResult() == ContentReply.Result.APPLIED && !close) {
      reservedKeys = nextKeys;
      updateRegistration(snapshot.reply());
    }
    return snapshot;
  }

  void renewExpiry() throws SpateException {
    updateRegistration(sendCommit(executor, null, reservedKeys).reply());
  }

  void unregister(RequestExecutor releaseExecutor) throws SpateException {
    sendCommit(releaseExecutor, null, List.of());
  }

  private FileSnapshot sendCommit(
      RequestExecutor sender, @Nullable ContentEdit edit, List<ByteString> nextKeys)
      throws SpateException {
    while (true) {
      ClientRequest.Builder request = commitTemplate.clone();
      ContentRequest.Builder content = request.getContentBuilder().setClose(nextKeys.isEmpty());
      content.getWriterBuilder().addAllReservedKeys(nextKeys);
      if (edit != null) {
        content.setEdit(edit);
      }
      ClientReply reply = sender.execute(request);
      if (reply.getContent().getResult() != ContentReply.Result.MOVED) {
        return FileSnapshot.decode(reply);
      }
      commitTemplate.getContentBuilder().setLocator(reply.getContent().getLocator());
      // A forwarding record of storage format 1 has no path.
      if (!reply.getContent().getMovedPath().isEmpty()) {
        commitTemplate.setPath(reply.getContent().getMovedPath());
      }
    }
  }

  private void updateRegistration(ContentReply reply) {
    commitTemplate
        .getContentBuilder()
        .setLocator(reply.getLocator())
        .setWriter(reply.getContent().getWriters(0));
  }

  private static List<ByteString> generateReservedKeys() {
    return List.of(generateKey(), generateKey());
  }

  private static ByteString generateKey() {
    byte[] key = new byte[ExtentMap.KEY_BYTES];
    RANDOM.nextBytes(key);
    return ByteString.copyFrom(key);
  }
}
