package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.CacheInvalidation;
import io.spatefs.protocol.wire.CacheKey;
import io.spatefs.protocol.wire.CacheRenewal;
import io.spatefs.protocol.wire.CacheRequest;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.DirectoryGrant;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.GrantedEntry;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.SetAttributesRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What an owner grants to client caches, and what it invalidates (M1, M4). */
class GrantScenarioTest extends GrantFixture {
  @Test
  void invalidatesAnAbsentNameOnce() {
    assertThat(requestGrant(Requests.stat(file)).getEntriesList())
        .containsExactly(GrantedEntry.newBuilder().setName(ByteString.copyFromUtf8("f")).build());
    assertThat(measureWrite(createFile(file))).isLessThan(UNDELAYED_WRITE);
    measureWrite(Requests.delete(file, false));
    assertThat(listInvalidatedKeys()).containsExactly(createKey("f"));
  }

  @Test
  void namesOnlyFilesWhoseContentsChange() {
    measureWrite(createFile(file));
    requestGrant(Requests.stat(file));
    measureWrite(
        Requests.setAttributes(file)
            .setSetAttributes(SetAttributesRequest.newBuilder().setMode(0600)));
    requestGrant(Requests.stat(file));
    ClientRequest.Builder open = Requests.openForWrite(file, true);
    ClientRequests.getWriterBuilder(open)
        .setToken(ByteString.copyFrom(new byte[ExtentMap.KEY_BYTES]));
    measureWrite(open);
    long fileId = scenario.findStoredEntry(file).orElseThrow().getId();
    requestGrant(Requests.stat(file));
    measureWrite(Requests.delete(file, false));

    assertThat(holder.invalidations)
        .filteredOn(message -> message.getKeysList().contains(createKey("f")))
        .map(CacheInvalidation::getReplacedVersionsMap)
        .containsExactly(Map.of(), Map.of(fileId, 0L), Map.of());
  }

  @Test
  void silentHolderOfADirectoryDoesNotDelayTheTrafficBelowIt() {
    SpatePath child = scenario.makeDirectoryOnOtherInstance(directory);
    measureWrite(createFile(child.resolve("first")));
    requestGrant(Requests.stat(child));
    holder.acknowledging = false;
    Supplier<ClientReply> rename = scenario.startOperation(Requests.rename(child, file, false));
    scenario.scheduler.runFor(Scheduler.SECOND / 20);
    assertThat(measureWrite(createFile(child.resolve("second")))).isLessThan(UNDELAYED_WRITE);
    assertThat(rename.get().getStatus()).isEqualTo(Status.OK);
    assertLeaseExpired();
  }

  @Test
  void handleRevealsNoAncestorThatItsHolderCannotReach() {
    SpatePath hidden = findPathInSamePartition();
    scenario.makeDirectory(hidden);
    GrantHolder user = new GrantHolder(scenario, directory, ALICE);
    EntryHandle handle =
        user.runRequest(partition, Requests.stat(hidden).setWithHandle(true)).getHandle();
    ClientRequest.Builder stat =
        Requests.stat(hidden.resolve("f"))
            .setExpectedParentId(handle.getId())
            .addHandles(handle)
            .setCache(CacheRequest.newBuilder().setAncestorCount(-1));
    assertThat(user.runRequest(partition, stat).getCacheGrant().getDirectoriesList())
        .map(DirectoryGrant::getDirectoryId)
        .containsExactly(handle.getId(), directoryId);
    measureWrite(
        Requests.setAttributes(directory)
            .setSetAttributes(SetAttributesRequest.newBuilder().setMode(0700)));
    assertThat(user.runRequest(partition, stat).getCacheGrant().getDirectoriesList())
        .map(DirectoryGrant::getDirectoryId)
        .containsExactly(handle.getId());
  }

