package io.spatefs.namenode.procedure;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.grant.CacheSession;
import io.spatefs.namenode.grant.GrantTable;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.partition.OwnedPartitions;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.CacheGrant;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.DirectoryGrant;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.GrantedEntry;
import io.spatefs.protocol.wire.GrantedRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a reply may grant, as they were at its decision point. Those that are unchanged,
 * durable and unlocked when it is sent are granted, so no invalidation can overtake a grant.
 */
final class PendingGrant {
  private static final int SMALL_DIRECTORY_ENTRY_COUNT = 32;

  /** These entries repeat the page, so they are limited to fit its frame. */
  private static final int MAX_SINGLE_ENTRY_BYTES = 1 << 20;

  private final OwnedPartitions partitions;
  private final Map<Location, DirectoryGrant.Builder> directories = new LinkedHashMap<>();
  private final List<Consumer<CacheSession>> candidates = new ArrayList<>();
  private final Set<Location> offeredTimes = new HashSet<>();
  private ClientReply.@Nullable Builder reply;
  private boolean lookupRepeated;

  private record Location(long directoryId, int partition) {}

  PendingGrant(OwnedPartitions partitions) {
    this.partitions = partitions;
  }

  void setReply(ClientReply.Builder reply) {
    this.reply = reply;
  }

  /** Returns false for the reply of another run, as after a refusal or a change of owner. */
  boolean hasOffersFor(ClientReply.Builder sentReply) {
    return sentReply == reply && !(candidates.isEmpty() && directories.isEmpty());
  }

  /** Returns the encoded entry if this instance owns it and has it cached, and otherwise null. */
  @Nullable ByteString findEntry(EntryRow directory, Name name) {
    OwnedPartition owner = findOwner(directory);
    CachedEntry entry = owner == null ? null : owner.openDirectory(directory).get(name);
    return entry == null ? null : entry.getEncoded();
  }

  /** Offers the entry {@code row}, and its child change time if it is a directory. */
  void offerEntry(EntryRow directory, Name name, ByteString row) {
    EntryRow parsed = Messages.parse(EntryRow.parser(), row);
    Consumer<CacheSession> time =
        parsed.getType() == EntryType.DIRECTORY && !Fragments.isSplit(parsed)
            ? createTimeCandidate(parsed)
            : _ -> {};
    candidates.add(
        createCandidate(
            directory,
            (owner, session) -> {
              if (tryGrantEntry(owner, session, directory, name, row)) {
                time.accept(session);
              }
            }));
  }

  /** Offers the child change time of {@code directory}, which may be a fragment. */
  void offerTime(EntryRow directory) {
    candidates.add(createTimeCandidate(directory));
  }

  /**
   * Offers the range of a page with the entries {@code rows}. If that is refused, as in a directory
   * that keeps changing, the entries are offered singly, which additions do not invalidate.
   */
  void offerPage(EntryRow directory, GrantedRange range, Map<Name, ByteString> rows) {
    BiPredicate<OwnedPartition, CacheSession> rangeGranter = createRangeGranter(directory);
    candidates.add(
        createCandidate(
            directory,
            (owner, session) -> {
              if (rangeGranter.test(owner, session)) {
                openGrant(directory).setRange(range);
                return;
              }
              long byteCount = 0;
              for (Map.Entry<Name, ByteString> row : rows.entrySet()) {
                byteCount += EntryRows.toAttributes(row.getValue()).size();
                if (byteCount <= MAX_SINGLE_ENTRY_BYTES) {
                  tryGrantEntry(owner, session, directory, row.getKey(), row.getValue());
                }
              }
            }));
  }

  /**
   * Offers all of {@code directory}, which answers the lookup before each create. Each change by
   * another then invalidates the holder, so a directory that has had a conflict is not offered.
   */
  void offerChildren(EntryRow directory) {
    offerSmallDirectory(directory, grants -> !grants.hasHadConflict(directory.getId()));
  }

  /** Must precede the offer of {@code name}, and {@link #offerSiblings}. */
  void recordLookup(EntryRow directory, Name name) {
    EntryKey key = new EntryKey(directory.getId(), name);
    candidates.add(
        createCandidate(
            directory,
            (owner, session) -> lookupRepeated = owner.getGrants().recordLookup(key, session)));
  }

  /**
   * Like {@link #offerChildren} if the name that was looked up is {@code absent}. Also offers
   * {@code directory} to a cache that would have had a hit with it, or else advises a listing.
   */
  void offerSiblings(EntryRow directory, boolean absent) {
    offerSmallDirectory(
        directory,
        grants -> lookupRepeated || (absent && !grants.hasHadConflict(directory.getId())));
    candidates.add(
        createCandidate(
            directory,
            (owner, session) -> {
              if (lookupRepeated
                  && !owner.getGrants().hasRange(directory.getId(), session)
                  && !owner.getGrants().hasHadConflict(directory.getId())) {
                openGrant(directory).setListingAdvised(true);
              }
            }));
  }

