package io.spatefs.simulation;

import static io.spatefs.protocol.ExtentMap.KEY_BYTES;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.EntryTypes;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ClientRequest.OperationCase;
import io.spatefs.protocol.wire.CommitContentRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.SetAttributesRequest;
import io.spatefs.protocol.wire.XattrChange;
import io.spatefs.simulation.check.StoredNamespace;
import io.spatefs.simulation.cluster.SimulatedCluster;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.store.InMemoryStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Draws requests that race on a few names. It looks at the store, so that many requests succeed,
 * and returns to the paths of recent requests, so that they conflict and would expose a stale
 * cache.
 */
final class RequestGenerator {
  private static final int CHECKSUM_BYTES = 32;
  private static final int RECENT_PATH_COUNT = 6;
  private static final int MAX_DEPTH = 4;
  private static final long REFRESH_NANOS = 20 * Scheduler.MILLISECOND;
  private static final List<Integer> MODES =
      List.of(0777, 0777, 0777, 01777, 02777, 0775, 0755, 0733, 0700, 0577, 06777, 06766);

  private final Scheduler scheduler;
  private final InMemoryStore store;
  private final int partitionCount;
  private final List<String> names;
  private final double recentProbability;
  private final List<OperationCase> types = new ArrayList<>();
  private final List<SpatePath> recentPaths = new ArrayList<>(List.of(SpatePath.ROOT));
  private final Map<ByteString, Long> observedIds = new HashMap<>();

  /** The next request of each open file that has none in flight. */
  private final List<ClientRequest.Builder> appends = new ArrayList<>();

  /** Files get their sizes either from writers or from attributes: one file cannot have both. */
  private final boolean withContents;

  private List<SpatePath> directories = List.of(SpatePath.ROOT);
  private long refreshNanos;
  private int requestCount;

  RequestGenerator(SimulatedCluster cluster) {
    scheduler = cluster.getScheduler();
    store = cluster.getStore().getContents();
    partitionCount = cluster.getPartitionCount();
    // An imported directory has the name a0.
    names = List.of("a", "b", "a0", "\0FF").subList(0, scheduler.drawElement(List.of(2, 2, 3, 4)));
    recentProbability = scheduler.drawElement(List.of(0.3, 0.6, 0.85));
    addType(OperationCase.STAT, 2, 30);
    addType(OperationCase.LIST, 1, 20);
    addType(OperationCase.MKDIR, 3, 10);
    addType(OperationCase.RENAME, 0, 20);
    addType(OperationCase.DELETE, 1, 8);
    addType(OperationCase.CREATE, 0, 5);
    addType(OperationCase.SET_ATTRIBUTES, 0, 8);
    addType(OperationCase.CREATE_SYMLINK, 0, 2);
    addType(OperationCase.OPEN_FOR_READ, 0, 2);
    addType(OperationCase.GET_CHILD_CHANGE_TIME, 0, 1);
    if (scheduler.drawBoolean(0.4)) {
      addType(OperationCase.LINK, 2, 12);
      addType(OperationCase.CREATE, 2, 5);
    }
    withContents = scheduler.drawBoolean(0.25);
    if (withContents) {
      addType(OperationCase.CREATE, 2, 6);
      addType(OperationCase.OPEN_FOR_WRITE, 1, 4);
      addType(OperationCase.OPEN_FOR_READ, 1, 4);
      addType(OperationCase.COMMIT_CONTENT, 4, 20);
    }
  }

