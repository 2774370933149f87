package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.wire.ActingUser;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.EntryLocator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogIT {
  @Test
  void logsCurrentPathOfOpenFile() throws IOException {
    String root = SharedCluster.createDirectory();
    try (SpateClient client = SharedCluster.connect();
        FileContents contents = new FileContents(client, SharedCluster.get().loadSettings())) {
      client.mkdir(root + "/a");
      client.mkdir(root + "/b");
      try (OpenFile file = contents.create(root + "/a/old", 0644, false)) {
        client.rename(root + "/a/old", root + "/b/new");
        file.append(ByteBuffer.allocate(1));
        file.publish();
        assertThat(readCommitLines(root))
            .singleElement()
            .asString()
            .contains("\"path\":\"" + root + "/b/new\"");

        client.rename(root + "/b", root + "/c");
        file.append(ByteBuffer.allocate(1));
        file.publish();
        assertThat(readCommitLines(root))
            .hasSize(2)
            .anyMatch(line -> line.contains("\"path\":\"" + root + "/c/new\""));
      }
    }
  }

  @Test
  void logsSuccessOnlyAfterAPendingLine() throws IOException {
    String root = SharedCluster.createDirectory();
    try (SpateClient client = SharedCluster.connect()) {
      client.create(root + "/file");
    }
    assertThat(readLines(root, "CREATE"))
        .satisfiesExactly(
            line -> assertThat(line).contains("\"status\":\"PENDING\""),
            line -> assertThat(line).contains("\"status\":\"OK\""));
  }

  @Test
  void logsMutationsThatAreRefusedBeforeTheyRun(@TempDir Path directory) throws IOException {
    String root = SharedCluster.createDirectory();
    Settings settings = SharedCluster.get().loadSettings();
    Path tokenFile = directory.resolve("token");
    ClusterSecret.read(settings.getPath(Setting.SECRET_FILE))
        .issueToken("ada", List.of(), false, Duration.ofHours(1))
        .write(tokenFile);
    SpatePath path = SpatePath.parse(root + "/file");
    try (SpateClient client = SpateClient.connect(settings.with(Setting.TOKEN_FILE, tokenFile))) {
      for (ClientRequest.Builder request :
          List.of(
              Requests.rename(path, SpatePath.ROOT, false),
              Requests.delete(path, true).setActingUser(ActingUser.newBuilder().setUser("root")))) {
        assertThatThrownBy(() -> client.execute(request))
            .isInstanceOf(OperationFailedException.class);
      }
    }
    assertThat(readLines(root, "RENAME", "ada", "INVALID_ARGUMENT")).isNotEmpty();
    assertThat(readLines(root, "DELETE", "ada", "\"acting_user\":\"root\"")).isNotEmpty();
  }

  @Test
  void logsTimesAndReplacement() throws IOException {
    String root = SharedCluster.createDirectory();
    SpatePath path = SpatePath.parse(root + "/file");
    try (SpateClient client = SharedCluster.connect()) {
      client.execute(Requests.create(path, 0644, true));
      client.execute(Requests.setAttributes(path, update -> update.setMtimeMicros(1_000_000)));
    }
    assertThat(readLines(root, "CREATE", "\"replace\":true")).isNotEmpty();
    assertThat(readLines(root, "\"mtime\":\"1970-01-01T00:00:01Z\"")).isNotEmpty();
  }

  @Test
  void doesNotAttributeAChangeByHandleToTheFileThatReusedItsName() throws IOException {
    String root = SharedCluster.createDirectory();
    SpatePath draft = SpatePath.parse(root + "/draft");
    try (SpateClient client = SharedCluster.connect()) {
      EntryHandle handle =
          client.execute(Requests.create(draft, 0600, false).setWithHandle(true)).getHandle();
      int partition = client.stat(root).getChildPartition();
      client.execute(Requests.link(draft, SpatePath.parse(root + "/final")));
      client.execute(Requests.create(draft, 0600, true));
      client.execute(
          Requests.setAttributes(draft, update -> update.setMode(0666))
              .setExpectedId(handle.getId())
              .addHandles(handle.toBuilder().setInodePartition(partition)));
    }
    assertThat(readLines(root, "SET_ATTRIBUTES"))
        .isNotEmpty()
        .allMatch(line -> line.contains("unverified_path"));
  }

  @Test
  void logsOnlyAnUploadUnderAnotherNameOfItsDirectory() throws IOException {
    String root = SharedCluster.createDirectory();
    try (SpateClient client = SharedCluster.connect();
        FileContents contents = new FileContents(client, SharedCluster.get().loadSettings())) {
      contents.upload(
          Requests.create(SpatePath.parse(root + "/uploaded"), 0644, false),
          new ByteArrayInputStream(new byte[1]));
      Attributes parent = client.stat(root);
      contents
          .openForWrite(
              Requests.openForWrite(SpatePath.parse(root + "/other"), false)
                  .setExpectedId(client.stat(root + "/uploaded").getId())
                  .setLocator(
                      EntryLocator.newBuilder()
                          .setPartition(parent.getChildPartition())
                          .setDirectoryId(parent.getId())
                          .setName(ByteString.copyFromUtf8("uploaded"))))
          .close();
    }
    assertThat(readCommitLines(root))
        .anyMatch(line -> line.contains("\"path\":\"" + root + "/uploaded\""));
    assertThat(readLines(root, "OPEN_FOR_WRITE"))
        .isNotEmpty()
        .allMatch(line -> line.contains("unverified_path"));
  }

  private static List<String> readCommitLines(String root) throws IOException {
    return readLines(root, "COMMIT_CONTENT", "\"status\":\"OK\"");
  }

  /** Returns the lines below {@code root} with all of {@code parts}, without those of retries. */
  private static List<String> readLines(String root, String... parts) throws IOException {
    List<String> lines = new ArrayList<>();
    Path directory = SharedCluster.get().getDirectory().resolve("audit");
    try (DirectoryStream<Path> logs = Files.newDirectoryStream(directory)) {
      for (Path log : logs) {
        lines.addAll(Files.readAllLines(log));
      }
    }
    lines.removeIf(
        line ->
            !Stream.of(parts).allMatch(line::contains)
                || line.contains("\"repeated\"")
                || !line.contains(root + "/"));
    return lines;
  }
}
