package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.AttributesOrBuilder;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.SubtreeChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * What a write owes to recursive deletes of its ancestors. It first clears the flags that it would
 * make untrue (D1), and announces itself to the checks that are running (D2).
 */
final class SubtreeGuard {
  private final Task<?> task;
  private final RemoteCall clearing;

  /** By the id of the watched directory. */
  private final Map<Long, RemoteCall> announcements = new HashMap<>(0);

  SubtreeGuard(Task<?> task) {
    this.task = task;
    this.clearing = new RemoteCall(task);
  }

  /** Returns once a new {@code entry} may be put at {@code path}, in {@code parent}. */
  void prepareCreation(SpatePath path, Attributes parent, AttributesOrBuilder entry) {
    prepare(path, parent, entry, _ -> SubtreeChange.Kind.CREATE);
  }

  /** Returns once the entry at {@code path} may get the mode, owner and group of {@code entry}. */
  void prepareUpdate(SpatePath path, Attributes parent, AttributesOrBuilder entry) {
    prepare(path, parent, entry, _ -> SubtreeChange.Kind.SET_ATTRIBUTES);
  }

  /** Returns once {@code entry} may move from {@code source} to {@code path}. */
  void prepareMove(SpatePath source, SpatePath path, Attributes parent, AttributesOrBuilder entry) {
    prepare(
        path,
        parent,
        entry,
        depth ->
            source.startsWith(path.getPrefix(depth))
                ? SubtreeChange.Kind.MOVE_WITHIN
                : SubtreeChange.Kind.MOVE_INTO);
  }

  private void prepare(
      SpatePath path,
      Attributes parent,
      AttributesOrBuilder entry,
      IntFunction<SubtreeChange.Kind> kindByTopDepth) {
    boolean breaksFlag =
        parent.getOwnerRemovable()
            && !RemovableSubtrees.isCompatibleChild(parent.getOwner(), entry);
    if (path.isRoot()
        || !(breaksFlag || entry.getWatchId() != 0 || task.driver.reader.hasPassedWatch())) {
      return;
    }
    List<Attributes> entries = task.driver.reader.resolveAncestors(task, path);
    entries.add(selectCheckedFields(entry).setWatchId(entry.getWatchId()).build());
    try {
      if (breaksFlag) {
        throw clearHighestFlag(path, entries);
      }
      for (int depth = 1; depth < entries.size(); depth++) {
        if (entries.get(depth).getWatchId() != 0) {
          announce(path, entries, depth, kindByTopDepth.apply(depth));
        }
      }
    } catch (Suspension suspension) {
      // The peer takes locks on ancestors, whose holders may wait for this task's.
      task.releaseLocks();
      throw suspension;
    }
  }

  private Suspension clearHighestFlag(SpatePath path, List<Attributes> entries) {
    int depth = 1;
    while (!entries.get(depth).getOwnerRemovable()) {
      depth++;
    }
    clearing.awaitReply(
        PartitionRequest.newBuilder()
            .setPartition(entries.get(depth - 1).getChildPartition())
            .setClearRemovableFlag(path.getPrefix(depth).encode())
            .build());
    // The flag is still there, so the path changed meanwhile.
    return clearing.retryLater();
  }

  private void announce(
      SpatePath path, List<Attributes> entries, int topDepth, SubtreeChange.Kind kind) {
    SubtreeChange.Builder change = SubtreeChange.newBuilder().setKind(kind);
    for (int depth = topDepth; depth < entries.size(); depth++) {
      change.addEntries(selectCheckedFields(entries.get(depth)));
      if (depth > topDepth) {
        change.addNames(ByteString.copyFrom(path.getNameBytes(depth - 1)));
      }
    }
    Attributes top = entries.get(topDepth);
    RemoteCall call = announcements.computeIfAbsent(top.getId(), _ -> new RemoteCall(task));
    PartitionReply.Builder reply =
        call.awaitReply(
            PeerClient.createRequest(
                    entries.get(topDepth - 1), new Name(path.getNameBytes(topDepth - 1)))
                .setAnnounceChange(change)
                .build());
    if (reply.getWatchId() != top.getWatchId()) {
      throw call.retryLater();
    }
  }

  private static Attributes.Builder selectCheckedFields(AttributesOrBuilder entry) {
    return Attributes.newBuilder()
        .setId(entry.getId())
        .setType(entry.getType())
        .setMode(entry.getMode())
        .setOwner(entry.getOwner())
        .setGroup(entry.getGroup())
        .setChildPartition(entry.getChildPartition())
        .setBirthMicros(entry.getBirthMicros())
        .setOwnerRemovable(entry.getOwnerRemovable());
  }
}
