package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spatefs.client.OutcomeUnknownException;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.Pin;
import io.spatefs.protocol.wire.PinSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class PinGroupTest {
  private final List<ClientRequest> requests = new CopyOnWriteArrayList<>();
  private final Map<ByteString, PinSet> storedSets = new HashMap<>();
  private final PinGroup group = new PinGroup(this::executeRequest, /* predictingBursts= */ true);
  private boolean unreachable;

  @Test
  void storesPinBeforeOpenReturns() throws SpateException {
    openFile(1);

    assertThat(listStoredIds()).containsExactly(1L);
    assertThat(storedSets.values()).noneMatch(PinSet::hasIncompleteSinceMicros);
  }

  @Test
  void coversBurstWithoutRequestsAndListsItsFilesWhenIdle() throws SpateException {
    for (long id = 1; id <= 100; id++) {
      openFile(id);
    }
    assertThat(requests).hasSize(PinGroup.BURST_OPEN_COUNT);
    assertThat(storedSets.values()).singleElement().matches(PinSet::hasIncompleteSinceMicros);

    assertThat(group.endBurstIfIdle()).isFalse();
    assertThat(group.endBurstIfIdle()).isTrue();
    assertThat(listStoredIds()).hasSize(100);
    assertThat(storedSets.values()).noneMatch(PinSet::hasIncompleteSinceMicros);

    openFile(101);
    assertThat(listStoredIds()).contains(101L);
  }

  @Test
  void coversBurstByOneRequestOnlyAfterLongOne() throws SpateException {
    long id = 0;
    List<Integer> requestCounts = new ArrayList<>();
    for (int openCount : List.of(10, 10, 2, 10)) {
      requests.clear();
      for (int index = 0; index < openCount; index++) {
        openFile(++id);
      }
      requestCounts.add(requests.size());
      group.endBurst();
      assertThat(listStoredIds()).hasSize((int) id);
      assertThat(storedSets.values()).noneMatch(PinSet::hasIncompleteSinceMicros);
    }
    assertThat(requestCounts)
        .containsExactly(PinGroup.BURST_OPEN_COUNT, 1, 1, PinGroup.BURST_OPEN_COUNT);
  }

  @Test
  void keepsPinWhenEarlierRequestExecutesLate() throws SpateException {
    openFile(1);
    unreachable = true;
    assertThatThrownBy(group::storePins).isInstanceOf(OutcomeUnknownException.class);
    unreachable = false;
    openFile(2);

    executeRequest(requests.get(1).toBuilder());

    assertThat(listStoredIds()).contains(1L, 2L);
  }

  @Test
  void storesAKeyThatArrivesAfterTheOpenAndKeepsIt() throws SpateException {
    openFile(1);
    Pin pin = Pin.newBuilder().setFileId(1).setPinKey(7).build();
    group.putPin(1L, pin);
    group.putPin(1L, pin.toBuilder().clearPinKey().build());
    group.awaitStored(1L);

    assertThat(storedSets.values()).flatMap(PinSet::getPinsList).containsExactly(pin);
  }

  @Test
  void keepsEachPinOfManyInOnePartition() throws SpateException {
    Leases leases = new Leases(this::executeRequest, Settings.DEFAULTS);
    int fileCount = 2 * PinGroup.MAX_PIN_COUNT + 1;
    for (long id = 1; id <= fileCount; id++) {
      leases.pinFile(
          id,
          new FileSnapshot(
              Attributes.newBuilder().setId(id).build(), ContentReply.getDefaultInstance()));
    }
    for (long id = 1; id <= fileCount; id++) {
      leases.awaitPin(id);
    }
    for (long id = 1; id <= fileCount; id += 2) {
      leases.unpinFile(id);
    }
    leases.awaitRequests();

    Map<Long, ByteString> pathsById = new HashMap<>();
    for (ClientRequest request : requests) {
      for (Pin pin : request.getPinFiles().getPinsList()) {
        assertThat(pathsById.computeIfAbsent(pin.getFileId(), id -> request.getPath()))
            .isEqualTo(request.getPath());
      }
    }
    assertThat(pathsById).hasSize(fileCount);
  }

  @Test
  void reopensRecentlyClosedFileWithoutRequest() throws SpateException {
    Leases leases = new Leases(this::executeRequest, Settings.DEFAULTS);
    leases.enableMountPins();
    for (long version : List.of(5L, 5L, 6L, 6L, 6L)) {
      openAndCloseFile(leases, version);
    }
    assertThat(requests).hasSize(1);

    leases.awaitRequests();
    assertThat(listStoredIds()).isEmpty();
  }

  @Test
  void reusesNoPinOfLaterVersion() throws SpateException {
    Leases leases = new Leases(this::executeRequest, Settings.DEFAULTS);
    leases.enableMountPins();
    openAndCloseFile(leases, 5);
    openAndCloseFile(leases, 4);

    assertThat(requests.get(1).getPinFiles().getPinsList())
        .extracting(Pin::getVersion)
        .contains(4L);
  }

  private static void openAndCloseFile(Leases leases, long version) throws SpateException {
    ContentReply.Builder reply = ContentReply.newBuilder();
    reply.getContentBuilder().setVersion(version);
    Object file = new Object();
    leases.pinFile(file, new FileSnapshot(Attributes.newBuilder().setId(1).build(), reply.build()));
    leases.awaitPin(file);
    leases.unpinFile(file);
  }

  private void openFile(long id) throws SpateException {
    group.putPin(id, Pin.newBuilder().setFileId(id).build());
    group.awaitStored(id);
  }

  private List<Long> listStoredIds() {
    return storedSets.values().stream()
        .flatMap(set -> set.getPinsList().stream())
        .map(Pin::getFileId)
        .toList();
  }

  private synchronized ClientReply executeRequest(ClientRequest.Builder request)
      throws SpateException {
    requests.add(request.build());
    if (unreachable) {
      throw new OutcomeUnknownException("no reply");
    }
    storedSets.put(request.getPinFiles().getToken(), request.getPinFiles());
    return ClientReply.newBuilder().setTimestampMicros(requests.size()).build();
  }
}
