package io.spatefs.client.cache;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.DirectoryGrant;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.GrantedEntry;
import io.spatefs.protocol.wire.GrantedRange;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import java.util.Objects;

/** Adds the grant of one reply to the copies, except for the keys that are void. */
final class GrantInstaller {
  private final MetadataCache cache;
  private final CopyTable copies;
  private final CachedCall call;
  private final ClientRequest request;
  private final ClientReply reply;
  private final CacheSession session;

  GrantInstaller(MetadataCache cache, CachedCall call, ClientReply reply, CacheSession session) {
    this.cache = cache;
    copies = cache.copies;
    this.call = call;
    request = call.getRequest();
    this.reply = reply;
    this.session = session;
  }

  void installGrant() {
    for (DirectoryGrant grant : reply.getCacheGrant().getDirectoriesList()) {
      if (grant.getDirectoryId() != HardLinks.INODE_DIRECTORY_ID) {
        copies.changeFragment(
            grant.getDirectoryId(),
            grant.getPartition(),
            session,
            fragment -> installDirectory(fragment, grant));
        continue;
      }
      for (GrantedEntry inode : grant.getEntriesList()) {
        Key key = new Key(grant.getDirectoryId(), inode.getName());
        copies.changeFragment(
            CopyTable.getTableId(key),
            grant.getPartition(),
            session,
            fragment -> installEntry(fragment, key, inode));
      }
    }
    installHandle();
    copies.evictExcess();
  }

  private void installHandle() {
    CachedEntry.Handle handle = CachedEntry.Handle.find(reply, call.getSendTime());
    // A stat of any user can get this handle.
    if (handle == null
        || request.hasLocator()
        || reply.getHandle().getRights() != EntryHandle.Rights.NONE) {
      return;
    }
    SpatePath path = ClientRequests.getReplyPath(request);
    CachedEntry entry = new CachedPath(copies, path).findEntry(path.getDepth());
    if (entry != null && entry.id == reply.getHandle().getId()) {
      CachedDirectory directory = entry.fragment.getDirectory();
      copies.changeDirectory(directory, () -> directory.putHandle(entry, handle));
    }
  }

  private void installDirectory(CachedDirectory.Fragment fragment, DirectoryGrant grant) {
    CachedDirectory directory = fragment.getDirectory();
    if (grant.getFragmentPartitionsCount() > 0) {
      directory.fragmentPartitions = grant.getFragmentPartitionsList().stream().distinct().toList();
    }
    if (grant.hasChildChangeMicros() && !call.isVoid(Key.ofTime(directory.id))) {
      fragment.putTime(grant.getChildChangeMicros());
    }
    for (GrantedEntry entry : grant.getEntriesList()) {
      installEntry(fragment, new Key(directory.id, entry.getName()), entry);
    }
    if (!grant.hasRange()) {
      return;
    }
    if (grant.getRange().getFromPage()) {
      installPage(fragment, grant.getRange());
    } else {
      fragment.ranges.addRange(ByteString.EMPTY, NameRanges.MAX);
    }
    for (ByteString name : call.listVoidNames(directory.id)) {
      // An entry of such a name is from a grant that was not void.
      if (!directory.entries.containsKey(name)) {
        directory.dropName(name);
      }
    }
  }

  private void installEntry(CachedDirectory.Fragment fragment, Key key, GrantedEntry granted) {
    if (call.isVoid(key)) {
      return;
    }
    Attributes attributes = Messages.parse(Attributes.parser(), granted.getAttributes());
    CachedDirectory directory = fragment.getDirectory();
    directory.putEntry(
        new CachedEntry(
            key,
            fragment,
            granted.getAttributes(),
            granted.getInodeId() != 0 ? granted.getInodeId() : attributes.getId(),
            granted.getDataBytes(),
            granted.getContentVersion()));
    directory.restoreName(key.name());
    // A grant can be newer than its reply.
    if (request.hasOpenForRead()
        && reply.getStatus() == Status.OK
        && reply.getAttributes().equals(granted.getAttributes())
        && reply.getContent().getContent().getVersion() == granted.getContentVersion()) {
      installOpen(Objects.requireNonNull(directory.entries.get(key.name())), attributes);
    }
  }

  private void installOpen(CachedEntry entry, Attributes attributes) {
    Principal caller = cache.findCaller(request);
    var variant = caller == null ? null : CachedOpen.Variant.of(request, caller, attributes);
    // The two differ if the namenode has ignored an expired handle.
    if (variant != null && variant.isReadable() == reply.getContent().getReadable()) {
      entry
          .fragment
          .getDirectory()
          .putOpen(entry, CachedOpen.create(variant, request, reply, call.getSendTime()));
    }
  }

  private void installPage(CachedDirectory.Fragment fragment, GrantedRange range) {
    CachedDirectory directory = fragment.getDirectory();
    ListingPage page = Messages.parse(ListingPage.parser(), reply.getPage());
    for (int index = 0; index < page.getNamesCount(); index++) {
      Key key = new Key(directory.id, page.getNames(index));
      if (call.isVoid(key)) {
        continue;
      }
      Attributes attributes = Messages.parse(Attributes.parser(), page.getAttributes(index));
      directory.putEntry(
          attributes.getLinkCount() > 0
              ? new CachedEntry(key, fragment, ByteString.EMPTY, attributes.getId(), 0, 0)
              : new CachedEntry(
                  key,
                  fragment,
                  page.getAttributes(index),
                  attributes.getId(),
                  range.getDataBytes(index),
                  range.getContentVersions(index)));
    }
    fragment.ranges.addRange(
        NameRanges.getSuccessor(request.getList().getStartAfter()),
        page.getHasMore()
            ? NameRanges.getSuccessor(page.getNames(page.getNamesCount() - 1))
            : NameRanges.MAX);
  }
}
