package io.spatefs.namenode.ops;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.BlobSeal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CommitContentRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.NoArguments;
import io.spatefs.protocol.wire.OpenForReadRequest;
import io.spatefs.protocol.wire.SessionCredential;
import io.spatefs.protocol.wire.SessionRequest;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriterRulesTest {
  private static final ByteString PATH = ByteString.copyFromUtf8("/f");

  private final InMemoryNamespace namespace = new InMemoryNamespace();

  @BeforeEach
  void createFile() {
    ClientRequest.Builder request = ClientRequest.newBuilder().setPath(PATH);
    request.getCreateBuilder();
    assertThat(namespace.execute(Principal.SERVER, request).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void keepsFirstOfThousandsOfWritersUntilItCloses() {
    ClientReply first = openFile(0);
    for (int index = 1; index < 5000; index++) {
      assertThat(openFile(index).getStatus()).isEqualTo(Status.OK);
    }

    CommitContentRequest.Builder close = CommitContentRequest.newBuilder().setClose(true);
    assertThat(commit(first, close).getStatus()).isEqualTo(Status.OK);
    assertThat(commit(first, close).getStatus()).isEqualTo(Status.ID_MISMATCH);
  }

  @Test
  void expiresWriterOnlyUnderSessionOfItsLastCommit() {
    CommitContentRequest.Builder join = CommitContentRequest.newBuilder();
    join.getWriterBuilder().setSessionId(7);
    ClientReply opened = openFile(0);
    commit(opened, join);

    commit(opened, CommitContentRequest.newBuilder().setClose(true).setExpire(true));
    assertThat(commit(opened, join).getStatus()).isEqualTo(Status.OK);
    commit(opened, join.clone().setClose(true).setExpire(true));
    assertThat(commit(opened, join).getStatus()).isEqualTo(Status.ID_MISMATCH);
  }

  @Test
  void appliesEachCommitNumberOnce() {
    ClientReply opened = openFile(0);
    CommitContentRequest.Builder append =
        CommitContentRequest.newBuilder()
            .setEdit(ContentEdit.newBuilder().setAppend(true).setMinSize(1));
    assertThat(
            Stream.of(1, 1, 2, 1)
                .map(
                    number ->
                        getAttributes(commit(opened, append.setCommitNumber(number))).getSize()))
        .containsExactly(1L, 1L, 2L, 2L);
  }

  @Test
  void publishesOnlyBlobsThatTheWriterReserved() {
    ClientReply opened = openFile(0);
    openFile(1);
    assertThat(commit(opened, createPublication(createKey(1))).getStatus())
        .isEqualTo(Status.INVALID_ARGUMENT);
    assertThat(commit(opened, createPublication(createKey(0))).getStatus()).isEqualTo(Status.OK);
    assertThat(commit(opened, createPublication(createKey(0))).getStatus())
        .isEqualTo(Status.INVALID_ARGUMENT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void collectorRemovesWriterOfFormat2(boolean temporary) {
    ByteString name = ByteString.copyFromUtf8("old");
    EntryRow.Builder file = EntryRow.newBuilder().setId(99);
    file.getContentBuilder()
        .addWritersBuilder()
        .setToken(createKey(0))
        .addReservedKeys(createKey(1))
        .setTemporaryName(temporary ? name : ByteString.EMPTY);
    namespace.putRow(Name.decode(name), file.build());

    namespace.execute(
        Principal.SERVER,
        ClientRequest.newBuilder()
            .setPath(SpatePath.ROOT.encode())
            .setLocator(EntryLocator.newBuilder().setDirectoryId(RecordKeys.ROOT_ID).setName(name))
            .setMaintainContent(NoArguments.getDefaultInstance()));

    assertThat(namespace.getLastWrites().getGarbage())
        .flatMap(Garbage::getBlobKeysList)
        .containsExactly(createKey(1));
    assertThat(namespace.getTransaction().findEntry(RecordKeys.DEFAULT_ROOT, Name.decode(name)))
        .isEqualTo(temporary ? null : file.clearContent().build());
  }

  @Test
  void handleOverridesModeOnlyWhileItsSessionIsLive() {
    Principal user = new Principal("bob", List.of(), false, false);
    ClientRequest.Builder request = ClientRequest.newBuilder().setPath(PATH);
    request.getSetAttributesBuilder().setMode(0600);
    long fileId = getAttributes(namespace.execute(Principal.SERVER, request)).getId();
    SessionCredential.Builder session = SessionCredential.newBuilder().setSecret(createKey(0));
    request.getChangeSessionBuilder().setAction(SessionRequest.Action.OPEN).setSession(session);
    session.setId(namespace.execute(user, request).getSession().getSessionId());
    ClientRequest.Builder read =
        ClientRequest.newBuilder()
            .setPath(PATH)
            .setExpectedId(fileId)
            .setOpenForRead(OpenForReadRequest.getDefaultInstance());
    read.addHandlesBuilder()
        .setId(fileId)
        .setRights(EntryHandle.Rights.READ)
        .setWritable(true)
        .setSession(session);
    ClientRequest.Builder write = read.clone();
    write.getOpenForWriteBuilder().setReopen(true).getWriterBuilder().setToken(createKey(1));
    assertThat(namespace.execute(user, read).getContent().getReadable()).isTrue();
    assertThat(namespace.execute(user, write).getStatus()).isEqualTo(Status.OK);

    request.getChangeSessionBuilder().setAction(SessionRequest.Action.CLOSE).setSession(session);
    namespace.execute(user, request);

    assertThat(namespace.execute(user, read).getContent().getReadable()).isFalse();
    assertThat(namespace.execute(user, write).getStatus()).isEqualTo(Status.PERMISSION_DENIED);
  }

  private ClientReply openFile(int index) {
    ClientRequest.Builder request = ClientRequest.newBuilder().setPath(PATH);
    request
        .getOpenForWriteBuilder()
        .getWriterBuilder()
        .setToken(createKey(index))
        .addReservedKeys(createKey(index));
    return namespace.execute(Principal.SERVER, request);
  }

  private ClientReply commit(ClientReply opened, CommitContentRequest.Builder commit) {
    commit.getWriterBuilder().setToken(opened.getContent().getContent().getWriters(0).getToken());
    return namespace.execute(
        Principal.SERVER,
        ClientRequest.newBuilder()
            .setPath(PATH)
            .setExpectedId(getAttributes(opened).getId())
            .setLocator(opened.getContent().getLocator())
            .setCommitContent(commit));
  }

  private static CommitContentRequest.Builder createPublication(ByteString key) {
    BlobSeal.Builder seal =
        BlobSeal.newBuilder().setLength(1).setSecret(key).setChecksum(key.concat(key));
    return CommitContentRequest.newBuilder()
        .setEdit(
            ContentEdit.newBuilder()
                .setMinSize(1)
                .addExtents(Extent.newBuilder().setLength(1).setBlobKey(key).setSeal(seal)));
  }

  private static Attributes getAttributes(ClientReply reply) {
    return Messages.parse(Attributes.parser(), reply.getAttributes());
  }

  private static ByteString createKey(int index) {
    return ByteString.copyFromUtf8("%016d".formatted(index));
  }
}
