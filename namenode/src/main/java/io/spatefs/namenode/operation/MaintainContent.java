package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.FileContent;
import java.util.List;

/**
 * The collector's step on a marked entry: ends the registrations of dead writers, deletes the file
 * if it was the temporary file of one, and releases some detached pages. The reply has the work
 * that is left.
 */
final class MaintainContent extends MutationTask {
  private final PageReads pageReads = new PageReads(this);
  private final Name name;

  MaintainContent(ClientCall call) {
    super(call);
    Permissions.require(principal.superuser());
    name = Contents.decodeName(request.getContent().getLocator().getName());
  }

  @Override
  ByteString apply() {
    Attributes parent = Contents.getLocatedParent(this);
    EntryLocator locator = Contents.locateEntry(parent, name);
    CommitLog log = getPartition().getLog();
    CachedEntry entry = driver.reader.lookUp(this, parent, name);
    if (!entry.exists() || !Contents.needsMaintenance(entry.getAttributes().getContent())) {
      Contents.removeMarker(log, locator);
      return ByteString.EMPTY;
    }
    Attributes file = entry.getAttributes();
    long nowMicros = instance.clock.issueMicros();
    long expiredMicros = nowMicros - request.getContent().getMinAgeMicros();
    ContentChange change = pageReads.startChange(parent, name, file);
    List<ContentWriter> expired =
        Writers.removeWriters(change, writer -> writer.getRenewalMicros() <= expiredMicros);
    ByteString encoded = file.toByteString();
    if (expired.stream().anyMatch(writer -> writer.getTemporaryName().equals(name.encode()))) {
      driver.writer.prepare(this, parent, name);
      driver.writer.remove(this, parent, name);
      driver.writer.recordChildChange(getPartition(), parent, nowMicros);
      driver.writer.dispose(getPartition(), file);
      Contents.removeMarker(log, locator);
    } else {
      change.releaseDetachedPages();
      FileContent content = change.getFile().getContent();
      encoded = Contents.storeChange(this, parent, name, file, change);
      contentReply =
          ContentReply.newBuilder()
              .setContent(
                  FileContent.newBuilder()
                      .addAllDetachedPages(content.getDetachedPagesList())
                      .setCompactionRequested(content.getCompactionRequested()))
              .build();
    }
    Writers.appendForwardingRecords(
        log, expired, locator, ContentReply.newBuilder().setResult(ContentReply.Result.EXPIRED));
    return encoded;
  }
}