  @Test
  void backlogOfAnIdleHolderIsBounded() {
    createFiles(40);
    List<SpatePath> files =
        IntStream.range(0, 1_100).mapToObj(index -> directory.resolve("f" + index)).toList();
    files.forEach(path -> requestGrant(Requests.stat(path)));
    scenario.scheduler.runFor(Scheduler.SECOND);
    for (SpatePath path : files) {
      measureWrite(createFile(path));
      // Stays below the rate at which the directory is split.
      scenario.scheduler.runFor(Scheduler.SECOND / 20);
    }
    List<CacheInvalidation> backlog = holder.renewLease().getInvalidationsList();
    assertThat(backlog).singleElement().matches(CacheInvalidation::getAll);
    assertThat(backlog.getFirst().getKeysCount()).isLessThan(100);
  }

  @Test
  void holderThatAlwaysAcknowledgesLateCannotThrottleABusyWriter() {
    holder.acknowledging = false;
    int delayedCount = 0;
    // Spans a sweep of the owner's records.
    for (int index = 0; index < 400; index++) {
      holder.acknowledge(Long.MAX_VALUE);
      requestGrant(Requests.stat(file));
      requestGrant(Requests.list(directory, 10));
      Duration duration =
          measureWrite(index % 2 == 0 ? createFile(file) : Requests.delete(file, false));
      delayedCount += duration.compareTo(UNDELAYED_WRITE) > 0 ? 1 : 0;
      scenario.scheduler.runFor(Scheduler.SECOND / 10);
    }
    assertThat(delayedCount).isEqualTo(16);
  }

  @Test
  void writeWaitsOnlyForItsOwnInvalidation() {
    requestGrant(Requests.stat(file));
    measureWrite(createFile(directory.resolve("ends-the-time-grant")));
    holder.acknowledging = false;
    List<ClientReply> replies = new ArrayList<>();
    scenario.first.startOperation(createFile(file), replies::add);
    scenario.first.startOperation(createFile(directory.resolve("g")), replies::add);
    scenario.waitUntil(() -> holder.invalidations.size() == 3);
    holder.acknowledge(3, 2L);
    scenario.scheduler.runFor(UNDELAYED_WRITE.toNanos());
    assertThat(replies).hasSize(1);
    scenario.waitUntil(() -> replies.size() == 2);
    assertLeaseExpired();
  }

  @Test
  void intentIsStoredDuringTheInvalidationOfItsGrantsAndReportedAfterIt() {
    SpatePath source = SpatePath.parse("/source");
    measureWrite(createFile(source));
    requestGrant(Requests.stat(file));
    holder.acknowledging = false;
    List<ClientReply> replies = new ArrayList<>();
    long commitSequence = getCommitSequence();
    scenario.first.startOperation(Requests.rename(source, file, false), replies::add);
    scenario.scheduler.runFor(2 * UNDELAYED_WRITE.toNanos());
    assertThat(getCommitSequence()).isGreaterThan(commitSequence);
    assertThat(replies).isEmpty();
    assertThat(measureWrite(Requests.list(directory, 10))).isLessThan(UNDELAYED_WRITE);
    assertThat(scenario.awaitElement(replies).getStatus()).isEqualTo(Status.OK);
    assertLeaseExpired();
  }

  @Test
  void stepOverlapsTheInvalidationOfItsSourceButDoesNotWaitForIt() {
    SpatePath destination = SpatePath.parse("/destination");
    measureWrite(createFile(file));
    requestGrant(Requests.stat(file));
    holder.acknowledging = false;
    Supplier<ClientReply> rename =
        scenario.startOperation(Requests.rename(file, destination, false));
    assertThat(scenario.recordMessages(() -> scenario.scheduler.runFor(UNDELAYED_WRITE.toNanos())))
        .anyMatch(envelope -> envelope.getPeer().getReply().getIntentId() != 0);
    assertThat(measureWrite(Requests.list(SpatePath.ROOT, 10))).isLessThan(UNDELAYED_WRITE);
    assertThat(scenario.getStatStatus(destination)).isEqualTo(Status.NOT_FOUND);
    assertThat(rename.get().getStatus()).isEqualTo(Status.OK);
    assertLeaseExpired();
  }

