package io.spatefs.namenode;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.namenode.procedure.AuditLog;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.CreateRequest;
import io.spatefs.protocol.wire.NewEntry;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditFileTest {
  @Test
  void writesOneEscapedLinePerMutation(@TempDir Path directory) throws IOException {
    Principal user = new Principal("alice", List.of(), false, false);
    ClientRequest request =
        ClientRequest.newBuilder()
            .setPath(SpatePath.parse("/a\nb").encode())
            .setSessionId(255)
            .setSequence(7)
            .setCreate(CreateRequest.newBuilder().setEntry(NewEntry.newBuilder().setMode(0640)))
            .build();
    var event =
        new AuditLog.Event(
            1_000_000, user, request, true, ClientReply.newBuilder().setStatus(Status.OK));
    try (NettyRuntime loop =
        NettyRuntime.createClient(Settings.DEFAULTS, ClusterSecret.generate())) {
      AuditFile log = new AuditFile(loop, directory, 1);
      loop.runAndWait(() -> log.record(event, AuditLog.Stage.COMPLETED));
      // Queued behind the flush.
      loop.runAndWait(() -> {});
    }

    assertThat(Files.readAllLines(directory.resolve("audit-0000000000000001.jsonl")))
        .containsExactly(
            "{\"time\":\"1970-01-01T00:00:01Z\",\"user\":\"alice\",\"operation\":\"CREATE\","
                + "\"path\":\"/a\\nb\",\"status\":\"OK\",\"request_id\":\"ff-7\",\"mode\":\"0640\"}");
  }

  @ParameterizedTest
  @CsvSource({"APPLIED, OK", "CONFLICT, CONFLICT", "EXPIRED, EXPIRED", "ABORTED, ABORTED"})
  void onlyAnAppliedPublicationIsOk(ContentReply.Result result, String expectedStatus) {
    var event =
        new AuditLog.Event(
            1,
            Principal.SERVER,
            ClientRequest.getDefaultInstance(),
            true,
            ClientReply.newBuilder()
                .setStatus(Status.OK)
                .setContent(ContentReply.newBuilder().setResult(result)));

    assertThat(AuditLines.createLine(event, AuditLog.Stage.COMPLETED).path("status").asText())
        .isEqualTo(expectedStatus);
  }
}
