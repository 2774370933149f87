package io.spatefs.namenode.procedure;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.txn.OwnerTransaction;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientReplyOrBuilder;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.GrantedRange;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Selects the keys that a request's reply offers: only what its user has reached or written. */
record GrantSelector(
    OwnerTransaction transaction, ClientRequest request, Principal principal, PendingGrant grant) {
  private static final int SEARCH_ACCESS = 1;
  private static final int READ_AND_SEARCH_ACCESS = 5;

  void offerReads(ClientReply.Builder reply) {
    grant.setReply(reply);
    switch (request.getOperationCase()) {
      case STAT, OPEN_FOR_READ -> offerLookup(reply);
      case LIST, GET_CHILD_CHANGE_TIME -> {
        if (reply.getStatus() == Status.OK) {
          offerDirectory(reply);
        }
      }
      default -> {}
    }
  }

  /** Returns what to run right after the writes of the mutation have been applied. */
  Runnable prepareWrites(ClientReply.Builder reply) {
    if (reply.getStatus() != Status.OK || reply.getAttributes().isEmpty()) {
      return () -> {};
    }
    List<EntryRow> changedDirectories = listChangedDirectories();
    return () -> {
      grant.setReply(reply);
      transaction.getWrites().getEntries().forEach(write -> offerWrite(write, reply));
      changedDirectories.forEach(grant::offerTime);
    };
  }

  /**
   * Returns the unsplit directories whose children a mutation changes. Its writes may name them by
   * id alone, which does not tell whether they are split.
   */
  private List<EntryRow> listChangedDirectories() {
    List<EntryRow> changed = transaction.getWrites().getChangedDirectories();
    List<EntryRow> rows = new ArrayList<>(changed);
    ByteString destination = ClientRequests.getDestination(request);
    if (!destination.isEmpty() && !changed.isEmpty()) {
      EntryRow parent = transaction.resolveParent(Principal.SERVER, SpatePath.decode(destination));
      if (changed.stream().anyMatch(directory -> directory.getId() == parent.getId())) {
        rows.add(Fragments.getFragment(parent, transaction.getPartitionIndex()));
      }
    }
    return rows.stream()
        .filter(row -> !row.getOwner().isEmpty() && !row.getFragment())
        .distinct()
        .toList();
  }

  private void offerWrite(WriteSet.EntryWrite write, ClientReplyOrBuilder reply) {
    if (!write.reachable()
        || write.directory().getChildPartition() != transaction.getPartitionIndex()
        || write.directory().getId() == FileLocks.LOCK_DIRECTORY_ID) {
      return;
    }
    if (EntryRows.isDirectory(write.value())) {
      if (request.hasMkdir()) {
        grant.offerChildren(Messages.parse(EntryRow.parser(), write.value()));
      } else if (!EntryRows.toAttributes(write.value()).equals(reply.getAttributes())) {
        // The rank of an ancestor, which the holder of a handle may be unable to reach.
        return;
      }
    }
    grant.offerEntry(write.directory(), write.name(), write.value());
  }

  private void offerLookup(ClientReplyOrBuilder reply) {
    for (EntryHandle handle : request.getHandlesList()) {
      if (request.hasOpenForRead() && handle.getId() == request.getExpectedId()) {
        if (reply.getStatus() != Status.OK) {
          return;
        }
        if (handle.hasInodePartition()) {
          // The request has not resolved its path.
          offerInode(handle.getInodePartition(), handle.getId());
          return;
        }
        break;
      }
    }
    SpatePath path = findLastReachedPath(reply);
    if (path == null) {
      return;
    }
    EntryRow parent = transaction.resolveParent(Principal.SERVER, path);
    // The grant of a sibling has neither its handle nor its extents.
    boolean rangeSuffices =
        reply.getStatus() == Status.NOT_FOUND || (request.hasStat() && !request.getWithHandle());
    boolean withSiblings = rangeSuffices && !path.isRoot() && isListable(parent);
    if (withSiblings) {
      grant.recordLookup(parent, Name.ofEntry(path));
    }
    ByteString row = offerEntry(parent, path);
    if (row != null && withSiblings) {
      grant.offerSiblings(parent, row.isEmpty());
    }
    if (row != null && EntryRows.isDirectory(row)) {
      offerChildren(Messages.parse(EntryRow.parser(), row));
    } else if (row != null && HardLinks.isLink(row)) {
      EntryRow link = Messages.parse(EntryRow.parser(), row);
      offerInode(link.getInodePartition(), link.getId());
    }
    offerAncestors(path);
  }

  /** Returns the prefix of the request's path whose entry has decided {@code reply}, if one has. */
  private @Nullable SpatePath findLastReachedPath(ClientReplyOrBuilder reply) {
    SpatePath path = SpatePath.decode(request.getPath());
    return switch (reply.getStatus()) {
      case OK, NOT_FOUND ->
          reply.getMissingDepth() == 0 ? path : path.getPrefix(reply.getMissingDepth());
      case NOT_DIRECTORY ->
          reply.hasSymlink() ? SpatePath.decode(reply.getSymlink().getPathBytes()) : null;
      default -> null;
    };
  }

  /** Returns the entry at {@code path} in {@code parent} if it has been offered. */
  private @Nullable ByteString offerEntry(EntryRow parent, SpatePath path) {
    Name name = Name.ofEntry(path);
    EntryRow directory = Fragments.selectFragment(parent, name.bytes());
    ByteString row = grant.findEntry(directory, name);
    if (row != null) {
      grant.offerEntry(directory, name, row);
    }
    return row;
  }

  private void offerChildren(EntryRow directory) {
    if (isListable(directory)) {
      grant.offerChildren(directory);
    }
  }

  private boolean isListable(EntryRow directory) {
    return !Fragments.isSplit(directory)
        && principal.withKnownGroups().hasAccess(directory, READ_AND_SEARCH_ACCESS);
  }

  private void offerInode(int partition, long id) {
    EntryRow directory = HardLinks.getInodeDirectory(partition);
    Name name = new Name(HardLinks.getInodeName(id));
    ByteString row = grant.findEntry(directory, name);
    // A reply from a snapshot (H4) may be older than the cached inode.
    if (row != null && !transaction.getReadSet().hasUsedSnapshot()) {
      grant.offerEntry(directory, name, row);
    }
  }

  private void offerAncestors(SpatePath path) {
    long count = Integer.toUnsignedLong(request.getCache().getAncestorCount());
    if (count == 0 || path.isRoot()) {
      return;
    }
    EntryRow parent = transaction.resolveParent(principal, path.getPrefix(0));
    int depth = 0;
    for (EntryRow ancestor : transaction.resolveAncestors(path)) {
      if (depth >= path.getDepth() - count) {
        offerEntry(parent, path.getPrefix(depth));
      }
      // A handle may have led past a directory that the user cannot search.
      if (!principal.withKnownGroups().hasAccess(ancestor, SEARCH_ACCESS)) {
        return;
      }
      parent = ancestor;
      depth++;
    }
  }

  private void offerDirectory(ClientReplyOrBuilder reply) {
    SpatePath path = SpatePath.decode(request.getPath());
    EntryRow whole = transaction.resolveDirectory(Principal.SERVER, path);
    EntryRow directory = Fragments.getFragment(whole, transaction.getPartitionIndex());
    boolean complete = !Fragments.isSplit(whole) || request.getCache().getFragmentOnly();
    if (Fragments.isSplit(whole)) {
      grant.setFragmentPartitions(directory, whole.getFragmentPartitionsList());
    }
    if (complete && request.hasList()) {
      // A cache needs the time for the directory's own attributes.
      transaction.loadChildChangeMicros(directory);
      // The page of any other user lacks the entries' attributes.
      if (principal.withKnownGroups().hasAccess(whole, SEARCH_ACCESS)) {
        offerPage(directory, reply);
      }
    }
    if (!request.hasList()) {
      offerChildren(whole);
    }
    if (complete) {
      grant.offerTime(directory);
    }
    if (request.getCache().getAncestorCount() != 0) {
      offerEntry(transaction.resolveParent(Principal.SERVER, path), path);
      offerAncestors(path);
    }
  }

  private void offerPage(EntryRow directory, ClientReplyOrBuilder reply) {
    GrantedRange.Builder range = GrantedRange.newBuilder().setFromPage(true);
    Map<Name, ByteString> rows = new LinkedHashMap<>();
    for (ByteString name : Messages.parse(ListingPage.parser(), reply.getPage()).getNamesList()) {
      ByteString row = grant.findEntry(directory, Name.decode(name));
      if (row == null) {
        // The page's cached encoding has outlived an evicted entry.
        return;
      }
      rows.put(Name.decode(name), row);
      EntryRow entry = Messages.parse(EntryRow.parser(), row);
      range
          .addDataBytes(ContentReplies.countDataBytes(entry.getContent()))
          .addContentVersions(entry.getContent().getVersion());
      if (HardLinks.isLink(entry)) {
        offerInode(entry.getInodePartition(), entry.getId());
      }
    }
    grant.offerPage(directory, range.build(), rows);
  }
}
