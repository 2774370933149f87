/*
 * One entry, its owner and two sharers (C1, C3). Replies to fetches and invalidations travel on
 * different connections, so they overtake each other.
 *
 * Property: a sharer with a valid lease has no copy but that of the last decided version.
 *
 * A revocation is one step, with the guarantee that lease.pml checks.
 */
#define MAX_VERSION 3

byte version = 1;
bool locked, invalidating;
bool registered[2], invalidation_in_flight[2], ack_in_flight[2], drop_queued[2];

#if defined(WITHOUT_SHARING_BARRIER)
#define MAY_SHARE true
#else
#define MAY_SHARE (!locked && !invalidating)
#endif

inline drop_copy() {
  copy = 0;
#ifndef WITHOUT_FETCH_VOIDING
  reply_in_flight = 0
#endif
}

active [2] proctype Sharer() {
  byte copy, reply_in_flight;
  bool drop_deferred;
end:
  do
  :: d_step { MAY_SHARE && reply_in_flight == 0 -> registered[_pid] = true; reply_in_flight = version }
  :: d_step { reply_in_flight > 0 -> copy = reply_in_flight; reply_in_flight = 0 }
  :: d_step {
       invalidation_in_flight[_pid] ->
       invalidation_in_flight[_pid] = false;
#ifdef WITHOUT_DROP_BEFORE_ACK
       drop_deferred = true;
#else
       drop_copy();
#endif
       ack_in_flight[_pid] = true
     }
  :: d_step { drop_deferred -> drop_deferred = false; drop_copy() }
  :: d_step { ack_in_flight[_pid] -> ack_in_flight[_pid] = false; registered[_pid] = false }
  :: d_step { /* The owner revokes this sharer; the invalidation or its ACK is lost. */
       invalidating && registered[_pid] ->
       registered[_pid] = false;
       invalidation_in_flight[_pid] = false;
       ack_in_flight[_pid] = false;
       drop_queued[_pid] = true
     }
  :: d_step { drop_queued[_pid] -> drop_queued[_pid] = false; drop_copy() }
  :: d_step { /* A cache hit. */
#ifndef WITHOUT_LEASE_CHECK
       !drop_queued[_pid] &&
#endif
       copy > 0 -> assert(copy == version)
     }
  od
}

active proctype Owner() {
end:
  do
  :: d_step { !locked && version < MAX_VERSION -> locked = true }
  :: d_step { /* For a write, or to evict the sharer record. */
       !invalidating ->
       invalidating = true;
       invalidation_in_flight[0] = registered[0];
       invalidation_in_flight[1] = registered[1]
     }
  :: d_step { invalidating && !registered[0] && !registered[1] -> invalidating = false }
  :: d_step { locked && !registered[0] && !registered[1] -> version++; locked = false }
  od
}