  private long getCommitSequence() {
    return scenario.cluster.getStore().getContents().getState(partition).getSequence();
  }

  @Test
  void releaseInAnotherPartitionIsNotAwaited() {
    measureWrite(createFile(SpatePath.parse("/source")));
    requestGrant(Requests.list(directory, 10));
    holder.acknowledging = false;
    ClientRequest.Builder rename = Requests.rename(SpatePath.parse("/source"), file, false);
    rename
        .getCacheBuilder()
        .setCacheId(holder.cacheId)
        .addReleasedKeys(createKey("f"))
        .addReleasedKeys(createKey("/"));
    assertThat(measureWrite(rename)).isLessThan(UNDELAYED_WRITE);
  }

  @Test
  void writeInvalidatesItsKeyWhileItsDirectoryIsBeingInvalidated() {
    requestGrant(Requests.list(directory, 10));
    createFiles(15);
    holder.acknowledging = false;
    Supplier<ClientReply> lastExclusion =
        scenario.startOperation(createFile(directory.resolve("g")));
    scenario.waitUntil(() -> listInvalidatedKeys().contains(createKey("g")));
    holder.acknowledge(holder.invalidations.size());
    assertThat(lastExclusion.get().getStatus()).isEqualTo(Status.OK);
    CacheInvalidation blocked = holder.invalidations.getLast();
    assertThat(blocked.getDirectoryIdsList()).containsExactly(directoryId);
    List<ClientReply> replies = new ArrayList<>();
    scenario.first.startOperation(createFile(file), replies::add);
    scenario.scheduler.runFor(UNDELAYED_WRITE.toNanos());
    assertThat(replies).isEmpty();
    holder.acknowledge(holder.invalidations.size(), blocked.getSequence());
    scenario.scheduler.runFor(UNDELAYED_WRITE.toNanos());
    assertThat(replies).hasSize(1);
  }

  @Test
  void soleWriterKeepsItsRangeAndIsNeverInvalidated() {
    assertThat(requestGrant(Requests.list(directory, 10)).hasRange()).isTrue();
    for (int index = 0; index < 40; index++) {
      ClientRequest.Builder create =
          releaseName(createFile(directory.resolve("own" + index)), "own" + index);
      DirectoryGrant grant = requestGrant(create);
      assertThat(grant.getChildChangeMicros())
          .isEqualTo(
              Messages.parse(Attributes.parser(), grant.getEntries(0).getAttributes())
                  .getCtimeMicros());
    }
    assertThat(holder.invalidations).isEmpty();
    measureWrite(Requests.delete(directory.resolve("own7"), false));
    assertThat(listInvalidatedKeys()).containsExactly(createKey("own7"), createKey("/"));
  }

  @Test
  void grantsANewDirectoryOfTheSameGroupAsEmpty() {
    SpatePath parent = findPathInSamePartition();
    requestGrant(Requests.mkdir(parent, 0755));
    ClientReply reply = holder.runRequest(partition, Requests.mkdir(parent.resolve("child"), 0755));
    Attributes child = Messages.parse(Attributes.parser(), reply.getAttributes());
    assertThat(findGrant(reply, child.getId()))
        .returns(true, DirectoryGrant::hasRange)
        .returns(true, DirectoryGrant::hasChildChangeMicros)
        .returns(0L, DirectoryGrant::getChildChangeMicros);
    holder.runRequest(partition, createFile(parent.resolve("source")));
    ClientReply renamed =
        holder.runRequest(
            partition,
            Requests.rename(
                parent.resolve("source"), parent.resolve("child").resolve("target"), false));
    assertThat(renamed.getCacheGrant().getDirectoriesList())
        .hasSize(2)
        .allMatch(grant -> grant.getEntriesCount() == 1 && grant.hasChildChangeMicros());
  }

