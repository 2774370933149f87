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
  private final ClientReply reply;
  private final CacheSession session;

  GrantInstaller(MetadataCache cache, CachedCall call, ClientReply reply, CacheSession session) {
    this.cache = cache;
    this.copies = cache.copies;
    this.call = call;
    this.reply = reply;
    this.session = session;
  }

  void installGrant() {
    for (DirectoryGrant grant : reply.getCacheGrant().getDirectoriesList()) {
      if (grant.getDirectoryId() == HardLinks.INODE_DIRECTORY_ID) {
        for (GrantedEntry inode : grant.getEntriesList()) {
          Key key = new Key(grant.getDirectoryId(), inode.getName());
          CachedDirectory holder =
              copies.openDirectory(CopyTable.getTableId(key), grant.getPartition(), session);
          installEntry(holder, holder.openFragment(grant.getPartition(), session), key, inode);
          copies.updateByteCount(holder);
        }
      } else {
        installDirectory(grant);
      }
    }
    if (reply.hasHandle() && !call.getRequest().hasLocator()) {
      installHandle();
    }
    copies.evictExcess();
  }

  private void installHandle() {
    SpatePath path = ClientRequests.getReplyPath(call.getRequest());
    CachedEntry entry = new CachedPath(copies, path).findEntry(path.getDepth());
    if (entry != null && entry.id == reply.getHandle().getId()) {
      CachedDirectory directory =
          Objects.requireNonNull(copies.findDirectory(entry.key.directoryId()));
      directory.putHandle(entry, reply.getHandle(), call.getSendMicros());
      copies.updateByteCount(directory);
    }
  }

  private void installDirectory(DirectoryGrant grant) {
    long id = grant.getDirectoryId();
    CachedDirectory directory = copies.openDirectory(id, grant.getPartition(), session);
    CachedDirectory.Fragment fragment = directory.openFragment(grant.getPartition(), session);
    if (grant.getFragmentPartitionsCount() > 0) {
      directory.fragmentPartitions = grant.getFragmentPartitionsList().stream().distinct().toList();
    }
    if (grant.getChangingMicros() != 0) {
      cache.changingTimes.addWindow(grant, reply, call.getSendMicros());
    }
    if (grant.hasChildChangeMicros() && ClientRequests.isMutation(call.getRequest())) {
      cache.changingTimes.addOwnWindow(grant, reply, call.getSendMicros());
    }
    if (grant.hasChildChangeMicros() && !call.isVoid(Key.ofTime(id))) {
      directory.putTime(fragment, grant.getChildChangeMicros());
    }
    grant
        .getEntriesList()
        .forEach(entry -> installEntry(directory, fragment, new Key(id, entry.getName()), entry));
    if (grant.hasRange()) {
      if (grant.getRange().getFromPage()) {
        installPage(directory, fragment, grant.getRange());
      } else {
        fragment.ranges.addRange(ByteString.EMPTY, NameRanges.MAX);
      }
      call.listVoidNames(id).forEach(directory::dropName);
    }
    copies.updateByteCount(directory);
  }

  private void installEntry(
      CachedDirectory directory, CachedDirectory.Fragment fragment, Key key, GrantedEntry granted) {
    if (call.isVoid(key)) {
      return;
    }
    Attributes attributes = Messages.parse(Attributes.parser(), granted.getAttributes());
    long id = granted.getInodeId() != 0 ? granted.getInodeId() : attributes.getId();
    CachedEntry entry =
        directory.putEntry(
            new CachedEntry(
                key,
                fragment,
                granted.getAttributes(),
                id,
                granted.getDataBytes(),
                granted.getContentVersion()));
    directory.restoreName(key.name());
    ClientRequest request = call.getRequest();
    if (request.hasOpenForRead()
        && reply.getStatus() == Status.OK
        && reply.getAttributes().equals(entry.attributes)
        && reply.getContent().getContent().getVersion() == entry.contentVersion) {
      Principal caller = cache.findCaller(request);
      if (caller != null) {
        var variant = CachedOpen.Variant.of(request, caller, attributes);
        directory.putOpen(entry, CachedOpen.create(variant, request, reply, call.getSendMicros()));
      }
    }
  }

  private void installPage(
      CachedDirectory directory, CachedDirectory.Fragment fragment, GrantedRange range) {
    ListingPage page = Messages.parse(ListingPage.parser(), reply.getPage());
    for (int index = 0; index < page.getNamesCount(); index++) {
      Attributes attributes = Messages.parse(Attributes.parser(), page.getAttributes(index));
      Key key = new Key(directory.id, page.getNames(index));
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
        NameRanges.getSuccessor(call.getRequest().getList().getStartAfter()),
        page.getHasMore()
            ? NameRanges.getSuccessor(page.getNames(page.getNamesCount() - 1))
            : NameRanges.MAX);
  }
}
