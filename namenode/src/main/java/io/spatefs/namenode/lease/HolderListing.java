package io.spatefs.namenode.lease;

import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.HolderList;
import io.spatefs.protocol.wire.LeaseId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Collects the generations that a majority of the coordinators know. One that a majority did not
 * know at the same instant has too few enrolled registrations to be valid again.
 */
final class HolderListing extends QuorumQuery {
  /** Per coordinator, the last HolderList.registration_id. Shared by all listings. */
  private final long[] registrationIds;

  private final List<Consumer<List<LeaseId>>> callbacks;

  HolderListing(
      List<CoordinatorLink> links,
      long[] registrationIds,
      List<Consumer<List<LeaseId>>> callbacks) {
    super(links);
    this.registrationIds = registrationIds;
    this.callbacks = callbacks;
  }

  @Override
  Round createRound() {
    return new ListingRound();
  }

  private final class ListingRound implements Round {
    private final long[] expectedIds = registrationIds.clone();
    private final Set<LeaseId> holders = new LinkedHashSet<>();
    private int stableCount;

    @Override
    public CoordinatorMessage.Builder createRequest(int index) {
      return CoordinatorMessage.newBuilder().setListHolders(true);
    }

    @Override
    public void handleReply(int index, CoordinatorMessage message) {
      HolderList reply = message.getHolderList();
      registrationIds[index] = reply.getRegistrationId();
      holders.addAll(reply.getHoldersList());
      if (reply.getRegistrationId() == expectedIds[index] && ++stableCount == majority) {
        List<LeaseId> result = List.copyOf(holders);
        complete(() -> callbacks.forEach(callback -> callback.accept(result)));
      }
    }
  }
}
