package io.spatefs.chaos.load;

import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ClientRequest.OperationCase;
import io.spatefs.protocol.wire.EntryType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Draws operations on a few names below one directory, so that they depend on each other. */
final class RequestGenerator {
  private static final int MAX_DEPTH = 3;
  private static final List<String> NAMES = List.of("a", "b", "c");

  private final SpatePath root;
  private final RandomGenerator random;

  /** Paths that probably exist. Drawing from them makes most mutations succeed. */
  private final List<SpatePath> entries = new ArrayList<>();

  private final List<SpatePath> directories = new ArrayList<>();

  RequestGenerator(SpatePath root, RandomGenerator random) {
    this.root = root;
    this.random = random;
  }

  /** Restarts from the entries of {@code snapshot} that lie below the root. */
  synchronized void resetEntries(Map<String, Attributes> snapshot) {
    entries.clear();
    directories.clear();
    directories.add(root);
    snapshot.forEach((path, attributes) -> addEntry(SpatePath.parse(path), attributes));
  }

  synchronized ClientRequest.Builder drawRequest() {
    int percentile = random.nextInt(100);
    if (percentile < 38) {
      return Requests.stat(percentile < 28 ? drawEntry() : drawChild());
    } else if (percentile < 48) {
      return Requests.list(drawElement(directories), random.nextInt(1, 5));
    } else if (percentile < 59) {
      return Requests.create(drawChild(), Requests.DEFAULT_FILE_MODE, random.nextBoolean());
    } else if (percentile < 63) {
      return Requests.mkdirs(
          drawChild().resolve(drawElement(NAMES)),
          Requests.DEFAULT_DIRECTORY_MODE,
          root.getDepth());
    } else if (percentile < 71) {
      return Requests.mkdir(drawChild(), Requests.DEFAULT_DIRECTORY_MODE);
    } else if (percentile < 72) {
      return Requests.createSymlink(drawChild(), "target" + random.nextInt(1_000));
    } else if (percentile < 87) {
      return Requests.rename(drawEntry(), drawChild(), random.nextBoolean());
    } else if (percentile < 94) {
      return Requests.delete(drawEntry(), random.nextInt(3) == 0);
    }
    return Requests.setAttributes(
        drawEntry(),
        update ->
            random.nextBoolean()
                ? update.setMode(0700 | random.nextInt(0100))
                : update.setSize(random.nextInt(1 << 30)));
  }

  /** Follows a successful mutation, whose reply had {@code attributes}. */
  synchronized void applyMutation(ClientRequest request, Attributes attributes) {
    SpatePath path = SpatePath.decode(request.getPath());
    OperationCase type = request.getOperationCase();
    if (type == OperationCase.RENAME || type == OperationCase.DELETE) {
      entries.removeIf(entry -> entry.startsWith(path));
      directories.removeIf(entry -> entry.startsWith(path));
    }
    if (type != OperationCase.DELETE) {
      addEntry(
          type == OperationCase.RENAME
              ? SpatePath.decode(request.getRename().getDestination())
              : path,
          attributes);
    }
  }

  private void addEntry(SpatePath path, Attributes attributes) {
    int depth = path.getDepth() - root.getDepth();
    if (depth > 0 && !entries.contains(path)) {
      entries.add(path);
      if (attributes.getType() == EntryType.DIRECTORY && depth < MAX_DEPTH) {
        directories.add(path);
      }
    }
  }

  private SpatePath drawEntry() {
    return entries.isEmpty() ? drawChild() : drawElement(entries);
  }

  private SpatePath drawChild() {
    SpatePath child = drawElement(directories).resolve(drawElement(NAMES));
    // A path through a name that was just moved or deleted is what a stale cache would resolve.
    return random.nextInt(5) == 0 ? child.resolve(drawElement(NAMES)) : child;
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
