package io.spatefs.simulation.check;

import com.google.protobuf.ByteString;
import io.spatefs.chaos.history.Operation;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.OperationType;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks a history that may have stale answers: every acknowledged entry is stored exactly once,
 * unless a delete has named it.
 */
public final class DurabilityChecker {
  private DurabilityChecker() {}

  /** Removes the options with which a request could remove an entry that its reply omits. */
  public static void restrictRequest(ClientRequest.Builder request) {
    request.clearRecursive().clearReplace();
  }

  /** All requests of {@code history} must have passed {@link #restrictRequest}. */
  static void checkEntries(
      Collection<Attributes> initialEntries, List<Operation> history, StoredNamespace stored) {
    Set<Long> expectedIds = new TreeSet<>();
    initialEntries.forEach(entry -> expectedIds.add(entry.getId()));
    Set<Long> deletedIds = new TreeSet<>();
    int unknownDeleteCount = 0;
    for (Operation operation : history) {
      Attributes attributes = operation.getAttributes();
      OperationType type = operation.request().getType();
      if (type == OperationType.DELETE && operation.reply() == null) {
        unknownDeleteCount++;
      } else if (type == OperationType.DELETE && attributes != null) {
        if (!deletedIds.add(attributes.getId())) {
          throw new AssertionError("deleted twice: " + operation);
        }
      } else if (attributes != null) {
        expectedIds.add(attributes.getId());
      }
    }
    Set<Long> storedIds = collectIds(stored);
    expectedIds.remove(RecordKeys.DEFAULT_ROOT.getId());
    expectedIds.removeAll(deletedIds);
    expectedIds.removeAll(storedIds);
    if (expectedIds.size() > unknownDeleteCount) {
      throw new AssertionError(
          "lost entries: ids %s, with %d deletes of unknown outcome"
              .formatted(expectedIds, unknownDeleteCount));
    }
    deletedIds.retainAll(storedIds);
    if (!deletedIds.isEmpty()) {
      throw new AssertionError("deleted entries are stored: ids " + deletedIds);
    }
  }

  private static Set<Long> collectIds(StoredNamespace stored) {
    Set<Long> ids = new HashSet<>();
    for (ListingPage page : stored.listReachableDirectories().values()) {
      for (ByteString encoded : page.getAttributesList()) {
        long id = Messages.parse(Attributes.parser(), encoded).getId();
        if (!ids.add(id)) {
          throw new AssertionError("two entries have id " + id);
        }
      }
    }
    return ids;
  }
}
