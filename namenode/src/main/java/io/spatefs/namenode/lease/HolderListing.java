package io.spatefs.namenode.lease;

import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.Holder;
import io.spatefs.protocol.wire.HolderList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Collects the generations that a majority of the coordinators know. One that a majority did not
 * know at the same instant has too few enrolled registrations to be valid again.
 */
final class HolderListing implements QuorumQuery {
  private final List<CoordinatorLink> links;

  /** Per coordinator, the last HolderList.registration_id. Shared by all listings. */
  private final long[] registrationIds;

  private final List<Consumer<List<Holder>>> callbacks;
  private int roundCount;
  private boolean completed;

  HolderListing(
      List<CoordinatorLink> links, long[] registrationIds, List<Consumer<List<Holder>>> callbacks) {
    this.links = links;
    this.registrationIds = registrationIds;
    this.callbacks = callbacks;
  }

  @Override
  public void sendRound() {
    Round round = new Round(++roundCount);
    for (int index = 0; index < links.size(); index++) {
      if (links.get(index).isResponsive()) {
        round.sendRequest(index);
      }
    }
  }

  @Override
  public boolean isCompleted() {
    return completed;
  }

  private final class Round {
    private final int number;
    private final Set<Holder> holders = new LinkedHashSet<>();
    private int replyCount;
    private int stableCount;

    Round(int number) {
      this.number = number;
    }

    void sendRequest(int index) {
      long expectedId = registrationIds[index];
      links
          .get(index)
          .call(
              CoordinatorMessage.newBuilder().setListHolders(true),
              reply -> handleReply(index, expectedId, reply.getHolderList()));
    }

    private void handleReply(int index, long expectedId, HolderList reply) {
      registrationIds[index] = reply.getRegistrationId();
      if (completed) {
        return;
      }
      int majority = links.size() / 2 + 1;
      holders.addAll(reply.getHoldersList());
      if (reply.getRegistrationId() == expectedId && ++stableCount == majority) {
        completed = true;
        List<Holder> result = List.copyOf(holders);
        callbacks.forEach(callback -> callback.accept(result));
      } else if (++replyCount == majority && number == 1) {
        sendRound();
      }
    }
  }
}
