package io.spatefs.namenode.ops.entry;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import java.util.List;

/**
 * Removes links of an unreachable directory by the step {@code removal}. It runs in the partition
 * of their inodes (H3). A repetition finds the links absent, and changes no count.
 */
public record ReclaimLinks(Step removal) implements Operation<PartitionReply.Builder> {
  /** Runs the step {@code removal} in the partition of its directory. */
  static PartitionReply.Builder removeLinks(Transaction transaction, Step removal) {
    EntryRow directory = removal.getDirectory();
    List<Name> names = removal.getRemoveLinks().getNamesList().stream().map(Name::decode).toList();
    transaction.forEachInParallel(names, name -> transaction.lookUp(directory, name));
    PartitionReply.Builder reply = PartitionReply.newBuilder().setStatus(Status.OK);
    for (Name name : names) {
      CachedEntry link = transaction.lookUp(directory, name);
      if (link.exists()) {
        // Unlike removeUnreachableEntry, this waits for the intent of a repetition.
        transaction.getWrites().removeEntry(directory, name);
        Disposal.disposeEntry(
            transaction,
            new EntryLocation(directory, name),
            link.getAttributes(),
            Steps.findDeletion(removal),
            0);
        reply.getPageBuilder().addAttributes(link.getEncoded());
      }
    }
    return reply;
  }

  @Override
  public PartitionReply.Builder run(Transaction transaction) {
    Inodes.unlinkUnreachable(
        transaction,
        Steps.runStep(transaction, removal).getPage().getAttributesList().stream()
            .map(link -> Messages.parse(EntryRow.parser(), link))
            .toList(),
        Steps.findDeletion(removal));
    return PartitionReply.newBuilder().setStatus(Status.OK);
  }
}