  @Test
  void grantsNothingThatOtherWritersKeepChanging() {
    createConflicts(16);
    assertThat(requestGrant(Requests.stat(file)).getEntriesList()).isEmpty();
    createConflicts(2);
    DirectoryGrant hot = requestGrant(Requests.list(directory, 10));
    assertThat(hot.hasRange() || hot.hasChildChangeMicros()).isFalse();
    scenario.scheduler.runFor(Scheduler.SECOND / 4);
    assertThat(requestGrant(Requests.stat(file)).getEntriesList()).hasSize(1);
  }

  @Test
  void changesThatNoOtherCacheAwaitsMakeNothingHot() {
    requestGrant(Requests.stat(file));
    createFiles(20);
    assertThat(requestGrant(Requests.list(directory, 30)))
        .returns(true, DirectoryGrant::hasRange)
        .returns(true, DirectoryGrant::hasChildChangeMicros);
  }

  @Test
  void grantsAHotDirectoryOnlyToItsSoleWriter() {
    GrantHolder reader = new GrantHolder(scenario, directory, Principal.SERVER);
    for (int index = 0; index < 17; index++) {
      reader.runRequest(partition, Requests.getChildChangeTime(directory));
      requestGrant(releaseName(createFile(directory.resolve("own" + index)), "own" + index));
    }
    ClientRequest.Builder list = Requests.list(directory, 100);
    assertThat(findGrant(reader.runRequest(partition, list), directoryId).hasRange()).isFalse();
    assertThat(requestGrant(list).hasRange()).isTrue();
    measureWrite(createFile(file));
    requestGrant(releaseName(createFile(directory.resolve("last")), "last"));
    assertThat(requestGrant(list).hasRange()).isFalse();
  }

  @Test
  void grantsTheTimeOfAHotDirectoryToACacheThatWouldHaveHadAHit() {
    createConflicts(16);
    ClientRequest.Builder read = Requests.getChildChangeTime(directory);
    read.getCacheBuilder().setAncestorCount(1);
    assertThat(requestGrant(read).hasChildChangeMicros()).isFalse();
    assertThat(requestGrant(read).hasChildChangeMicros()).isTrue();
    assertThat(requestGrant(releaseName(createFile(file), "f")).hasChildChangeMicros()).isTrue();
    measureWrite(Requests.delete(file, false));
    assertThat(requestGrant(read).hasChildChangeMicros()).isFalse();
  }

  @Test
  void grantsNoTimeOfAHotDirectoryToACacheThatWasLate() {
    createConflicts(16);
    ClientRequest.Builder read = Requests.getChildChangeTime(directory);
    requestGrant(read);
    requestGrant(read);
    holder.acknowledging = false;
    measureWrite(createFile(file));
    holder.acknowledge(Long.MAX_VALUE);
    requestGrant(read);
    assertThat(requestGrant(read).hasChildChangeMicros()).isFalse();
  }

  @Test
  void grantsASmallDirectoryWithItsTimeOnlyToAUserWhoMayListIt() {
    measureWrite(createFile(file));
    measureWrite(
        Requests.setAttributes(directory)
            .setSetAttributes(SetAttributesRequest.newBuilder().setMode(0711)));
    assertThat(requestGrant(Requests.getChildChangeTime(directory)))
        .returns(true, DirectoryGrant::hasRange)
        .returns(1, DirectoryGrant::getEntriesCount);
    ClientReply reply =
        new GrantHolder(scenario, directory, ALICE)
            .runRequest(partition, Requests.getChildChangeTime(directory));
    assertThat(findGrant(reply, directoryId))
        .returns(true, DirectoryGrant::hasChildChangeMicros)
        .returns(false, DirectoryGrant::hasRange)
        .returns(0, DirectoryGrant::getEntriesCount);
  }

