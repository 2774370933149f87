package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CommitContentRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.EntryPath;
import io.spatefs.protocol.wire.LocateReply;
import io.spatefs.protocol.wire.Table;
import io.spatefs.simulation.check.StoredNamespace;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** However a file is removed, the holder of its handle learns its last state (H2). */
class DepartureScenarioTest {
  private static final SpatePath FILE = SpatePath.parse("/d/f");
  private static final SpatePath OTHER_FILE = SpatePath.parse("/g");

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(2, 4));
  private final EntryHandle handle;
  private final EntryPath lastPath;

  DepartureScenarioTest() {
    scenario.makeDirectory(FILE.getParent());
    runSuccessfully(scenario.first, createFile(FILE));
    runSuccessfully(scenario.first, createFile(OTHER_FILE));
    handle =
        scenario.first.runOperation(Requests.openForRead(FILE).setWithHandle(true)).getHandle();
    lastPath =
        new StoredNamespace(scenario.cluster.getStore().getContents(), 4)
            .findPath(FILE, handle.getId())
            .orElseThrow();
  }

  static List<ClientRequest.Builder> listRemovals() {
    return List.of(
        Requests.delete(FILE, false),
        Requests.rename(OTHER_FILE, FILE, true),
        Requests.create(FILE, 0644, true),
        Requests.delete(FILE.getParent(), true));
  }

  @ParameterizedTest
  @MethodSource("listRemovals")
  void returnsLastState(ClientRequest.Builder removal) {
    runSuccessfully(
        scenario.second, Requests.setXattr(FILE, "user.key", ByteString.copyFromUtf8("last")));
    runSuccessfully(scenario.second, removal);
    scenario.scheduler.runFor(Scheduler.SECOND);

    ClientReply reply = scenario.first.runOperation(Requests.locateEntry(FILE, handle, lastPath));

    assertThat(reply.getLocation().getResult()).isEqualTo(LocateReply.Result.DELETED);
    assertThat(reply.getXattrsList())
        .extracting(xattr -> xattr.getValue().toStringUtf8())
        .containsExactly("last");
  }

  @Test
  void findsInodeAfterAnotherNameHasLeftPartitionOfHandle() {
    SpatePath moved = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT).resolve("moved");
    SpatePath link = FILE.getParent().resolve("link");
    SpatePath movedLink = FILE.getParent().resolve("moved-link");
    assertThat(scenario.getPartition(moved.getParent()))
        .isNotEqualTo(scenario.getPartition(FILE.getParent()));
    runSuccessfully(scenario.second, Requests.rename(FILE, moved, false));
    runSuccessfully(scenario.second, Requests.link(moved, link));
    runSuccessfully(scenario.second, Requests.rename(link, movedLink, false));
    runSuccessfully(scenario.second, Requests.delete(movedLink, false));

    ClientReply reply = scenario.first.runOperation(Requests.locateEntry(FILE, handle, lastPath));

    assertThat(reply.getLocation().getResult()).isEqualTo(LocateReply.Result.INODE);
  }

  @Test
  void describesFileOfLostDirectoryWithoutRenewingHandle() {
    runSuccessfully(
        scenario.second, Requests.rename(FILE.getParent(), SpatePath.parse("/e"), false));
    // A partition that has no record of the rename stands for one whose record has expired.
    EntryPath.Builder stalePath = lastPath.toBuilder();
    stalePath.getLocatorsBuilder(0).setPartition((lastPath.getLocators(0).getPartition() + 1) % 4);
    EntryHandle held = handle.toBuilder().setTimeEpoch(1).build();

    ClientReply reply =
        scenario.first.runOperation(Requests.locateEntry(FILE, held, stalePath.build()));

    assertThat(reply.getLocation().getResult()).isEqualTo(LocateReply.Result.UNKNOWN);
    assertThat(reply.getContent().getReadable()).isTrue();
    assertThat(reply.getHandle().getSignaturesList()).isEmpty();
  }

  /** For an unknown location, the mount gives ESTALE, and SIGBUS in a page fault. */
  @Test
  @ExpectedFailure("only a record that expires leads from an id to a renamed entry")
  void findsFileAfterRecordOfRenameHasExpired() {
    renameAndExpireRecord();

    ClientReply reply = scenario.first.runOperation(Requests.locateEntry(FILE, handle, lastPath));

    assertThat(reply.getLocation().getResult()).isEqualTo(LocateReply.Result.FOUND);
  }

  @Test
  void registeredWriterFindsFileAfterRecordOfRenameHasExpired() {
    ClientRequest.Builder commit = registerWriter();
    renameAndExpireRecord();

    assertThat(scenario.first.runOperation(commit).getContent().getResult())
        .isEqualTo(ContentReply.Result.MOVED);
  }

  /** A mount ends a registration at an fsync, and gives ESTALE if it cannot register again. */
  @Test
  @ExpectedFailure("a rename leaves a lasting record only for a registered writer")
  void writerThatEndedItsRegistrationFindsFileAfterRecordOfRenameHasExpired() {
    ClientRequest.Builder commit = registerWriter();
    commit.getCommitContentBuilder().setClose(true);
    runSuccessfully(scenario.first, commit.clone());
    renameAndExpireRecord();

    ClientReply reply = scenario.first.runOperation(Requests.locateEntry(FILE, handle, lastPath));

    assertThat(reply.getLocation().getResult()).isEqualTo(LocateReply.Result.FOUND);
  }

  /** Returns a commit of the new writer. */
  private ClientRequest.Builder registerWriter() {
    ClientRequest.Builder open = Requests.openForWrite(FILE, false);
    ClientRequests.getWriterBuilder(open)
        .setToken(ByteString.copyFrom(new byte[ExtentMap.KEY_BYTES]));
    ContentReply reply = scenario.first.runOperation(open).getContent();
    return ClientRequest.newBuilder()
        .setPath(FILE.encode())
        .setLocator(reply.getLocator())
        .setExpectedId(handle.getId())
        .setCommitContent(
            CommitContentRequest.newBuilder().setWriter(reply.getContent().getWriters(0)));
  }

  private void renameAndExpireRecord() {
    runSuccessfully(
        scenario.second, Requests.rename(FILE, FILE.getParent().resolve("moved"), false));
    assertThat(hasDepartureRecord()).isTrue();
    scenario.scheduler.runFor(25 * 60 * Scheduler.SECOND);
    // A commit schedules the deletion of the expired records of its partition.
    runSuccessfully(scenario.second, createFile(FILE.getParent().resolve("later")));
    scenario.scheduler.runFor(60 * Scheduler.SECOND);
    assertThat(hasDepartureRecord()).isFalse();
  }

  private boolean hasDepartureRecord() {
    ByteString keySuffix = RecordKeys.encodeDepartureKey(0, handle.getId()).substring(Long.BYTES);
    return scenario
        .cluster
        .getStore()
        .getContents()
        .copyRows(handle.getNamePartition(), Table.OUTCOMES)
        .keySet()
        .stream()
        .anyMatch(key -> key.endsWith(keySuffix));
  }

  @Test
  void renewsHandleOfDeletedEmptyFile() {
    runSuccessfully(scenario.second, Requests.delete(FILE, false));

    ClientReply reply = scenario.first.runOperation(Requests.locateEntry(FILE, handle, lastPath));

    assertThat(reply.getHandle().getIssueMicros()).isGreaterThan(handle.getIssueMicros());
    assertThat(reply.getHandle().getRights()).isEqualTo(handle.getRights());
  }

  @ParameterizedTest
  @CsvSource({"0, DELETED", "1, UNKNOWN"})
  void infersDeletionOnlyWithinOneTimeEpoch(int handleTimeEpoch, LocateReply.Result expected) {
    runSuccessfully(scenario.second, Requests.delete(FILE, false));
    EntryHandle held = handle.toBuilder().setTimeEpoch(handleTimeEpoch).build();

    ClientReply reply = scenario.first.runOperation(Requests.locateEntry(FILE, held, lastPath));

    assertThat(reply.getLocation().getResult()).isEqualTo(expected);
  }
}
