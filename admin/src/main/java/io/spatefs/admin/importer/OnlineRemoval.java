package io.spatefs.admin.importer;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.admin.task.TaskForker;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.client.content.ExternalSources;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Extent;

/** Deletes an unfinished online import, without the source files that it already owns. */
final class OnlineRemoval {
  private final SpateClient client;
  private final TaskForker forker =
      new TaskForker(OnlineImport.MAX_CONCURRENT_ENTRIES, Thread.ofVirtual().factory());

  OnlineRemoval(SpateClient client) {
    this.client = client;
  }

  void removeImport(SpatePath destination) throws SpateException {
    Attributes top = client.stat(destination.toString());
    checkArgument(
        top.getGroup().startsWith(OnlineImport.MARKER_PREFIX) && (top.getMode() & 0777) == 0,
        "%s is not an unfinished import",
        destination);
    disownSources(destination);
    client.execute(Requests.delete(destination, true).setExpectedId(top.getId()));
  }

  private void disownSources(SpatePath directory) throws SpateException {
    try (TaskForker.Group group = forker.openGroup()) {
      for (var entry : client.list(directory.toString())) {
        SpatePath path = directory.resolve(entry.name());
        Attributes attributes = entry.attributes();
        if (attributes.getType() == EntryType.DIRECTORY) {
          group.forkTask(() -> disownSources(path));
        } else if (attributes.getType() == EntryType.FILE && attributes.getSize() > 0) {
          group.forkTask(() -> disownSource(path, attributes));
        }
      }
    }
  }

  private void disownSource(SpatePath path, Attributes file) throws SpateException {
    for (Extent extent :
        client.execute(Requests.openForRead(path)).getContent().getContent().getExtentsList()) {
      if (extent.getSource().getOwned()) {
        ClientRequest.Builder change =
            Requests.setAttributes(path, update -> update.setSize(file.getSize()))
                .setExpectedId(file.getId());
        change
            .getSetAttributesBuilder()
            .setAdopted(
                ExternalSources.createContent(extent.getSource().toBuilder().clearOwned().build()));
        client.execute(change);
      }
    }
  }
}
