package io.spatefs.fuse.name;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.content.FileSnapshot;
import io.spatefs.fuse.inode.Inode;
import io.spatefs.fuse.kernel.TrackedReply;
import io.spatefs.fuse.libfuse.CallingThread;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ContentReply;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RemovalsTest {
  private static final long FILE_ID = 7;

  private final Removals removals = new Removals();
  private final Inode closedFile =
      new Inode(
          new FileSnapshot(
              Attributes.newBuilder().setId(FILE_ID).setLinkCount(2).build(),
              ContentReply.getDefaultInstance()));

  @Test
  void lowerCountOfClosedFileWaitsForRemoval() {
    removals.awaitDecrements(closedFile, 2);
    TrackedReply removal = addSentRemoval();

    removals.awaitDecrements(closedFile, 2);
    assertThat(removal.isApplied()).isFalse();
    removals.awaitDecrements(closedFile, 1);
    assertThat(removal.isApplied()).isTrue();
  }

  @Test
  void outdatedCountDoesNotExemptLaterReply() {
    removals.awaitDecrements(closedFile, 2);
    removals.awaitDecrements(closedFile, 1);
    TrackedReply removal = addSentRemoval();

    removals.awaitDecrements(closedFile, 1);

    assertThat(removal.isApplied()).isTrue();
  }

  @Test
  void lowerCountWaitsOnlyForRemovalsThatMayConcernItsFile() {
    removals.awaitDecrements(closedFile, 2);
    TrackedReply ofOtherFile = addSentRemoval(FILE_ID + 1);
    TrackedReply ofEitherFile = addSentRemoval(FILE_ID + 1, FILE_ID);

    removals.awaitDecrements(closedFile, 1);

    assertThat(ofOtherFile.isApplied()).isFalse();
    assertThat(ofEitherFile.isApplied()).isTrue();
  }

  private TrackedReply addSentRemoval(Long... entryIds) {
    try (TrackedReply reply =
        new TrackedReply(
            new CallingThread(0, 0, 0), () -> CompletableFuture.completedFuture(null))) {
      return removals.addReply(reply, Set.of(entryIds));
    }
  }
}
