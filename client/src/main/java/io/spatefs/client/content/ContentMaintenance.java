package io.spatefs.client.content;

import io.spatefs.client.SpateClient;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.ListContentRecordsRequest;
import io.spatefs.protocol.wire.NoArguments;
import io.spatefs.protocol.wire.OpenForWriteRequest;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The collector's work on the live files that have a marker. */
final class ContentMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContentMaintenance.class);

  private final SpateClient client;
  private final FileContents contents;

  private final ParallelTasks tasks;

  ContentMaintenance(SpateClient client, BlobStore blobStore, ParallelTasks tasks) {
    this.client = client;
    this.tasks = tasks;
    contents = new FileContents(client, blobStore);
  }

  void maintainEntries(List<EntryLocator> dueEntries) throws IOException {
    tasks.runAll(
        dueEntries,
        entry -> {
          try {
            maintainEntry(entry);
          } catch (IOException e) {
            LOGGER.warn(
                "a file in directory {} was not maintained: {}",
                entry.getDirectoryId(),
                e.toString());
          }
        });
    contents.close();
  }

  List<EntryLocator> listDueEntries(Survey survey) throws IOException {
    Collection<EntryLocator> dueEntries = new ConcurrentLinkedQueue<>();
    tasks.runAll(
        Survey.shufflePartitions(survey.withContentRecords()),
        partition -> {
          ClientRequest.Builder request = ContentCalls.createRequest(partition);
          request.setListContentRecords(ListContentRecordsRequest.getDefaultInstance());
          do {
            ContentReply page = client.execute(request).getContent();
            dueEntries.addAll(page.getMaintainedEntriesList());
            request.getListContentRecordsBuilder().setStartKey(page.getNextKey());
          } while (!request.getListContentRecords().getStartKey().isEmpty());
        });
    return List.copyOf(dueEntries);
  }

  private void maintainEntry(EntryLocator entry) throws IOException {
    ClientRequest.Builder request = ContentCalls.createRequest(entry);
    request.setMaintainContent(NoArguments.getDefaultInstance());
    FileContent remaining;
    do {
      remaining = client.execute(request).getContent().getContent();
    } while (remaining.getDetachedPagesCount() > 0);
    if (remaining.getCompactionRequested()) {
      try (OpenFile file =
          contents.openForWrite(
              ContentCalls.createRequest(entry)
                  .setOpenForWrite(OpenForWriteRequest.getDefaultInstance()))) {
        file.compact();
      }
    }
  }
}
