/*
 * Two instances compete for one partition that holds a counter, and a third shares it (S2, C5), as
 * in Acquisition and Ownership. Claims and commits land at any time after they are sent.
 *
 * Property: an owner's cache and the sharer's copy include every acknowledged write, and the store
 * never loses one.
 *
 * A revocation is one step, with the guarantee that lease.pml checks, and so is an invalidation.
 */
#define MAX_EPOCH 3
#define MAX_VALUE 3

mtype = { IDLE, REVOKING, CLAIMING, SERVING };

byte store_epoch, store_owner, store_value = 1, acknowledged_value = 1, shared_copy;
mtype phase[2] = IDLE;

active [2] proctype Instance() {
  byte epoch, recorded_owner, attempted_epoch, cached_value;
  byte claim_epoch, claimed_value, commit_epoch, commit_value;
  bool first_attempt, may_have_sharer;
end:
  do
  :: d_step { phase[_pid] == IDLE -> epoch = store_epoch + 1; recorded_owner = store_owner }
  :: d_step { /* The state that was read may be stale. */
       phase[_pid] == IDLE && epoch > 0 && epoch <= MAX_EPOCH -> phase[_pid] = REVOKING
     }
  :: d_step {
       phase[_pid] == REVOKING && claim_epoch == 0 ->
#ifndef WITHOUT_REVOCATION
       phase[recorded_owner] = IDLE;
#endif
       phase[_pid] = CLAIMING;
       claim_epoch = epoch;
       claimed_value = 0;
#ifndef WITHOUT_BROADCAST
       may_have_sharer = true;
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
  :: d_step { phase[_pid] != IDLE -> phase[_pid] = IDLE }
  :: d_step { phase[_pid] == SERVING -> assert(cached_value >= acknowledged_value) }
  :: d_step {
       phase[_pid] == SERVING && commit_epoch != epoch ->
       shared_copy = cached_value;
       may_have_sharer = true
     }
  :: d_step { /* A takeover's broadcast runs beside its claim. */
       (phase[_pid] == CLAIMING || phase[_pid] == SERVING) && may_have_sharer ->
       shared_copy = 0;
       may_have_sharer = false
     }
  :: d_step {
       phase[_pid] == SERVING && !may_have_sharer && commit_epoch == 0 && cached_value < MAX_VALUE ->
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