  @Test
  void grantsAContendedDirectoryOnlyToACacheThatWouldHaveHadAHit() {
    createConflicts(2);
    GrantHolder reader = new GrantHolder(scenario, directory, Principal.SERVER);
    Predicate<ClientRequest.Builder> grantsRange =
        request -> findGrant(reader.runRequest(partition, request), directoryId).hasRange();
    assertThat(grantsRange.test(Requests.getChildChangeTime(directory))).isFalse();
    assertThat(grantsRange.test(Requests.stat(directory.resolve("a")))).isFalse();
    measureWrite(createFile(file));
    assertThat(grantsRange.test(Requests.stat(directory.resolve("b")))).isFalse();
    assertThat(grantsRange.test(Requests.stat(directory.resolve("c")))).isTrue();
  }

  @Test
  void grantsASmallDirectoryWithTheSecondStatOfItsFiles() {
    createFiles(3);
    assertThat(requestGrant(Requests.stat(directory.resolve("old0"))).hasRange()).isFalse();
    assertThat(requestGrant(Requests.stat(directory.resolve("old0"))).hasRange()).isFalse();
    assertThat(requestGrant(Requests.openForRead(directory.resolve("old1"))).hasRange()).isFalse();
    assertThat(requestGrant(Requests.stat(directory.resolve("old2"))))
        .returns(true, DirectoryGrant::hasRange)
        .returns(4, DirectoryGrant::getEntriesCount);
  }

  @Test
  void rangeEndsAfterSixteenNamesAlthoughAnotherCacheKeepsListing() {
    GrantHolder lister = new GrantHolder(scenario, directory, Principal.SERVER);
    requestGrant(Requests.list(directory, 100));
    for (int index = 0; index < 40; index++) {
      if (index % 4 == 0) {
        lister.runRequest(partition, Requests.list(directory, 100));
      }
      holder.renewLease();
      measureWrite(createFile(directory.resolve("new" + index)));
    }
    assertThat(listInvalidatedKeys()).filteredOn(key -> !key.equals(createKey("/"))).hasSize(16);
    assertThat(holder.invalidations.getLast().getDirectoryIdsList()).containsExactly(directoryId);
    assertThat(lister.invalidations).allMatch(message -> message.getDirectoryIdsCount() == 0);
  }

  @Test
  void grantsTheExistingEntriesOfAGrowingDirectory() {
    createFiles(40);
    createConflicts(16);
    GrantHolder lister = new GrantHolder(scenario, directory, ALICE);
    assertThat(findGrant(lister.runRequest(partition, Requests.list(directory, 100)), directoryId))
        .returns(false, DirectoryGrant::hasRange)
        .returns(40, DirectoryGrant::getEntriesCount);
    measureWrite(createFile(file));
    measureWrite(Requests.delete(directory.resolve("old7"), false));
    assertThat(lister.invalidations)
        .flatMap(CacheInvalidation::getKeysList)
        .containsExactly(createKey("old7"));
  }

  @Test
  void invalidatesTheInodeOfALink() {
    measureWrite(createFile(file));
    measureWrite(Requests.link(file, SpatePath.parse("/other")));
    ClientReply reply = holder.runRequest(partition, Requests.stat(file));
    assertThat(findGrant(reply, directoryId).getEntries(0).getInodeId()).isNotZero();
    assertThat(findGrant(reply, HardLinks.INODE_DIRECTORY_ID).getEntriesList()).hasSize(1);
    measureWrite(Requests.delete(SpatePath.parse("/other"), false));
    assertThat(listInvalidatedKeys())
        .map(CacheKey::getDirectoryId)
        .containsExactly(HardLinks.INODE_DIRECTORY_ID);
  }

  @Test
  void splitInvalidatesAbsentNames() {
    createFiles(40);
    requestGrant(Requests.stat(file));
    for (int index = 0; !isSplit(); index++) {
      measureWrite(createFile(directory.resolve("other" + index)));
    }
    assertThat(holder.renewLease().getInvalidationsList())
        .flatMap(CacheInvalidation::getDirectoryIdsList)
        .containsExactly(directoryId);
  }

