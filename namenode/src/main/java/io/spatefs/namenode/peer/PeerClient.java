package io.spatefs.namenode.peer;

import static com.google.common.base.Preconditions.checkState;

import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.wire.DirectoryConfirmation;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import java.time.Duration;
import java.util.function.Consumer;

/** Sends requests to the owners of partitions. */
public interface PeerClient {
  /** Long, because resending to a peer that is merely slow amplifies its overload. */
  Duration TIMEOUT = Duration.ofMillis(1500);

  /**
   * Sends {@code request} to its partition's owner, which may be this instance. A failure is a
   * reply with a retryable status. The callback is not called inline.
   */
  void call(PartitionRequest.Builder request, Consumer<PartitionReply.Builder> callback);

  /** Starts a request about {@code name} in {@code directory}, for the owner of its children. */
  static PartitionRequest.Builder createRequest(EntryRow directory, Name name) {
    return PartitionRequest.newBuilder()
        .setPartition(directory.getChildPartition())
        .setName(name.encode())
        .setDirectory(identifyDirectory(directory));
  }

  /** Starts a request about the entry at {@code locator}. */
  static PartitionRequest.Builder createRequest(EntryLocator locator) {
    EntryRow parent =
        EntryRow.newBuilder()
            .setId(locator.getDirectoryId())
            .setChildPartition(locator.getPartition())
            .build();
    return createRequest(parent, Name.decode(locator.getName()));
  }

  /** Asks whether the directory {@code id} is still at {@code locator} (L8). */
  static PartitionRequest.Builder createConfirmation(EntryLocator locator, long id, long sequence) {
    return createRequest(locator)
        .setConfirmDirectory(DirectoryConfirmation.newBuilder().setId(id).setSequence(sequence));
  }

  /** Returns the fields of {@code directory} that the owner of its children needs. */
  static EntryRow.Builder identifyDirectory(EntryRow directory) {
    checkState(!Fragments.isSplit(directory), "a request names one fragment of a split directory");
    return EntryRow.newBuilder()
        .setFragment(directory.getFragment())
        .setId(directory.getId())
        .setChildPartition(directory.getChildPartition())
        .setCreationTimeMicros(directory.getCreationTimeMicros());
  }
}
