package io.spatefs.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.wire.Pin;
import io.spatefs.protocol.wire.SessionUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PinTableTest {
  private final PinTable table = new PinTable();
  private final Map<Long, Long> storedVersions = new HashMap<>();
  private SessionUpdate storedUpdate = SessionUpdate.getDefaultInstance();
  private int requestCount;

  @Test
  void storesPinBeforeOpenReturns() {
    openFile(1);

    assertThat(storedVersions).containsOnlyKeys(1L);
    assertThat(storedUpdate.hasHoldSinceMicros()).isFalse();
  }

  @Test
  void coversBurstWithoutRequestsAndPinsItsFilesWhenItEnds() {
    int fileCount = 2 * SessionKeys.MAX_PINS_PER_UPDATE + 100;
    LongStream.rangeClosed(1, fileCount).forEach(this::openFile);
    assertThat(requestCount).isEqualTo(PinTable.BURST_OPEN_COUNT);

    table.endBurst();
    while (table.hasChanges()) {
      assertThat(storedUpdate.hasHoldSinceMicros()).isTrue();
      sendUpdate();
    }

    assertThat(storedVersions).hasSize(fileCount);
    assertThat(storedUpdate.hasHoldSinceMicros()).isFalse();
    assertThat(table.beginUpdate()).isEqualTo(SessionUpdate.getDefaultInstance());

    requestCount = 0;
    LongStream.rangeClosed(1, 10).forEach(index -> openFile(fileCount + index));
    assertThat(requestCount).isEqualTo(1);
  }

  @Test
  void coversOnlyStoredPinsDespiteLostAndDelayedUpdates() {
    Random random = new Random(1);
    Map<Integer, Pin> pinsByHolder = new HashMap<>();
    List<SessionUpdate> delayedUpdates = new ArrayList<>(List.of(storedUpdate));
    for (int step = 0; step < 20_000; step++) {
      SessionUpdate update = table.beginUpdate();
      changeRandomPin(random, pinsByHolder);
      if (random.nextBoolean()) {
        applyUpdate(update);
        assertCoveredPinsAreStored(pinsByHolder);
        table.confirmUpdate(update, ++requestCount);
      } else {
        table.failUpdate();
        delayedUpdates.add(update);
      }
      changeRandomPin(random, pinsByHolder);
      applyUpdate(delayedUpdates.get(Math.max(0, delayedUpdates.size() - 1 - random.nextInt(3))));
      assertCoveredPinsAreStored(pinsByHolder);
    }

    pinsByHolder.keySet().forEach(holder -> table.setPin(holder, null));
    table.endBurst();
    sendUpdate();
    delayedUpdates.forEach(this::applyUpdate);
    assertThat(storedVersions).isEmpty();
    assertThat(storedUpdate.hasHoldSinceMicros()).isFalse();
  }

  private void changeRandomPin(Random random, Map<Integer, Pin> pinsByHolder) {
    int holder = random.nextInt(5);
    Pin pin = Pin.newBuilder().setFileId(random.nextInt(3)).setVersion(random.nextInt(3)).build();
    table.setPin(
        holder, pinsByHolder.compute(holder, (key, previous) -> random.nextBoolean() ? pin : null));
    table.recordOpen();
    if (random.nextInt(4) == 0) {
      table.endBurst();
    }
  }

  private void assertCoveredPinsAreStored(Map<Integer, Pin> pinsByHolder) {
    pinsByHolder.forEach(
        (holder, pin) -> {
          if (table.isCovered(holder) && !storedUpdate.hasHoldSinceMicros()) {
            assertThat(storedVersions.get(pin.getFileId())).isLessThanOrEqualTo(pin.getVersion());
          }
        });
  }

  private void openFile(long fileId) {
    table.setPin(fileId, Pin.newBuilder().setFileId(fileId).build());
    table.recordOpen();
    while (!table.isCovered(fileId)) {
      sendUpdate();
    }
  }

  private void sendUpdate() {
    SessionUpdate update = table.beginUpdate();
    applyUpdate(update);
    table.confirmUpdate(update, ++requestCount);
  }

  private void applyUpdate(SessionUpdate update) {
    if (update.getSequence() > storedUpdate.getSequence()) {
      storedUpdate = update;
      update.getPinsList().forEach(pin -> storedVersions.put(pin.getFileId(), pin.getVersion()));
      update.getUnpinnedFileIdsList().forEach(storedVersions::remove);
    }
  }
}