  /** Offers {@code directory}, which is not split, if it is small and cached. */
  private void offerSmallDirectory(EntryRow directory, Predicate<GrantTable> condition) {
    OwnedPartition partition = findOwner(directory);
    Page children =
        partition == null
            ? null
            : partition.findUnlockedChildren(directory, SMALL_DIRECTORY_ENTRY_COUNT);
    if (children == null) {
      return;
    }
    BiPredicate<OwnedPartition, CacheSession> rangeGranter = createRangeGranter(directory);
    candidates.add(
        createCandidate(
            directory,
            (owner, session) -> {
              if (!owner.getGrants().hasRange(directory.getId(), session)
                  && condition.test(owner.getGrants())
                  && rangeGranter.test(owner, session)) {
                DirectoryGrant.Builder grant =
                    openGrant(directory).setRange(GrantedRange.getDefaultInstance());
                children
                    .entries()
                    .forEach(
                        child ->
                            grant.addEntries(describeEntry(child.getName(), child.getEncoded())));
              }
            }));
  }

  void setFragmentPartitions(EntryRow fragment, List<Integer> fragmentPartitions) {
    openGrant(fragment).addAllFragmentPartitions(fragmentPartitions);
  }

  /** Records the grants to {@code session}. The caller must send the result at once. */
  CacheGrant.Builder issueGrant(CacheSession session) {
    candidates.forEach(candidate -> candidate.accept(session));
    CacheGrant.Builder grant = CacheGrant.newBuilder();
    directories.values().forEach(grant::addDirectories);
    return grant;
  }

  private boolean tryGrantEntry(
      OwnedPartition owner, CacheSession session, EntryRow directory, Name name, ByteString row) {
    CachedEntry current = owner.openDirectory(directory).get(name);
    boolean granted =
        current != null
            && current.getEncoded().equals(row)
            && current.getRequiredSequence() <= owner.getLog().getDurableSequence()
            && owner.getLocks().find(directory.getId(), name) == null
            && owner.getGrants().tryGrantKey(new EntryKey(directory.getId(), name), session);
    if (granted) {
      openGrant(directory).addEntries(describeEntry(name, row));
    }
    return granted;
  }

  /** Returns what records a range of the owned {@code directory}, unless that changes first. */
  private BiPredicate<OwnedPartition, CacheSession> createRangeGranter(EntryRow directory) {
    CachedDirectory cached = Objects.requireNonNull(findOwner(directory)).openDirectory(directory);
    int writeCount = cached.getWriteCount();
    return (owner, session) ->
        owner.openDirectory(directory) == cached
            && cached.getWriteCount() == writeCount
            && isSettled(owner, directory, cached.getRequiredSequence())
            && owner.getGrants().tryGrantRange(directory.getId(), session);
  }

  private Consumer<CacheSession> createTimeCandidate(EntryRow directory) {
    OwnedPartition partition = findOwner(directory);
    // A second offer would count as a second read.
    if (partition == null
        || !offeredTimes.add(new Location(directory.getId(), partition.getIndex()))) {
      return _ -> {};
    }
    CachedDirectory cached = partition.openDirectory(directory);
    long micros = cached.getChildChangeMicros();
    if (micros == CachedDirectory.UNKNOWN_TIME) {
      return _ -> {};
    }
    long sequence = cached.getRequiredSequence();
    return createCandidate(
        directory,
        (owner, session) -> {
          if (owner.openDirectory(directory).getChildChangeMicros() == micros
              && isSettled(owner, directory, sequence)
              && owner
                  .getGrants()
                  .tryGrantKey(new EntryKey(directory.getId(), Name.LISTING), session)) {
            openGrant(directory).setChildChangeMicros(micros);
          }
        });
  }

  /** Returns whether commit {@code sequence} is durable, and no write is under way. */
  private static boolean isSettled(OwnedPartition owner, EntryRow directory, long sequence) {
    return sequence <= owner.getLog().getDurableSequence() && !owner.hasLockedChild(directory);
  }

  private Consumer<CacheSession> createCandidate(
      EntryRow directory, BiConsumer<OwnedPartition, CacheSession> granter) {
    OwnedPartition owner = findOwner(directory);
    if (owner == null) {
      return _ -> {};
    }
    long sealCount = owner.getGrants().getSealCount();
    return session -> {
      if (owner.isServing() && owner.getGrants().getSealCount() == sealCount) {
        granter.accept(owner, session);
      }
    };
  }

  private @Nullable OwnedPartition findOwner(EntryRow directory) {
    return partitions.getServing(directory.getChildPartition());
  }

  private DirectoryGrant.Builder openGrant(EntryRow directory) {
    return directories.computeIfAbsent(
        new Location(directory.getId(), directory.getChildPartition()),
        location ->
            DirectoryGrant.newBuilder()
                .setDirectoryId(location.directoryId)
                .setPartition(location.partition));
  }

  private static GrantedEntry.Builder describeEntry(Name name, ByteString row) {
    EntryRow parsed = Messages.parse(EntryRow.parser(), row);
    GrantedEntry.Builder entry = GrantedEntry.newBuilder().setName(name.encode());
    return HardLinks.isLink(parsed)
        ? entry.setInodeId(parsed.getId())
        : entry
            .setAttributes(EntryRows.toAttributes(row))
            .setDataBytes(ContentReplies.countDataBytes(parsed.getContent()))
            .setContentVersion(parsed.getContent().getVersion());
  }
}