  @Test
  void splitInvalidatesTheRangeOfItsSoleWriter() {
    SpatePath source = SpatePath.parse("/source");
    measureWrite(createFile(source));
    requestGrant(Requests.list(directory, 10));
    for (int index = 0; index < 2_000 && holder.invalidations.isEmpty(); index++) {
      ClientRequest.Builder create =
          releaseName(createFile(directory.resolve("own" + index)), "own" + index);
      holder.runRequest(partition, create);
      // A sole cache causes no split. Another client's failed addition counts, and writes nothing.
      ClientRequest.Builder link = Requests.link(source, directory.resolve("own0"));
      assertThat(scenario.first.runOperation(link).getStatus()).isEqualTo(Status.ALREADY_EXISTS);
    }
    assertThat(holder.invalidations)
        .flatMap(CacheInvalidation::getDirectoryIdsList)
        .contains(directoryId);
    scenario.waitUntil(this::isSplit);
    scenario.scheduler.runFor(Scheduler.SECOND);
    DirectoryGrant whole = requestGrant(Requests.list(directory, 10));
    assertThat(whole.hasRange() || whole.hasChildChangeMicros()).isFalse();
    assertThat(whole.getFragmentPartitionsList()).hasSize(8);
    DirectoryGrant base =
        requestGrant(
            Requests.list(directory, 10).setCache(CacheRequest.newBuilder().setFragmentOnly(true)));
    assertThat(base.hasRange() && base.hasChildChangeMicros()).isTrue();
  }

  @Test
  void thousandHoldersShareOneDirectory() {
    List<GrantHolder> holders =
        Stream.generate(() -> new GrantHolder(scenario, directory, ALICE)).limit(1_000).toList();
    holders.forEach(other -> other.runRequest(partition, Requests.list(directory, 10)));
    measureWrite(createFile(file));
    for (GrantHolder other : holders) {
      other.invalidations.addAll(other.renewLease().getInvalidationsList());
      assertThat(other.invalidations)
          .flatMap(CacheInvalidation::getKeysList)
          .contains(createKey("f"));
    }
  }

  @Test
  void firstGrantOfAPartitionCostsNoCommit() {
    ClientRequest.Builder mkdir = Requests.mkdir(findPathInSamePartition(), 0755);
    scenario.scheduler.runFor(Scheduler.SECOND);
    long commitCount = countCommits();
    assertThat(requestGrant(mkdir).getEntriesList()).hasSize(1);
    assertThat(countCommits()).isEqualTo(commitCount + 1);
  }

  @Test
  void grantsNoAttributesToAUserWhoMayListButNotSearch() {
    measureWrite(createFile(file));
    measureWrite(
        Requests.setAttributes(directory)
            .setSetAttributes(SetAttributesRequest.newBuilder().setMode(0744)));
    GrantHolder user = new GrantHolder(scenario, directory, ALICE);
    for (var request :
        List.of(Requests.list(directory, 10), Requests.getChildChangeTime(directory))) {
      assertThat(findGrant(user.runRequest(partition, request), directoryId))
          .returns(true, DirectoryGrant::hasChildChangeMicros)
          .returns(false, DirectoryGrant::hasRange)
          .returns(0, DirectoryGrant::getEntriesCount);
    }
  }

  @Test
  void grantsNothingThatAnIntentHasLocked() {
    measureWrite(createFile(SpatePath.parse("/source")));
    requestGrant(Requests.list(directory, 10));
    scenario.startOperation(Requests.rename(SpatePath.parse("/source"), file, false));
    scenario.interceptNext(envelope -> envelope.getPeer().getReply().getIntentId() != 0);
    assertThat(requestGrant(Requests.stat(directory.resolve("g"))).getEntriesList()).hasSize(1);
    assertThat(requestGrant(createFile(directory.resolve("h"))))
        .returns(1, DirectoryGrant::getEntriesCount)
        .returns(false, DirectoryGrant::hasChildChangeMicros);
  }

