package io.spatefs.namenode.ops.file;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.LocateReply;
import io.spatefs.protocol.wire.LocateReply.Result;
import io.spatefs.protocol.wire.Status;
import java.util.concurrent.TimeUnit;

/** Tells the holder of a handle where its entry is, as getcwd does on a local disk. */
public final class LocateEntry extends ClientOperation {
  /** A departure's time is taken before it commits, and on another clock than a handle's. */
  private static final long TIME_MARGIN_MICROS = TimeUnit.MINUTES.toMicros(2);

  private final EntryHandle handle;

  public LocateEntry(ClientRequest request, Principal principal) {
    super(request, principal);
    EntryHandle held = findHandle(request.getExpectedId());
    if (held == null) {
      throw new OperationException(
          Status.PERMISSION_DENIED, "handles has no valid handle of expected_id");
    }
    handle = held;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    EntrySearch search =
        new EntrySearch(transaction, handle.getId(), request.getLocateEntry().getLastPath());
    Result result =
        handle.hasInodePartition()
            ? search.findInode(handle.getInodePartition())
            : search.findPath(/* acceptInode= */ true);
    EntryRow entry = search.getLeaf();
    ClientReply.Builder reply =
        entry == null || result == Result.PARTIAL
            ? ClientReply.newBuilder().setStatus(Status.OK)
            : OpenForRead.describeEntry(entry, this, /* withXattrs= */ result == Result.DELETED);
    LocateReply.Builder location = reply.getLocationBuilder().setResult(result);
    if (result == Result.FOUND || result == Result.PARTIAL) {
      location.setPath(search.getPath());
    } else if (result == Result.INODE) {
      reply.getHandleBuilder().setInodePartition(search.getInodePartition());
    } else if (search.isDeletionInferred() && mayHaveMissedDeparture(transaction, search)) {
      // If only an ancestor is lost, the reply still has the entry's current state.
      location.setResult(Result.UNKNOWN);
    }
    return reply;
  }

  /** Departures expire, and a time repair leaves them under keys that no search reads. */
  private boolean mayHaveMissedDeparture(Transaction transaction, EntrySearch search) {
    long verifiedMicros =
        Math.max(handle.getIssueMicros(), request.getLocateEntry().getVerifiedMicros());
    return search.getHistoryStartMicros() > Math.max(0, verifiedMicros - TIME_MARGIN_MICROS)
        || handle.getTimeEpoch() != transaction.getHeader().getTimeEpoch();
  }
}
