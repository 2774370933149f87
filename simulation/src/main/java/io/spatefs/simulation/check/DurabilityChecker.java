package io.spatefs.simulation.check;

import com.google.protobuf.ByteString;
import io.spatefs.chaos.history.Operation;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ClientRequest.OperationCase;
import io.spatefs.protocol.wire.ListingPage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks a history that may have stale answers: every acknowledged entry is stored once, plus its
 * links, less the deletes that have named it.
 */
public final class DurabilityChecker {
  private DurabilityChecker() {}

  /** Removes the options with which a request could remove an entry that its reply omits. */
  public static void restrictRequest(ClientRequest.Builder request) {
    switch (request.getOperationCase()) {
      case DELETE -> request.getDeleteBuilder().clearRecursive();
      case CREATE -> request.getCreateBuilder().clearReplace();
      case RENAME -> request.getRenameBuilder().clearReplace();
      default -> {}
    }
  }

  /** All requests of {@code history} must have passed {@link #restrictRequest}. */
  static void checkEntries(
      Collection<Attributes> initialEntries, List<Operation> history, StoredNamespace stored) {
    Map<Long, Integer> expectedCounts = new TreeMap<>();
    initialEntries.forEach(entry -> expectedCounts.put(entry.getId(), 1));
    int unknownDeleteCount = 0;
    int unknownLinkCount = 0;
    for (Operation operation : history) {
      Attributes attributes = operation.getAttributes();
      OperationCase type = operation.request().getOperationCase();
      int difference = type == OperationCase.DELETE ? -1 : type == OperationCase.LINK ? 1 : 0;
      if (attributes != null) {
        expectedCounts.merge(attributes.getId(), 1 + difference, (count, _) -> count + difference);
      } else if (operation.reply() == null) {
        unknownDeleteCount += difference < 0 ? 1 : 0;
        unknownLinkCount += difference > 0 ? 1 : 0;
      }
    }
    expectedCounts.remove(RecordKeys.ROOT_ID);
    Map<Long, Integer> storedCounts = countNames(stored);
    // A creation of unknown outcome has stored these.
    storedCounts.keySet().forEach(id -> expectedCounts.putIfAbsent(id, 1));

    List<Long> lostIds = new ArrayList<>();
    List<Long> surplusIds = new ArrayList<>();
    expectedCounts.forEach(
        (id, expectedCount) -> {
          int difference = storedCounts.getOrDefault(id, 0) - expectedCount;
          (difference < 0 ? lostIds : surplusIds)
              .addAll(Collections.nCopies(Math.abs(difference), id));
        });
    if (lostIds.size() > unknownDeleteCount) {
      throw new AssertionError(
          "lost entries: ids %s, with %d deletes of unknown outcome"
              .formatted(lostIds, unknownDeleteCount));
    }
    if (surplusIds.size() > unknownLinkCount) {
      throw new AssertionError(
          "entries that are stored twice, stored after their delete or deleted twice: ids %s, with %d links of unknown outcome"
              .formatted(surplusIds, unknownLinkCount));
    }
  }

  private static Map<Long, Integer> countNames(StoredNamespace stored) {
    Map<Long, Integer> counts = new HashMap<>();
    for (ListingPage page : stored.listReachableDirectories().values()) {
      for (ByteString encoded : page.getAttributesList()) {
        counts.merge(Messages.parse(Attributes.parser(), encoded).getId(), 1, Integer::sum);
      }
    }
    return counts;
  }
}
