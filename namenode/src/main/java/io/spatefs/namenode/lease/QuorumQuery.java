package io.spatefs.namenode.lease;

import io.spatefs.protocol.wire.CoordinatorMessage;
import java.util.List;

/**
 * A question to a majority of the coordinators, repeated in rounds until it is answered.
 *
 * <p>Coordinators keep no durable state, so two answers given at different times may never have
 * been true together. An answer is <i>stable</i> if it names the same coordinator state as a reply
 * that arrived before its round was sent. All stable answers of one round were true when that round
 * was sent, which needs no clock.
 */
abstract class QuorumQuery {
  final int majority;
  private final List<CoordinatorLink> links;
  private int roundCount;
  private int firstRoundReplyCount;
  private boolean completed;

  /** The requests and replies of one round. */
  interface Round {
    CoordinatorMessage.Builder createRequest(int coordinatorIndex);

    void handleReply(int coordinatorIndex, CoordinatorMessage reply);
  }

  QuorumQuery(List<CoordinatorLink> links) {
    this.links = links;
    majority = links.size() / 2 + 1;
  }

  abstract Round createRound();

  final void sendRound() {
    Round round = createRound();
    boolean first = ++roundCount == 1;
    for (int index = 0; index < links.size(); index++) {
      if (links.get(index).isResponsive()) {
        sendRequest(round, first, index);
      }
    }
  }

  private void sendRequest(Round round, boolean first, int index) {
    links
        .get(index)
        .call(
            round.createRequest(index),
            reply -> {
              if (!completed) {
                round.handleReply(index, reply);
              }
              if (!completed && first && ++firstRoundReplyCount == majority) {
                sendRound();
              }
            });
  }

  final boolean isCompleted() {
    return completed;
  }

  /** Runs {@code completion} unless the query has already completed. */
  final void complete(Runnable completion) {
    if (!completed) {
      completed = true;
      completion.run();
    }
  }
}