  ClientRequest.Builder drawRequest() {
    RandomGenerator random = scheduler.getRandom();
    boolean hdfsOptions = ++requestCount % 3 == 0;
    OperationCase type = scheduler.drawElement(types);
    SpatePath path =
        drawPath(
            type == OperationCase.MKDIR
                    || type == OperationCase.CREATE
                    || type == OperationCase.LINK
                ? 0
                : 0.5);
    long expectedId = scheduler.drawBoolean(0.1) ? observedIds.getOrDefault(path.encode(), 0L) : 0;
    return switch (type) {
      case LIST ->
          Requests.list(
                  scheduler.drawBoolean(0.5) ? path.getParent() : path,
                  scheduler.drawElement(List.of(1, 2, 100, 100)),
                  ByteString.copyFromUtf8(
                      scheduler.drawBoolean(0.2) ? scheduler.drawElement(names) : ""))
              .setExpectedId(expectedId);
      case MKDIR -> {
        boolean recursive = scheduler.drawBoolean(0.4);
        SpatePath leaf = recursive ? drawChild(drawChild(path)) : path;
        ClientRequest.Builder request =
            scheduler.drawBoolean(0.8)
                ? Requests.withNewEntry(
                    Requests.mkdir(leaf, 0777), newEntry -> newEntry.setInheritGroup(hdfsOptions))
                : Requests.mkdir(leaf, scheduler.drawElement(MODES));
        if (recursive) {
          request.getMkdirBuilder().setRecursive(true).setRequiredDepth(random.nextInt(2));
        }
        yield request;
      }
      case CREATE -> {
        ClientRequest.Builder request =
            Requests.withNewEntry(
                    Requests.create(
                        path,
                        0666,
                        random.nextBoolean(),
                        options -> options.setRequireWritable(hdfsOptions)),
                    newEntry -> newEntry.setInheritGroup(hdfsOptions))
                .setFollowSymlink(hdfsOptions);
        if (!withContents) {
          request.getCreateBuilder().setSize(random.nextInt(1_000));
        }
        yield withContents ? addWriter(request) : request;
      }
      case OPEN_FOR_WRITE ->
          addWriter(
              Requests.openForWrite(path, scheduler.drawBoolean(0.3))
                  .setFollowSymlink(hdfsOptions));
      case OPEN_FOR_READ ->
          (scheduler.drawBoolean(withContents ? 0.8 : 0)
                  ? Requests.openWithInlineBlobs(path)
                  : Requests.getXattrs(path))
              .setFollowSymlink(hdfsOptions);
      case COMMIT_CONTENT ->
          appends.isEmpty() ? Requests.stat(path) : appends.remove(random.nextInt(appends.size()));
      case CREATE_SYMLINK ->
          scheduler.drawBoolean(0.3)
              ? drawSpecialFile(path)
              : Requests.withNewEntry(
                  Requests.createSymlink(
                      path,
                      "target" + requestCount,
                      options -> options.setNamespaceTarget(hdfsOptions ? "/target" : "")),
                  newEntry -> newEntry.setInheritGroup(hdfsOptions));
      case RENAME -> Requests.rename(path, drawPath(0.15), scheduler.drawBoolean(0.7));
      case LINK -> Requests.link(path, drawPath(0));
      case DELETE -> Requests.delete(path, scheduler.drawBoolean(0.3)).setExpectedId(expectedId);
      case SET_ATTRIBUTES ->
          Requests.setAttributes(path, this::drawChange)
              .setExpectedId(expectedId)
              .setFollowSymlink(hdfsOptions);
      case GET_CHILD_CHANGE_TIME -> Requests.getChildChangeTime(path);
      default -> Requests.stat(path).setFollowSymlink(hdfsOptions);
    };
  }

  /** Remembers the id in {@code reply} for conditional requests, and its writer for edits. */
  void recordReply(ClientRequest request, ClientReply reply) {
    long id = Messages.parse(Attributes.parser(), reply.getAttributes()).getId();
    if (id != 0) {
      observedIds.put(request.getPath(), id);
    }
    ContentReply content = reply.getContent();
    if (content.hasLocator()) {
      boolean moved = content.getResult() == ContentReply.Result.MOVED;
      ClientRequest.Builder append =
          ClientRequest.newBuilder()
              .setPath(request.getPath())
              .setExpectedId(moved ? request.getExpectedId() : id);
      CommitContentRequest.Builder commit =
          append.setLocator(content.getLocator()).getCommitContentBuilder();
      if (moved) {
        commit
            .setWriter(
                ClientRequests.getWriter(request).toBuilder().setMoveCount(content.getMoveCount()))
            .setEdit(request.getCommitContent().getEdit());
      } else {
        ContentWriter writer = content.getContent().getWriters(0);
        commit
            .setWriter(writer.toBuilder().clearReservedKeys().addReservedKeys(drawBytes(KEY_BYTES)))
            .setEdit(drawEdit(writer.getReservedKeys(0)));
      }
      if (scheduler.drawBoolean(0.1)) {
        commit.getTimesBuilder().setMtimeMicros(scheduler.getRandom().nextInt(1_000));
      }
      commit.setClose(scheduler.drawBoolean(0.1));
      if (request.getCommitContent().getDeferred()
          || (commit.getClose() && scheduler.drawBoolean(0.5))) {
        commit.clearEdit().clearTimes().setClose(true).setDeferred(true);
      }
      appends.add(append);
    }
  }

