package io.spatefs.namenode.resolve;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.wait.Suspension;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BaseFiltersTest {
  /** The filter of 2^20 names, the most that a directory is split with. */
  private static final ByteString FILTER = ByteString.copyFrom(new byte[1 + 10 * (1 << 17)]);

  private final Queue<Consumer<PartitionReply.Builder>> fetches = new ArrayDeque<>();
  private final BaseFilters filters =
      new BaseFilters(new VirtualTimeLoop(), (_, callback) -> fetches.add(callback));
  private int completedCount;

  /** Needs the filters of two directories in one run, as a rename does. */
  private final class TwoDirectoryReader implements Reader {
    private final ReadSet reads = new ReadSet();
    private final long firstId;

    TwoDirectoryReader(long firstId) {
      this.firstId = firstId;
    }

    void runTransaction() {
      reads.beginRun();
      try {
        for (long id = firstId; id < firstId + 2; id++) {
          EntryRow directory = EntryRow.newBuilder().setId(id).addFragmentPartitions(0).build();
          assertThat(filters.attachFilter(this, directory).getBaseFilter()).isSameAs(FILTER);
        }
        completedCount++;
      } catch (Suspension _) {
        // The waiter runs it again.
      }
    }

    @Override
    public Waiter createWaiter() {
      return new Waiter(this::runTransaction);
    }

    @Override
    public ReadSet getReadSet() {
      return reads;
    }

    @Override
    public RequestClass getRequestClass() {
      return RequestClass.CLIENT_MUTATION;
    }

    @Override
    public @Nullable OwnedPartition findPartition() {
      return null;
    }

    @Override
    public long getWaitPriority() {
      return NO_PRIORITY;
    }

    @Override
    public long getPriority() {
      return NO_PRIORITY;
    }

    @Override
    public void wound() {}
  }

  @Test
  void transactionsCompleteAlthoughTheirFiltersExceedTheCache() {
    int transactionCount = 30;
    for (int index = 0; index < transactionCount; index++) {
      new TwoDirectoryReader(2L * index).runTransaction();
    }
    for (int fetchCount = 0; fetchCount < 1000 && !fetches.isEmpty(); fetchCount++) {
      fetches.remove().accept(PartitionReply.newBuilder().setStatus(Status.OK).setRow(FILTER));
    }
    assertThat(completedCount).isEqualTo(transactionCount);
  }
}
