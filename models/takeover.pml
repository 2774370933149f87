/*
 * Two instances compete for one partition that holds a counter, and a third shares it (S2, C5), as
 * in Acquisition and Ownership. Claims and commits land at any time after they are sent. The
 * sharer may keep its copy across a takeover, and then reports it in its acknowledgement.
 *
 * Property: an owner's cache and the sharer's copy include every acknowledged write, and the store
 * never loses one.
 *
 * A revocation is one step, with the guarantee that lease.pml checks, and so is an invalidation.
 */
#define MAX_EPOCH 3
#define MAX_VALUE 3

mtype = { IDLE, REVOKING, CLAIMING, SERVING, UNSENT, RETAINED, DROPPED };

byte store_epoch, store_owner, store_value = 1, acknowledged_value = 1, shared_copy, fetched_value;
mtype phase[2] = IDLE, broadcast[2];
bool registered[2];

inline abandon_partition(index) {
  phase[index] = IDLE;
  broadcast[index] = 0;
  registered[index] = false
}

active [2] proctype Instance() {
  byte epoch, recorded_owner, attempted_epoch, cached_value;
  byte claim_epoch, claimed_value, commit_epoch, commit_value;
  bool first_attempt;
end:
  do
  :: d_step { phase[_pid] == IDLE -> epoch = store_epoch + 1; recorded_owner = store_owner }
  :: d_step { /* The state that was read may be stale. */
       phase[_pid] == IDLE && epoch > 0 && epoch <= MAX_EPOCH -> phase[_pid] = REVOKING
     }
  :: d_step {
       phase[_pid] == REVOKING && claim_epoch == 0 ->
#ifndef WITHOUT_REVOCATION
       abandon_partition(recorded_owner);
#endif
       phase[_pid] = CLAIMING;
       claim_epoch = epoch;
       claimed_value = 0;
       registered[_pid] = false;
#ifndef WITHOUT_BROADCAST
       broadcast[_pid] = UNSENT;
#endif
       first_attempt = epoch > attempted_epoch;
#ifndef WITHOUT_SINGLE_CLAIM_ATTEMPT
       attempted_epoch = epoch
#endif
     }
  :: d_step { /* The claim lands. The store reports a repeated claim as granted. */
       claim_epoch > 0 ->
       if
       :: store_epoch + 1 == claim_epoch -> store_epoch++; store_owner = _pid
       :: else
       fi;
       claimed_value = (store_epoch == claim_epoch && store_owner == _pid -> store_value : 0);
       claim_epoch = 0
     }
  :: d_step {
       phase[_pid] == CLAIMING && claimed_value > 0 && first_attempt ->
       phase[_pid] = SERVING;
       cached_value = claimed_value
     }
  :: d_step { phase[_pid] != IDLE -> abandon_partition(_pid) }
  :: d_step { phase[_pid] == SERVING -> assert(cached_value >= acknowledged_value) }
  :: d_step { /* The owner answers a fetch. */
       phase[_pid] == SERVING && commit_epoch != epoch ->
       fetched_value = cached_value;
       registered[_pid] = true
     }
  :: d_step { fetched_value > 0 -> shared_copy = fetched_value; fetched_value = 0 }
  :: d_step { /* A takeover's broadcast runs beside its claim. The sharer lists its copy. */
       broadcast[_pid] == UNSENT ->
#ifndef WITHOUT_VOIDED_FETCH
       fetched_value = 0;
#endif
       broadcast[_pid] = (shared_copy > 0 -> RETAINED : DROPPED)
     }
  :: d_step { /* The acknowledgement arrives. */
       broadcast[_pid] == RETAINED || broadcast[_pid] == DROPPED ->
#ifndef WITHOUT_RETAINED_REGISTRATION
       registered[_pid] = registered[_pid] || broadcast[_pid] == RETAINED;
#endif
       broadcast[_pid] = 0
     }
  :: d_step { /* An invalidation. */
       phase[_pid] == SERVING && broadcast[_pid] == 0 && registered[_pid] ->
       shared_copy = 0;
       fetched_value = 0;
       registered[_pid] = false
     }
  :: d_step {
       phase[_pid] == SERVING && broadcast[_pid] == 0 && !registered[_pid] && commit_epoch == 0 &&
       cached_value < MAX_VALUE ->
       cached_value++;
       commit_epoch = epoch;
       commit_value = cached_value
     }
  :: d_step { /* The commit lands. */
       commit_epoch > 0 ->
       if
#ifndef WITHOUT_FENCING
       :: commit_epoch != store_epoch
#endif
       :: else ->
          assert(commit_value == store_value + 1);
          store_value = commit_value;
          acknowledged_value = commit_value
       fi;
       commit_epoch = 0;
       commit_value = 0
     }
  :: d_step { shared_copy > 0 -> assert(shared_copy >= acknowledged_value) }
  od
}
