package io.spatefs.chaos.history;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Pin;
import io.spatefs.protocol.wire.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The specification of pin sets that never expire. A request's locator names its partition. */
record ModelPins(Map<Key, List<Pin>> sets) {
  static final ModelPins EMPTY = new ModelPins(Map.of());

  record Key(int partition, ByteString token) {}

  static boolean isPinOperation(ClientRequest request) {
    return request.hasPinFiles() || request.hasListContentRecords();
  }

  /** Like {@link ModelState#applyOperation}. */
  @Nullable ModelPins applyOperation(Operation operation) {
    ClientRequest request = operation.request();
    ClientReply reply = operation.reply();
    int partition = request.getLocator().getPartition();
    boolean denied = request.hasListContentRecords() && !operation.caller().superuser();
    if (reply != null && reply.getStatus() != (denied ? Status.PERMISSION_DENIED : Status.OK)) {
      return null;
    }
    if (request.hasListContentRecords()) {
      return denied
              || reply == null
              || listPins(partition).equals(Set.copyOf(reply.getContent().getPinsList()))
          ? this
          : null;
    }
    Map<Key, List<Pin>> changed = new HashMap<>(sets);
    changed.put(
        new Key(partition, request.getPinFiles().getToken()), request.getPinFiles().getPinsList());
    return new ModelPins(changed);
  }

  long computeFingerprint() {
    return sets.values().stream()
        .flatMap(List::stream)
        .mapToLong(pin -> ModelNode.hashBytes(0, pin.toByteString()))
        .sum();
  }

  private Set<Pin> listPins(int partition) {
    return sets.entrySet().stream()
        .filter(entry -> entry.getKey().partition() == partition)
        .flatMap(entry -> entry.getValue().stream())
        .collect(Collectors.toSet());
  }
}
