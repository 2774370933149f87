package io.spatefs.integration.edgecase;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Lost replies and delayed requests. {@link FaultIT} adds the death of the server. */
class RetryIT extends NamespaceFixture {
  private RawClient raw;
  private String path;

  @BeforeEach
  void openRawClient() throws IOException {
    raw = new RawClient(getCluster().loadSettings());
    path = root + "/f";
  }

  @AfterEach
  void closeRawClient() {
    raw.close();
  }

  @Test
  void retriedDeleteSparesNewFile() throws Exception {
    first.create(path);
    ClientRequest delete = raw.assignId(Requests.delete(SpatePath.parse(path), false));
    assertThat(raw.sendUntilFinal(delete).getStatus()).isEqualTo(Status.OK);
    Attributes recreated = second.create(path);
    assertThat(raw.sendRetry(delete).getStatus()).isEqualTo(Status.OK);
    assertThat(first.stat(path)).isEqualTo(recreated);
  }

  @Test
  void delayedFirstAttemptDoesNotRecreateDeletedFile() throws Exception {
    ClientRequest create = raw.assignId(Requests.create(SpatePath.parse(path), 0644, false));
    ClientReply original = raw.sendRetry(create);
    second.delete(path);
    assertThat(raw.sendUntilFinal(create).getAttributes()).isEqualTo(original.getAttributes());
    assertThat(listNames(root)).isEmpty();
  }

  @Test
  void requestOlderThanRetryHistoryIsNotExecuted() throws Exception {
    // Only a write moves a partition's history forward; before that it has forgotten nothing.
    first.create(path);
    first.delete(path);
    ClientRequest create = raw.assignId(Requests.create(SpatePath.parse(path), 0644, false));
    long oldMicros = create.getTimestampMicros() - TimeUnit.DAYS.toMicros(1);
    assertThat(raw.sendRetry(create.toBuilder().setTimestampMicros(oldMicros).build()).getStatus())
        .isEqualTo(Status.OUTCOME_UNKNOWN);
    assertThat(listNames(root)).isEmpty();
  }
}
