package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spatefs.client.AsyncSpateClient;
import io.spatefs.client.AttributeChanges;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ClientIT {
  private final SpateClient client;
  private final String directory;

  ClientIT() throws IOException {
    client = SharedCluster.connect();
    directory = SharedCluster.createDirectory();
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  private static void assertFails(Status expected, ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOfSatisfying(
            OperationFailedException.class,
            failure -> assertThat(failure.getStatus()).isEqualTo(expected));
  }

  @Test
  void runsEveryOperation() throws IOException {
    Attributes leaf = client.mkdirs(directory + "/a/b/c");
    assertThat(client.mkdirs(directory + "/a/b/c")).isEqualTo(leaf);
    Attributes file = client.create(directory + "/a/b/c/file");
    client.createSymlink(directory + "/a/link", "b/c");
    client.rename(directory + "/a", directory + "/z");

    assertThat(client.readSymlink(directory + "/z/link")).isEqualTo("b/c");
    assertThat(client.getChildChangeMicros(directory + "/z/b/c"))
        .isGreaterThanOrEqualTo(file.getCtimeMicros());
    Attributes changed =
        client.setAttributes(
            directory + "/z/b/c/file",
            new AttributeChanges().setMode(0).setExpectedId(file.getId()));
    assertThat(changed.getMode()).isZero();
    assertThat(client.list(directory + "/z/b/c"))
        .containsExactly(new DirectoryEntry("file", changed));
    assertFails(Status.ALREADY_EXISTS, () -> client.mkdirs(directory + "/z/b/c/file"));
    assertFails(Status.NOT_DIRECTORY, () -> client.mkdirs(directory + "/z/b/c/file/d/e"));
    assertFails(Status.INVALID_ARGUMENT, () -> client.readSymlink(directory));
    assertFails(Status.INVALID_PATH, () -> client.create(directory + "/\uD800"));
    assertFails(Status.NOT_EMPTY, () -> client.delete(directory + "/z"));
    client.delete(directory + "/z", true);
    assertFails(Status.NOT_FOUND, () -> client.stat(directory + "/z/b/c/file"));
  }

  @Test
  void listingSurvivesADeletedCursorButNotAReplacedDirectory() throws IOException {
    for (String name : List.of("a", "b", "c")) {
      client.create(directory + "/" + name);
    }
    Iterator<DirectoryEntry> entries = client.list(directory, 1).iterator();
    client.delete(directory + "/" + entries.next().name());
    assertThat(entries.next().name()).isEqualTo("b");
    client.delete(directory, true);
    client.mkdirs(directory + "/d");
    assertThatThrownBy(entries::next)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("id mismatch");
  }

  @Test
  void repeatedIdTakesEffectOnceAfterThePathMoved() throws IOException {
    client.mkdir(directory + "/first");
    Attributes moved = client.rename(directory + "/first", directory + "/second");
    ClientRequest request =
        Requests.create(SpatePath.parse(directory + "/second/file"), 0644, false)
            .setSessionId(42)
            .setSequence(1)
            .setTimestampMicros(moved.getCtimeMicros())
            .build();
    ByteString expected = client.resume(request).getAttributes();
    client.rename(directory + "/second", directory + "/third");
    client.mkdir(directory + "/second");
    try (SpateClient other = SharedCluster.connect()) {
      assertThat(other.resume(request).getAttributes()).isEqualTo(expected);
    }
    assertThat(client.list(directory + "/second")).isEmpty();
  }

  @Test
  void usersOnOneRuntimeKeepTheirOwnRights() throws IOException {
    Settings settings = SharedCluster.get().loadSettings().with(Setting.CLIENT_MODE, "light");
    ClusterSecret secret = ClusterSecret.read(settings.getPath(Setting.SECRET_FILE));
    client.mkdir(directory + "/private", 0700);
    try (NettyRuntime runtime = NettyRuntime.createClient(settings);
        var user =
            new SpateClient(
                AsyncSpateClient.connect(
                    settings,
                    runtime,
                    secret.issueToken("ada", List.of(), false, Duration.ofHours(1))));
        var foreignUser =
            new SpateClient(
                AsyncSpateClient.connect(
                    settings,
                    runtime,
                    ClusterSecret.generate()
                        .issueToken("root", List.of(), true, Duration.ofHours(1))))) {
      assertThat(user.stat(directory + "/private").getMode()).isEqualTo(0700);
      assertFails(Status.PERMISSION_DENIED, () -> user.list(directory + "/private"));
      assertThatThrownBy(() -> foreignUser.stat("/"))
          .isInstanceOf(OperationFailedException.class)
          .hasMessageContaining("another cluster");
    }
  }
}
