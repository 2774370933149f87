package io.spatefs.store;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.Commit;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.store.MetadataStore.CommitResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Calls a {@link MetadataStore} from test threads. */
public record BlockingStore(EventLoop loop, MetadataStore store) {
  public static ByteString toBytes(String text) {
    return ByteString.copyFromUtf8(text);
  }

  public static LeaseId createLeaseId(long instanceId) {
    return LeaseId.newBuilder().setInstanceId(instanceId).setGeneration(1).build();
  }

  public static Mutation createPut(String key, String value) {
    return Mutation.newBuilder().setKey(toBytes(key)).setValue(toBytes(value)).build();
  }

  public static Commit createCommit(
      int partition, long epoch, long sequence, Mutation... mutations) {
    return Commit.newBuilder()
        .setPartition(partition)
        .setEpoch(epoch)
        .setSequence(sequence)
        .setHeader(toBytes("header " + sequence))
        .addAllMutations(List.of(mutations))
        .build();
  }

  public static Read.Builder createGet(int partition, long epoch, long minSequence, String key) {
    return Read.newBuilder()
        .setPartition(partition)
        .setEpoch(epoch)
        .setMinSequence(minSequence)
        .setKey(toBytes(key));
  }

  public static Read.Builder createScan(int partition, long epoch, long minSequence) {
    return createGet(partition, epoch, minSequence, "")
        .setEndKey(StoreCut.END_KEY)
        .setLimit(Integer.MAX_VALUE);
  }

  public PartitionState readState(int partition) {
    return this.<PartitionState>submitCall(callback -> store.readState(partition, callback)).join();
  }

  public PartitionState claim(int partition, long expectedEpoch, long instanceId) {
    return this.<PartitionState>submitCall(
            callback -> store.claim(partition, expectedEpoch, createLeaseId(instanceId), callback))
        .join();
  }

  public ReadResult read(Read.Builder read) {
    return this.<ReadResult>submitCall(callback -> store.read(read.build(), callback)).join();
  }

  public CommitResult commit(int partition, long epoch, long sequence, Mutation... mutations) {
    return submitCommit(createCommit(partition, epoch, sequence, mutations)).join();
  }

  public CompletableFuture<CommitResult> submitCommit(Commit commit) {
    return submitCall(callback -> store.commit(commit, callback));
  }

  public <T> CompletableFuture<T> submitCall(Consumer<Consumer<T>> call) {
    var future = new CompletableFuture<T>();
    loop.execute(() -> call.accept(future::complete));
    return future.orTimeout(90, TimeUnit.SECONDS);
  }
}
