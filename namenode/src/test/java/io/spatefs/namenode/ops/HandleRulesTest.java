package io.spatefs.namenode.ops;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.namenode.ops.entry.Departures;
import io.spatefs.protocol.EntryPaths;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.EntryPath;
import io.spatefs.protocol.wire.LocateReply;
import io.spatefs.protocol.wire.LocateReply.Result;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the holder of a handle of /a/b may do and learn. */
class HandleRulesTest {
  private static final Principal BOB = new Principal("bob", List.of("bob"), false, false);

  private final InMemoryNamespace namespace = new InMemoryNamespace();
  private EntryHandle handle;
  private EntryPath lastPath;

  @BeforeEach
  void createTree() {
    createDirectory("/a", 0700);
    createDirectory("/a/b", 0777);
    createDirectory("/a/secret", 0777);
    handle = createHandle("/a/b");
    lastPath = readPath("/a/b");
  }

  @Test
  void findsEntryAfterRenamesOfItAndItsAncestors() {
    renameEntry("/a", "/x");
    createDirectory("/a", 0700);
    createDirectory("/a/b", 0700);
    renameEntry("/x/b", "/x/secret/c");
    renameEntry("/x/secret", "/y");
    assertThat(EntryPaths.formatPath(locateEntry().getPath())).isEqualTo("/y/c");
  }

  @Test
  void continuesSearchThatNeedsManyRecords() {
    String path = "/a/b";
    for (int depth = 0; depth < 40; depth++) {
      path += "/d";
      createDirectory(path, 0777);
    }
    handle = createHandle(path);
    lastPath = readPath(path);
    for (String renamed = path; renamed.endsWith("d"); renamed = renamed.replaceAll("/d$", "")) {
      renameEntry(renamed, renamed + "2");
    }
    LocateReply first = locateEntry();
    assertThat(first.getResult()).isEqualTo(Result.PARTIAL);
    lastPath = first.getPath();
    assertThat(EntryPaths.formatPath(locateEntry().getPath())).isEqualTo(path.replace("d", "d2"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/a", "/a/b"})
  void reportsDeletionAfterRenames(String deleted) {
    renameEntry("/a/b", "/c");
    renameEntry("/c", "/a/b");
    ClientRequest.Builder request = createRequest(deleted);
    request.getDeleteBuilder().setRecursive(true);
    executeAsRoot(request);
    assertThat(locateEntry().getResult()).isEqualTo(Result.DELETED);
  }

  @Test
  void doesNotTakeExpiredRenameForDeletion() {
    renameEntry("/a", "/x");
    namespace.expireOutcomes(TimeUnit.MINUTES.toMicros(6));
    assertThat(locateEntry().getResult()).isEqualTo(Result.UNKNOWN);
  }

  @Test
  void reportsDeletionAfterPathWasVerifiedWithOldHandle() {
    ClientRequest.Builder request = createRequest("/a");
    request.getDeleteBuilder().setRecursive(true);
    executeAsRoot(request);
    namespace.expireOutcomes(TimeUnit.MINUTES.toMicros(6));
    assertThat(locateEntry().getResult()).isEqualTo(Result.UNKNOWN);
    assertThat(locateEntry(TimeUnit.HOURS.toMicros(1)).getResult()).isEqualTo(Result.DELETED);
  }

  @Test
  void revealsNothingAboutOtherEntries() {
    lastPath =
        readPath("/a/secret").toBuilder()
            .addLocators(
                lastPath.getLocators(1).toBuilder()
                    .setDirectoryId(createHandle("/a/secret").getId()))
            .build();
    renameEntry("/a/secret", "/a/moved");
    assertThat(locateEntry().hasPath()).isFalse();

    ClientRequest.Builder other = createRequest("/a/b").addHandles(handle);
    other.setExpectedId(createHandle("/a/moved").getId()).getLocateEntryBuilder();
    assertThat(namespace.execute(BOB, other).getStatus()).isEqualTo(Status.PERMISSION_DENIED);
    for (String path : List.of("/a/moved", "/a/missing", "/a/missing/child")) {
      ClientRequest.Builder read = createRequest(path).addHandles(handle);
      read.setExpectedId(handle.getId()).getOpenForReadBuilder();
      assertThat(namespace.execute(BOB, read))
          .isEqualTo(ClientReply.newBuilder().setStatus(Status.ID_MISMATCH).build());
    }
  }

  @Test
  void replacesOnlySearchOfAncestors() {
    ClientRequest.Builder mkdir = createRequest("/a/b/c").setExpectedParentId(handle.getId());
    mkdir.getMkdirBuilder();
    assertThat(namespace.execute(BOB, mkdir).getStatus()).isEqualTo(Status.PERMISSION_DENIED);
    assertThat(namespace.execute(BOB, mkdir.addHandles(handle)).getStatus()).isEqualTo(Status.OK);

    createDirectory("/a/secret/held", 0777);
    EntryHandle held = createHandle("/a/secret/held");
    ClientRequest.Builder delete = createRequest("/a/secret/held").addHandles(held);
    delete.setExpectedId(held.getId()).getDeleteBuilder();
    assertThat(namespace.execute(BOB, delete).getStatus()).isEqualTo(Status.PERMISSION_DENIED);
  }

  private LocateReply locateEntry() {
    return locateEntry(0);
  }

  private LocateReply locateEntry(long verifiedMicros) {
    ClientRequest.Builder request = createRequest("/").addHandles(handle);
    request
        .setExpectedId(handle.getId())
        .getLocateEntryBuilder()
        .setLastPath(lastPath)
        .setVerifiedMicros(verifiedMicros);
    ClientReply reply = namespace.execute(BOB, request);
    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    return reply.getLocation();
  }

  private EntryHandle createHandle(String path) {
    return EntryHandle.newBuilder()
        .setId(namespace.getRow(SpatePath.parse(path)).getId())
        .setIssueMicros(TimeUnit.MINUTES.toMicros(3))
        .build();
  }

  private EntryPath readPath(String path) {
    return Departures.resolvePath(namespace.getTransaction(), SpatePath.parse(path)).build();
  }

  private void createDirectory(String path, int mode) {
    ClientRequest.Builder request = createRequest(path);
    request.getMkdirBuilder().getEntryBuilder().setMode(mode);
    executeAsRoot(request);
  }

  private void renameEntry(String source, String destination) {
    ClientRequest.Builder request = createRequest(source);
    request.getRenameBuilder().setDestination(SpatePath.parse(destination).encode());
    executeAsRoot(request);
  }

  private void executeAsRoot(ClientRequest.Builder request) {
    assertThat(namespace.execute(Principal.SERVER, request).getStatus()).isEqualTo(Status.OK);
  }

  private static ClientRequest.Builder createRequest(String path) {
    return ClientRequest.newBuilder().setPath(SpatePath.parse(path).encode());
  }
}
