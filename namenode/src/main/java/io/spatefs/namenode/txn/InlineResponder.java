package io.spatefs.namenode.txn;

import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import org.jspecify.annotations.Nullable;

/** Answers a transaction's call to its own partition as a part of each of its runs. */
public interface InlineResponder {
  /** Returns null if {@code request} needs a transaction of its own. May suspend {@code caller}. */
  PartitionReply.@Nullable Builder answerInline(OwnerTransaction caller, PartitionRequest request);
}