  /** Returns an append or an overwrite of a few bytes. No namenode decrypts an inline blob. */
  private ContentEdit.Builder drawEdit(ByteString blobKey) {
    boolean append = scheduler.drawBoolean(0.7);
    int offset = append ? 0 : scheduler.getRandom().nextInt(20);
    int length = scheduler.getRandom().nextInt(1, 10);
    ContentEdit.Builder edit =
        ContentEdit.newBuilder().setAppend(append).setMinSize(offset + length);
    edit.addExtentsBuilder()
        .setFileOffset(offset)
        .setLength(length)
        .setBlobKey(blobKey)
        .setInlineBlob(drawBytes(length))
        .getSealBuilder()
        .setLength(length)
        .setChecksum(drawBytes(CHECKSUM_BYTES))
        .setSecret(drawBytes(KEY_BYTES));
    return edit;
  }

  private ByteString drawBytes(int length) {
    byte[] bytes = new byte[length];
    scheduler.getRandom().nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private ClientRequest.Builder addWriter(ClientRequest.Builder request) {
    ClientRequests.getWriterBuilder(request)
        .setToken(drawBytes(KEY_BYTES))
        .addReservedKeys(drawBytes(KEY_BYTES));
    return request;
  }

  private void addType(OperationCase type, int minWeight, int maxWeight) {
    types.addAll(
        Collections.nCopies(scheduler.getRandom().nextInt(minWeight, maxWeight + 1), type));
  }

  private SetAttributesRequest.Builder drawChange(SetAttributesRequest.Builder request) {
    RandomGenerator random = scheduler.getRandom();
    return switch (random.nextInt(12)) {
      case 0 -> request.setOwner(scheduler.drawElement(List.of("alice", "bob")));
      case 1 -> request.setGroup(scheduler.drawElement(List.of("staff", "lab")));
      case 2 -> withContents ? request.setMtimeNow(true) : request.setSize(random.nextInt(1_000));
      case 3, 4 -> request.setMode(scheduler.drawElement(MODES));
      case 5 ->
          request
              .setAtimeMicros(random.nextInt(1_000_000))
              .setAtimeExtraNanos(random.nextInt(1_000));
      case 6, 7 -> request.setXattrChange(drawXattrChange());
      default ->
          request
              .setMtimeMicros(random.nextInt(1_000_000))
              .setMtimeExtraNanos(random.nextInt(1_000));
    };
  }

  private ClientRequest.Builder drawSpecialFile(SpatePath path) {
    EntryType type =
        scheduler.drawElement(List.of(EntryType.FIFO, EntryType.SOCKET, EntryType.BLOCK_DEVICE));
    return Requests.createSpecialFile(
        path, type, scheduler.drawElement(MODES), EntryTypes.isDevice(type) ? 259 : 0);
  }

  private XattrChange.Builder drawXattrChange() {
    XattrChange.Builder change = XattrChange.newBuilder();
    change.getXattrBuilder().setName(scheduler.drawElement(List.of("user.a", "user.b")));
    if (scheduler.drawBoolean(0.7)) {
      change.getXattrBuilder().setValue(ByteString.copyFromUtf8(scheduler.drawElement(names)));
    }
    return scheduler.drawBoolean(0.3)
        ? change.setExpectExisting(scheduler.drawBoolean(0.5))
        : change;
  }

  private SpatePath drawPath(double directoryProbability) {
    if (scheduler.drawBoolean(recentProbability)) {
      SpatePath recent = scheduler.drawElement(recentPaths);
      return switch (scheduler.getRandom().nextInt(8)) {
        case 0 -> recent.getParent();
        case 1 -> drawChild(recent.getParent());
        case 2, 3 -> drawChild(recent);
        default -> recent;
      };
    }
    if (scheduler.getNanos() >= refreshNanos) {
      refreshNanos = scheduler.getNanos() + REFRESH_NANOS;
      directories =
          List.copyOf(
              new StoredNamespace(store, partitionCount).listReachableDirectories().keySet());
    }
    SpatePath directory = scheduler.drawElement(directories);
    SpatePath path = scheduler.drawBoolean(directoryProbability) ? directory : drawChild(directory);
    recentPaths.add(path);
    if (recentPaths.size() > RECENT_PATH_COUNT) {
      recentPaths.removeFirst();
    }
    return path;
  }

  private SpatePath drawChild(SpatePath directory) {
    return directory
        .getPrefix(Math.min(directory.getDepth(), MAX_DEPTH - 1))
        .resolve(scheduler.drawElement(names));
  }
}
