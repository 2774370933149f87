package io.spatefs.namenode.lease;

/**
 * A question to a majority of the coordinators, repeated in rounds until it is answered.
 *
 * <p>Coordinators keep no durable state, so two answers given at different times may never have
 * been true together. An answer is <i>stable</i> if it names the same coordinator state as a reply
 * that arrived before its round was sent. All stable answers of one round were true when that round
 * was sent, which needs no clock.
 */
interface QuorumQuery {
  void sendRound();

  boolean isCompleted();
}
