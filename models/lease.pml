/*
 * One lease generation, three coordinators that may restart, and one revocation (L1 to L4), as in
 * Generation, LeaseTable and Revocation.
 *
 * Property: once the revocation is complete, the generation is not valid until it has dropped. A
 * grant that carries the drop would satisfy that, so all such grants are lost.
 *
 * Time is abstracted to the order in which renewals expire at the holder. A coordinator's grant
 * expires later than that, because the holder counts from when it sent the renewal.
 */
#define MAX_RENEWAL 4
#define MAX_RESTART_COUNT 1
#define IS_MAJORITY(test) (test(0) + test(1) + test(2) >= 2)

byte sent_renewal = 1, confirmed_renewal = 1, expired_renewal;
bool revoked;
byte restart_count;

/* Coordinators. granted is 0 if the coordinator does not know the generation. */
byte registration[3] = 1, granted[3] = 1;
bool drop_queued[3];

/* The grant in flight from each coordinator. */
byte grant_renewal[3], grant_registration[3];

/* The holder's record of each coordinator. */
byte held_registration[3] = 1, held_renewal[3] = 1, discovery_renewal[3];
bool enrolled[3] = true;

/* The revocation's record of each coordinator. */
byte position[3], expiry[3];
bool position_sent[3], stable[3];

#define CURRENT_POSITION(index) (2 * registration[index] + (granted[index] > 0))
#define CONFIRMS_NEXT(index) (enrolled[index] && held_renewal[index] > confirmed_renewal)
#ifdef WITHOUT_EXPIRY_WAIT
#define HAS_EXPIRED(index) (stable[index])
#else
#define HAS_EXPIRED(index) (stable[index] && expired_renewal >= expiry[index])
#endif
#ifdef WITHOUT_RESTART_SILENCE
#define MAY_FORGET(index) true
#else
#define MAY_FORGET(index) (expired_renewal >= granted[index])
#endif

inline update_enrollment(other) {
  if
  :: discovery_renewal[other] < confirmed_renewal -> enrolled[other] = true; discovery_renewal[other] = 0
  :: else
  fi
}

active [3] proctype Coordinator() {
end:
  do
  :: d_step { /* Grants the last renewal. */
       grant_renewal[_pid] == 0 && sent_renewal > held_renewal[_pid] && !drop_queued[_pid] ->
       granted[_pid] = sent_renewal;
       grant_renewal[_pid] = sent_renewal;
       grant_registration[_pid] = registration[_pid]
     }
  :: d_step { /* The holder receives the grant. */
       grant_renewal[_pid] > 0 ->
#ifndef WITHOUT_ENROLLMENT
       if
       :: grant_registration[_pid] != held_registration[_pid] ->
          enrolled[_pid] = false;
          discovery_renewal[_pid] = sent_renewal
       :: else
       fi;
#endif
       held_registration[_pid] = grant_registration[_pid];
       held_renewal[_pid] = grant_renewal[_pid];
       grant_renewal[_pid] = 0; grant_registration[_pid] = 0;
       do
       :: IS_MAJORITY(CONFIRMS_NEXT) -> confirmed_renewal++
       :: else -> break
       od;
       update_enrollment(0); update_enrollment(1); update_enrollment(2)
     }
  :: d_step { /* Answers again after a restart, or evicts the generation. By symmetry, 0 is first. */
       restart_count < MAX_RESTART_COUNT && _pid <= restart_count && MAY_FORGET(_pid) ->
       restart_count++;
       registration[_pid]++;
       granted[_pid] = 0;
       drop_queued[_pid] = false
     }
  :: d_step { /* Answers the revocation's current round. */
       !revoked && !stable[_pid] ->
       drop_queued[_pid] = granted[_pid] > 0;
       if
       :: position[_pid] != CURRENT_POSITION(_pid) ->
          position[_pid] = CURRENT_POSITION(_pid);
          position_sent[_pid] = false;
          expiry[_pid] = granted[_pid]
       :: else
       fi;
#ifdef WITHOUT_SECOND_ROUND
       stable[_pid] = true
#else
       stable[_pid] = position_sent[_pid]
#endif
     }
  od
}

inline start_round(index) {
  position_sent[index] = position[index] > 0;
  stable[index] = false
}

inline clear_answer(index) {
  position[index] = 0;
  expiry[index] = 0;
  start_round(index)
}

active proctype Environment() {
end:
  do
  :: d_step { sent_renewal < MAX_RENEWAL -> sent_renewal++ }
  :: d_step { expired_renewal < sent_renewal -> expired_renewal++ }
  :: d_step { !revoked -> start_round(0); start_round(1); start_round(2) }
  :: d_step {
       !revoked && IS_MAJORITY(HAS_EXPIRED) ->
       revoked = true;
       clear_answer(0); clear_answer(1); clear_answer(2)
     }
  :: d_step { revoked -> assert(confirmed_renewal <= expired_renewal) }
  od
}