  @Test
  void replyGrantsNothingThatALaterWriteHasChanged() {
    requestGrant(createFile(directory.resolve("g")));
    requestGrant(Requests.list(directory, 10));
    Supplier<Envelope> create = holder.startRequest(partition, releaseName(createFile(file), "f"));
    Supplier<Envelope> delete =
        holder.startRequest(partition, releaseName(Requests.delete(file, false), "f"));
    assertThat(delete.get().getClientReply().getStatus()).isEqualTo(Status.OK);
    assertThat(findGrant(create.get().getClientReply(), directoryId).getEntriesList()).isEmpty();
  }

  @Test
  void sessionThatFillsTheBoundEvictsOnlyItsOwnGrants() {
    ClusterOptions defaults = ClusterOptions.createDefault(1, 1);
    Scenario small =
        new Scenario(
            new ClusterOptions(
                defaults.settings(),
                256 << 10,
                defaults.nameScanSize(),
                defaults.latencyNanos(),
                defaults.storeLatencyNanos(),
                defaults.iterationNanos(),
                0,
                0));
    List<SpatePath> paths = small.makeDirectories(SpatePath.ROOT, "d", 200);
    GrantHolder reader = new GrantHolder(small, SpatePath.ROOT, ALICE);
    GrantHolder scanner = new GrantHolder(small, SpatePath.ROOT, ALICE);
    reader.runRequest(0, Requests.stat(paths.getFirst().resolve("f")));
    paths.subList(1, 200).forEach(path -> scanner.runRequest(0, Requests.stat(path.resolve("f"))));
    assertThat(scanner.invalidations)
        .flatMap(CacheInvalidation::getDirectoryIdsList)
        .hasSizeGreaterThan(140);
    assertThat(reader.renewLease().getLease().getSequence()).isZero();
  }

  @Test
  void grantsNoKeyOfAWriteThatWaitsForAnotherKey() {
    createFiles(40);
    requestGrant(Requests.getChildChangeTime(directory));
    holder.acknowledging = false;
    scenario.startOperation(createFile(file));
    scenario.waitUntil(() -> !holder.invalidations.isEmpty());
    ClientReply reply =
        new GrantHolder(scenario, directory, ALICE).runRequest(partition, Requests.stat(file));
    assertThat(reply.getStatus()).isEqualTo(Status.NOT_FOUND);
    assertThat(findGrant(reply, directoryId).getEntriesList()).isEmpty();
  }

  @Test
  void replyGrantsNoPageThatALaterWriteHasChanged() {
    requestGrant(createFile(directory.resolve("e")));
    requestGrant(Requests.list(directory, 10));
    holder.startRequest(partition, releaseName(createFile(file), "f"));
    Supplier<Envelope> list = holder.startRequest(partition, Requests.list(directory, 10));
    holder.startRequest(partition, releaseName(createFile(directory.resolve("g")), "g"));
    ClientReply reply = list.get().getClientReply();
    assertThat(Messages.parse(ListingPage.parser(), reply.getPage()).getNamesCount()).isEqualTo(2);
    assertThat(findGrant(reply, directoryId).hasRange()).isFalse();
  }

  /** The next owner may find the directory still there, and the client then reaches it again. */
  @Test
  void lostPartitionInvalidatesADirectoryWhoseRemovalIsNotDurable() {
    SpatePath child = findPathInSamePartition();
    ClientReply created = holder.runRequest(partition, Requests.mkdir(child, 0755));
    scenario.cluster.getStore().refuseWrites(Scheduler.SECOND);
    scenario.startOperation(Requests.delete(child, true));
    scenario.scheduler.runFor(UNDELAYED_WRITE.toNanos());
    dropPartitionUnderLease();
    assertThat(holder.invalidations)
        .flatMap(CacheInvalidation::getDirectoryIdsList)
        .contains(Messages.parse(Attributes.parser(), created.getAttributes()).getId());
  }

