package io.spatefs.client.content;

import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.client.TrashRequests;
import io.spatefs.protocol.TrashRows;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.ExpireTrashRequest;
import io.spatefs.protocol.wire.SurveyRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;

/** Acts on the trash of all partitions. Needs a superuser's token. */
public final class TrashCollector {
  private static final int THREAD_COUNT = 32;

  private final SpateClient client;
  private final ParallelTasks tasks = new ParallelTasks("collector-trash", THREAD_COUNT);

  public TrashCollector(SpateClient client) {
    this.client = client;
  }

  /** Returns how long the trash keeps an entry where no directory sets a retention. */
  public static Duration getDefaultRetention(Settings settings) {
    return settings.isSet(Setting.CONTENT_RETENTION)
        ? settings.getDuration(Setting.CONTENT_RETENTION)
        : TrashRows.DEFAULT_RETENTION;
  }

  /** Returns the bytes of all files in the trash. */
  public long countHeldBytes() throws SpateException {
    SurveyRequest request = SurveyRequest.newBuilder().setWithTrashBytes(true).build();
    return Survey.fetchSurvey(client, request).trashBytes().values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  /** Makes garbage of all that is in the trash now. */
  public void purgeAll() throws IOException {
    removeRows(fetchSurvey().partitions(), ExpireTrashRequest.newBuilder().setPurge(true));
  }

  /** Returns a value that changes with each purge of a file with contents. */
  public long fetchLastPurgeMicros() throws SpateException {
    return fetchSurvey().lastPurgeMicros().get();
  }

  void expireRows(BitSet partitions, long defaultRetentionMicros) throws IOException {
    removeRows(
        partitions,
        ExpireTrashRequest.newBuilder().setDefaultRetentionMicros(defaultRetentionMicros));
  }

  private Survey fetchSurvey() throws SpateException {
    return Survey.fetchSurvey(client, SurveyRequest.getDefaultInstance());
  }

  private void removeRows(BitSet partitions, ExpireTrashRequest.Builder arguments)
      throws IOException {
    ExpireTrashRequest limits =
        arguments.setTimeMicros(client.fetchServerTime().getTimestampMicros()).build();
    tasks.runAll(
        Survey.shufflePartitions(partitions),
        partition -> {
          boolean hasMore;
          do {
            hasMore =
                client.execute(TrashRequests.expire(partition, limits)).getTrash().getHasMore();
          } while (hasMore);
        });
  }
}
