package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.AttributeChanges;
import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.EntryTypes;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.security.Delegation;
import io.spatefs.protocol.wire.ActingUser;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ExtendedAttribute;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedClient;
import io.spatefs.simulation.runtime.Scheduler;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PosixAttributesScenarioTest {
  private static final SpatePath FILE = SpatePath.parse("/f");

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(2, 8));
  private final SimulatedClient root = scenario.first;
  private final SimulatedClient alice = addClient("alice", Delegation.NONE);
  private final SimulatedClient bob = addClient("bob", Delegation.NONE);

  @ParameterizedTest
  @EnumSource(names = {"FIFO", "SOCKET", "CHARACTER_DEVICE", "BLOCK_DEVICE"})
  void specialFileHasAttributesOnly(EntryType type) {
    long device = EntryTypes.isDevice(type) ? 0x103 : 0;
    assertStatus(
        alice,
        Requests.createSpecialFile(SpatePath.parse("/g"), type, 0666, device),
        device == 0 ? Status.OK : Status.PERMISSION_DENIED);
    runSuccessfully(root, Requests.createSpecialFile(FILE, type, 0666, device));
    assertThat(runSuccessfully(bob, Requests.stat(FILE)))
        .extracting(Attributes::getType, Attributes::getDevice)
        .containsExactly(type, device);
    assertStatus(
        root, Requests.setAttributes(FILE, update -> update.setSize(1)), Status.INVALID_ARGUMENT);
    assertStatus(root, addWriter(Requests.openForWrite(FILE, false)), Status.INVALID_ARGUMENT);
    assertStatus(
        root, Requests.createSpecialFile(FILE, EntryType.DIRECTORY, 0, 0), Status.INVALID_ARGUMENT);
  }

  @Test
  void onlyOwnerAndWritersSetTimes() {
    Instant created =
        Timestamps.getAtime(runSuccessfully(alice, Requests.create(FILE, 0444, false)));
    Instant time = Instant.ofEpochSecond(-5, 123_456_789);
    assertStatus(
        bob, new AttributeChanges().setMtime(time).createRequest(FILE), Status.PERMISSION_DENIED);
    assertStatus(
        bob, new AttributeChanges().setAtime(time).createRequest(FILE), Status.PERMISSION_DENIED);
    assertThat(runSuccessfully(alice, new AttributeChanges().setMtime(time).createRequest(FILE)))
        .extracting(Timestamps::getAtime, Timestamps::getMtime)
        .containsExactly(created, time);
    runSuccessfully(alice, new AttributeChanges().setMode(0666).createRequest(FILE));
    assertThat(runSuccessfully(bob, new AttributeChanges().setAtime(time).createRequest(FILE)))
        .extracting(Timestamps::getAtime)
        .isEqualTo(time);
    Attributes touched =
        runSuccessfully(bob, new AttributeChanges().setTimesToNow().createRequest(FILE));
    assertThat(Timestamps.getAtime(touched))
        .isAfter(created)
        .isEqualTo(Timestamps.getMtime(touched));
    assertStatus(
        alice,
        Requests.setAttributes(FILE, update -> update.setMtimeExtraNanos(1_000)),
        Status.INVALID_ARGUMENT);
  }

  @Test
  void renameAdvancesOnlyCtime() {
    SpatePath path = FILE;
    Attributes before = runSuccessfully(root, Scenario.createFile(path));
    for (SpatePath directory :
        List.of(SpatePath.ROOT, scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT))) {
      runSuccessfully(root, Requests.rename(path, directory.resolve("g"), false));
      path = directory.resolve("g");
      Attributes after = runSuccessfully(root, Requests.stat(path));
      assertThat(after.getCtimeMicros()).isGreaterThan(before.getCtimeMicros());
      assertThat(after.toBuilder().setCtimeMicros(before.getCtimeMicros()).build())
          .isEqualTo(before);
      before = after;
    }
  }

  @Test
  void writeTimeCountsOnlyBetweenLastChangeAndNow() {
    long createdMicros =
        runSuccessfully(alice, Requests.create(FILE, 0666, false)).getCtimeMicros();
    scenario.scheduler.runFor(Scheduler.SECOND);
    assertThat(truncateAt(bob, createdMicros + 500).getMtimeMicros())
        .isEqualTo(createdMicros + 500);
    assertThat(truncateAt(bob, 0).getMtimeMicros()).isEqualTo(createdMicros + 501);
    assertThat(truncateAt(bob, Long.MAX_VALUE).getMtimeMicros())
        .isBetween(createdMicros + 900_000, createdMicros + 2_000_000);
  }

  @Test
  void setIdBitsDoNotSurviveWriteOrChown() {
    runSuccessfully(alice, Requests.create(FILE, 06777, false));
    assertThat(truncateAt(root, 0).getMode()).isEqualTo(06777);
    assertThat(truncateAt(bob, 0).getMode()).isEqualTo(0777);
    runSuccessfully(alice, Requests.setAttributes(FILE, update -> update.setMode(06777)));
    assertThat(
            runSuccessfully(root, Requests.setAttributes(FILE, update -> update.setOwner("bob")))
                .getMode())
        .isEqualTo(0777);
    // The file's group is still alice's.
    assertThat(
            runSuccessfully(bob, Requests.setAttributes(FILE, update -> update.setMode(06777)))
                .getMode())
        .isEqualTo(04777);
  }

  @Test
  void xattrsStayOutOfStatAndListReplies() {
    ByteString value = ByteString.copyFrom(new byte[4_000]);
    runSuccessfully(alice, Requests.mkdir(FILE, 0711));
    runSuccessfully(alice, Requests.setXattr(FILE, "user.a", value));
    runSuccessfully(root, Requests.setXattr(FILE, "trusted.a", ByteString.EMPTY));
    for (ClientRequest.Builder request :
        List.of(
            Requests.stat(FILE),
            Requests.openForRead(FILE),
            Requests.getChildChangeTime(FILE),
            Requests.list(SpatePath.ROOT, 10),
            Requests.setAttributes(FILE))) {
      assertThat(root.runOperation(request).getSerializedSize()).isBetween(30, 200);
    }
    ExtendedAttribute.Builder expected = ExtendedAttribute.newBuilder().setName("user.a");
    assertThat(bob.runOperation(Requests.getXattrs(FILE)).getXattrsList())
        .containsExactly(expected.build());
    assertThat(alice.runOperation(Requests.getXattrs(FILE)).getXattrsList())
        .containsExactly(expected.setValue(value).build());
    assertStatus(alice, Requests.setXattr(FILE, "user.b", value), Status.XATTR_LIMIT_EXCEEDED);
    assertStatus(alice, Requests.setXattr(FILE, "system.b", value), Status.INVALID_ARGUMENT);
    assertStatus(alice, Requests.removeXattr(FILE, "user.b"), Status.XATTR_NOT_FOUND);
    assertStatus(alice, Requests.removeXattr(FILE, "trusted.a"), Status.PERMISSION_DENIED);
    assertStatus(bob, Requests.removeXattr(FILE, "user.a"), Status.PERMISSION_DENIED);
  }

  @Test
  void actingUserHasOnlyItsOwnRights() {
    ActingUser carol = ActingUser.newBuilder().setUser("carol").addGroups("lab").build();
    SimulatedClient mount = addClient("node", Delegation.ORDINARY_USERS);
    assertStatus(alice, Requests.mkdir(FILE, 0700).setActingUser(carol), Status.PERMISSION_DENIED);
    assertThat(runSuccessfully(mount, Requests.mkdir(FILE, 0700).setActingUser(carol)))
        .extracting(Attributes::getOwner, Attributes::getGroup)
        .containsExactly("carol", "lab");
    assertStatus(mount, Requests.list(FILE, 1), Status.PERMISSION_DENIED);
    assertStatus(
        root,
        Requests.list(FILE, 1).setActingUser(carol.toBuilder().setUser("bob")),
        Status.PERMISSION_DENIED);
    for (ActingUser.Builder refused :
        List.of(
            carol.toBuilder().setSuperuser(true),
            carol.toBuilder().setUser("root"),
            carol.toBuilder().addGroups("root"),
            carol.toBuilder().clearUser())) {
      assertStatus(mount, Requests.stat(FILE).setActingUser(refused), Status.PERMISSION_DENIED);
    }
  }

  private SimulatedClient addClient(String user, Delegation delegation) {
    return scenario.cluster.addClient(
        new Principal(user, List.of(user), false, false, delegation), ClientMode.DIRECT);
  }

  private static Attributes truncateAt(SimulatedClient client, long writeTimeMicros) {
    ClientRequest.Builder request = addWriter(Requests.openForWrite(FILE, true));
    request.getOpenForWriteBuilder().getEditBuilder().setWriteTimeMicros(writeTimeMicros);
    return runSuccessfully(client, request);
  }

  private static ClientRequest.Builder addWriter(ClientRequest.Builder request) {
    ClientRequests.getWriterBuilder(request)
        .setToken(ByteString.copyFrom(new byte[ExtentMap.KEY_BYTES]));
    return request;
  }

  private static void assertStatus(
      SimulatedClient client, ClientRequest.Builder request, Status expected) {
    assertThat(client.runOperation(request).getStatus()).as("%s", request).isEqualTo(expected);
  }
}
