package io.spatefs.namenode.ops;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.ops.entry.Departures;
import io.spatefs.namenode.ops.file.WriterPathTracker;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CommitContentRequest;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.CreateRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.ListRequest;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.LockSessionRequest;
import io.spatefs.protocol.wire.MkdirRequest;
import io.spatefs.protocol.wire.RenameRequest;
import io.spatefs.protocol.wire.SetAttributesRequest;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which values reach a stored row, and which leave it. */
class StoredFieldRulesTest {
  private static final SpatePath FILE = SpatePath.parse("/file");
  private static final ContentWriter WRITER =
      ContentWriter.newBuilder().setToken(ByteString.copyFrom(new byte[16])).build();

  private final InMemoryNamespace namespace = new InMemoryNamespace();

  @Test
  void storesALockWithoutItsUnknownFields() {
    ClientRequest.Builder request = ClientRequest.newBuilder().setPath(SpatePath.ROOT.encode());
    request.getChangeLockSessionBuilder().setAction(LockSessionRequest.Action.OPEN);
    long sessionId = namespace.execute(Principal.SERVER, request).getLock().getSessionId();
    UnknownFieldSet.Field padding =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(new byte[64_000]))
            .build();
    request
        .setExpectedId(100)
        .addHandles(EntryHandle.newBuilder().setId(100).setRights(EntryHandle.Rights.READ))
        .getSetLockBuilder()
        .getLockBuilder()
        .setSessionId(sessionId)
        .setMode(FileLock.Mode.SHARED)
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(9_999, padding).build());

    assertThat(namespace.execute(Principal.SERVER, request).getStatus()).isEqualTo(Status.OK);
    assertThat(namespace.getLastWrites().getEntries().getFirst().value().size()).isLessThan(100);
  }

  @Test
  void newEntriesInheritTheProjectId() {
    SpatePath top = SpatePath.parse("/top");
    SpatePath directory = SpatePath.parse("/top/a");
    SpatePath file = directory.resolve("file");
    runSuccessfully(createRequest(top).setMkdir(MkdirRequest.getDefaultInstance()));
    assertThat(namespace.getRow(top).getProjectId()).isZero();
    namespace.putRow(top, namespace.getRow(top).toBuilder().setProjectId(7).build());

    runSuccessfully(createRequest(directory).setMkdir(MkdirRequest.getDefaultInstance()));
    runSuccessfully(createRequest(file).setCreate(CreateRequest.getDefaultInstance()));

    assertThat(namespace.getRow(file).getProjectId()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"relative", "/a\0b"})
  void refusesAMalformedNamespaceTarget(String target) {
    ClientRequest.Builder request = createRequest(FILE);
    request.getCreateSymlinkBuilder().setTarget(FILE.encode()).setNamespaceTarget(target);

    assertThat(namespace.execute(Principal.SERVER, request).getStatus())
        .isEqualTo(Status.INVALID_ARGUMENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"touch", "truncate", "rename", "link"})
  void changeReplacesACtimeInTheFuture(String change) {
    long futureMicros = TimeUnit.DAYS.toMicros(365);
    runSuccessfully(createRequest(FILE).setCreate(CreateRequest.getDefaultInstance()));
    namespace.putRow(FILE, namespace.getRow(FILE).toBuilder().setCtimeMicros(futureMicros).build());
    ClientRequest.Builder request = createRequest(FILE);
    ByteString destination = ByteString.copyFromUtf8("/other");
    switch (change) {
      case "touch" -> request.getSetAttributesBuilder().setMtimeNow(true);
      case "truncate" ->
          request.getOpenForWriteBuilder().setWriter(WRITER).getEditBuilder().setTruncatedSize(0);
      case "rename" -> request.getRenameBuilder().setDestination(destination);
      default -> request.getLinkBuilder().setDestination(destination);
    }

    Attributes changed =
        Messages.parse(Attributes.parser(), runSuccessfully(request).getAttributes());

    assertThat(changed.getCtimeMicros()).isLessThan(futureMicros);
    assertThat(changed.getMtimeMicros()).isLessThan(futureMicros);
  }

  @Test
  void listingWithoutSearchPermissionHasOnlyIdsAndTypes() {
    ClientRequest.Builder request = createRequest(FILE);
    request.getCreateSymlinkBuilder().setTarget(ByteString.copyFromUtf8("private"));
    runSuccessfully(request);
    runSuccessfully(
        createRequest(SpatePath.ROOT)
            .setSetAttributes(SetAttributesRequest.newBuilder().setMode(0744)));

    ClientReply reply =
        namespace.execute(
            new Principal("bob", List.of(), false, false),
            createRequest(SpatePath.ROOT).setList(ListRequest.getDefaultInstance()));

    assertThat(Messages.parse(ListingPage.parser(), reply.getPage()).getAttributesList())
        .containsExactly(
            Attributes.newBuilder()
                .setId(namespace.getRow(FILE).getId())
                .setType(EntryType.SYMLINK)
                .build()
                .toByteString());
  }

  @Test
  void writerGetsNoPathThatItsNextCommitCannotSend() {
    SpatePath file = makeDirectoryChain("a").resolve("file");
    SpatePath destination = makeDirectoryChain("b").resolve("a");
    ClientReply opened =
        runSuccessfully(
            createRequest(file).setCreate(CreateRequest.newBuilder().setWriter(WRITER)));
    ClientRequest commit =
        createRequest(file)
            .setExpectedId(namespace.getRow(file).getId())
            .setLocator(opened.getContent().getLocator())
            .setCommitContent(
                CommitContentRequest.newBuilder()
                    .setWriter(WRITER)
                    .setLastPath(Departures.resolvePath(namespace.getTransaction(), file)))
            .build();
    runSuccessfully(
        createRequest(file.getPrefix(1))
            .setRename(RenameRequest.newBuilder().setDestination(destination.encode())));

    ClientReply.Builder reply =
        new WriterPathTracker(Operations.createOperation(commit, Principal.SERVER), commit)
            .run(namespace.getTransaction());

    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    assertThat(reply.getContent().getPath().getLocatorsCount())
        .isLessThanOrEqualTo(SpatePath.MAX_DEPTH);
  }

  @Test
  void renameOfAFileWithManyWritersToALongPathFitsACommit() {
    runSuccessfully(createRequest(FILE).setCreate(CreateRequest.getDefaultInstance()));
    for (int index = 0; index < 1_000; index++) {
      ClientRequest.Builder open = createRequest(FILE);
      open.getOpenForWriteBuilder()
          .getWriterBuilder()
          .setToken(ByteString.copyFromUtf8("%016d".formatted(index)));
      runSuccessfully(open);
    }
    SpatePath destination = makeDirectoryChain("d".repeat(29)).resolve("file");

    runSuccessfully(
        createRequest(FILE)
            .setRename(RenameRequest.newBuilder().setDestination(destination.encode())));

    assertThat(namespace.getLastWrites().computeByteCount()).isLessThan(WriteSet.MAX_BYTES);
  }

  private SpatePath makeDirectoryChain(String name) {
    SpatePath path = SpatePath.ROOT;
    while (path.getDepth() <= SpatePath.MAX_DEPTH / 2) {
      path = path.resolve(name);
      runSuccessfully(createRequest(path).setMkdir(MkdirRequest.getDefaultInstance()));
    }
    return path;
  }

  private ClientReply runSuccessfully(ClientRequest.Builder request) {
    ClientReply reply = namespace.execute(Principal.SERVER, request);
    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    return reply;
  }

  private static ClientRequest.Builder createRequest(SpatePath path) {
    return ClientRequest.newBuilder().setPath(path.encode());
  }
}
