package io.spatefs.bench;

import com.google.protobuf.ByteString;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Listing;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Result;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** A sequential namespace without permissions, for testing the generator alone. */
public final class FakeNamespace {
  private final TreeMap<String, Attributes> entries = new TreeMap<>();

  public FakeNamespace() {
    entries.put("/", Attributes.newBuilder().setType(EntryType.DIRECTORY).build());
  }

  public synchronized Set<String> listPaths() {
    return Set.copyOf(entries.keySet());
  }

  public synchronized Result applyOperation(Operation operation) {
    SpatePath path = operation.path();
    Attributes entry = entries.get(path.toString());
    if (operation.kind() == OperationKind.MKDIRS) {
      return makeDirectories(path);
    }
    if (operation.kind() == OperationKind.CREATE || operation.kind() == OperationKind.MKDIR) {
      EntryType type =
          operation.kind() == OperationKind.CREATE ? EntryType.FILE : EntryType.DIRECTORY;
      return addEntry(
          path,
          Attributes.newBuilder()
              .setId(Integer.toUnsignedLong(path.hashCode()))
              .setType(type)
              .setMode(operation.getCreationMode())
              .build());
    }
    if (entry == null) {
      Status parentStatus = checkParent(path);
      return Result.of(parentStatus == Status.OK ? Status.NOT_FOUND : parentStatus);
    }
    return switch (operation.kind()) {
      case LIST -> listChildren(operation);
      case RENAME -> renameEntry(path, operation.destination(), entry);
      case LINK -> addEntry(operation.destination(), entry);
      case DELETE ->
          operation.recursive() || getDescendants(path).isEmpty()
              ? removeTree(path)
              : Result.of(Status.NOT_EMPTY);
      case SETATTR -> {
        entries.put(
            path.toString(),
            entry.toBuilder()
                .setMode(Objects.requireNonNullElse(operation.mode(), entry.getMode()))
                .setSize(Objects.requireNonNullElse(operation.size(), entry.getSize()))
                .build());
        yield Result.of(entries.get(path.toString()));
      }
      default -> Result.of(entry);
    };
  }

  private Result makeDirectories(SpatePath path) {
    for (int depth = 1; depth <= path.getDepth(); depth++) {
      applyOperation(Operation.of(OperationKind.MKDIR, path.getPrefix(depth)));
    }
    return Result.of(checkParent(path.resolve("child")));
  }

  private Status checkParent(SpatePath path) {
    Attributes parent = entries.get(path.getParent().toString());
    if (parent == null) {
      return checkParent(path.getParent()) == Status.NOT_DIRECTORY
          ? Status.NOT_DIRECTORY
          : Status.NOT_FOUND;
    }
    return parent.getType() == EntryType.DIRECTORY ? Status.OK : Status.NOT_DIRECTORY;
  }

  private Result addEntry(SpatePath path, Attributes entry) {
    if (checkParent(path) != Status.OK) {
      return Result.of(checkParent(path));
    }
    return entries.putIfAbsent(path.toString(), entry) == null
        ? Result.of(entry)
        : Result.of(Status.ALREADY_EXISTS);
  }

  private Result renameEntry(SpatePath source, SpatePath destination, Attributes entry) {
    Result result =
        destination.startsWith(source)
            ? Result.of(Status.INVALID_ARGUMENT)
            : addEntry(destination, entry);
    if (result.status() == Status.OK) {
      Map.copyOf(getDescendants(source))
          .forEach(
              (path, child) ->
                  entries.put(destination + path.substring(source.toString().length()), child));
      removeTree(source);
    }
    return result;
  }

  private Result removeTree(SpatePath path) {
    getDescendants(path).clear();
    return Result.of(entries.remove(path.toString()));
  }

  private Result listChildren(Operation operation) {
    Listing listing = new Listing(operation.retainEntries());
    getDescendants(operation.path())
        .forEach(
            (text, entry) -> {
              SpatePath path = SpatePath.parse(text);
              if (path.getParent().equals(operation.path())) {
                listing.addEntry(ByteString.copyFromUtf8(path.getName()), entry.toByteString());
              }
            });
    return Result.of(listing);
  }

  private Map<String, Attributes> getDescendants(SpatePath path) {
    String prefix = path.isRoot() ? "" : path.toString();
    return entries.subMap(prefix + '/', false, prefix + (char) ('/' + 1), false);
  }
}