  @Test
  void silentHolderDelaysASplitAndNotTheWritersOfItsDirectory() {
    startSplitUnderLease();
    while (scenario.scheduler.getNanos() < holder.expiryNanos) {
      SpatePath path = directory.resolve("new" + scenario.scheduler.getNanos());
      assertThat(measureWrite(createFile(path))).isLessThan(UNDELAYED_WRITE);
    }
    scenario.waitUntil(this::isSplit);
  }

  /** The request stands for a delayed one of an earlier attempt to split. */
  @Test
  void sealWaitsForTheGrantsOfItsDirectory() {
    startSplitUnderLease();
    var seal =
        PartitionRequest.newBuilder()
            .setPartition(partition)
            .setDirectory(scenario.findStoredEntry(directory).orElseThrow())
            .setSealDirectory(true)
            .setTimeoutMillis(1_000);
    scenario.callServer(
        getRecordedOwner().getAddress(),
        Principal.SERVER,
        Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setRequest(seal)));
    assertLeaseExpired();
  }

  @Test
  void replyThatASplitHasOvertakenGrantsNoTime() {
    startSplitUnderLease();
    var split =
        scenario.interceptNext(envelope -> envelope.getPeer().getRequest().hasSplitDirectory());
    SimulatedProcess owner = scenario.getOwner(directory);
    // Withholds the confirmation that follows the decision.
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (sender, envelope) ->
                sender.getProcess() == owner
                    && (envelope.hasHorizonQuery() || envelope.getCoordinator().hasRenewal())
                    && !declaresGrantor(envelope));
    Supplier<Envelope> create = holder.startRequest(partition, createFile(file));
    scenario.waitUntil(() -> scenario.findStoredEntry(file).isPresent());
    split.deliverMessage();
    scenario.waitUntil(this::isSplit);
    scenario.scheduler.runFor(10 * Scheduler.MILLISECOND);
    scenario.cluster.getNetwork().setInterceptor((_, _) -> false);
    ClientReply reply = create.get().getClientReply();
    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    assertThat(findGrant(reply, directoryId).hasChildChangeMicros()).isFalse();
  }

  /**
   * A handoff could bring the sealed directory to this instance, which would then grant its names.
   */
  @Test
  void ownerOfItsEntryResolvesNothingThroughADirectoryThatIsBeingSealed() {
    GrantHolder reader = new GrantHolder(scenario, SpatePath.ROOT, ALICE);
    startSplitUnderLease();
    var seal =
        scenario.interceptNext(envelope -> envelope.getPeer().getRequest().hasSealDirectory());
    Supplier<Envelope> stat =
        reader.startRequest(Partitioning.ROOT_PARTITION, Requests.stat(directory));
    scenario.scheduler.runFor(UNDELAYED_WRITE.toNanos());
    assertThat(reader.replyCount).isZero();
    seal.deliverMessage();
    assertThat(stat.get().getClientReply().getStatus()).isEqualTo(Status.OK);
  }

  /** Returns when the directory's names are collected, and its grant is being invalidated. */
  private void startSplitUnderLease() {
    createFiles(40);
    requestGrant(Requests.stat(file));
    holder.acknowledging = false;
    for (int index = 0; holder.invalidations.isEmpty(); index++) {
      holder.startRenewal(CacheRenewal.newBuilder());
      assertThat(measureWrite(createFile(directory.resolve("other" + index))))
          .isLessThan(UNDELAYED_WRITE);
    }
  }

  /** Creates and deletes the file in turn, each time after the holder has asked for it. */
  private void createConflicts(int conflictCount) {
    for (int index = 0; index < conflictCount; index++) {
      requestGrant(Requests.stat(file));
      requestGrant(Requests.getChildChangeTime(directory));
      measureWrite(index % 2 == 0 ? createFile(file) : Requests.delete(file, false));
    }
  }

  private boolean isSplit() {
    return Fragments.isSplit(scenario.findStoredEntry(directory).orElseThrow());
  }

  private ClientRequest.Builder releaseName(ClientRequest.Builder request, String name) {
    request.getCacheBuilder().addReleasedKeys(createKey(name)).addReleasedKeys(createKey("/"));
    return request;
  }
}
