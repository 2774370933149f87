/*
 * One client cache, the owner that grants it one key, and that owner's successor (M1 to M3), as in
 * CacheSession, GrantTable and PendingGrant. Any message may be lost.
 *
 * Properties: a copy under an unexpired lease is current, and no write waits for longer than
 * CLIENT_LEASE, although the client need never acknowledge.
 *
 * Each time is the number of ticks that remain, so that runs of any length are covered.
 */
#define CLIENT_LEASE 3
#define OWNER_LEASE 2
#define OVERHANG 1
#define MAX_WRITE_COUNT 2
#define MIN(first, second) ((first) < (second) -> (first) : (second))
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define COUNT_DOWN(ticks) ticks = MAX(ticks - 1, 0)
#ifdef WITHOUT_HEADER_FLAG
#define MAY_GRANT true
#else
#define MAY_GRANT marked
#endif

mtype = { GRANT, RENEWAL_REPLY, INVALIDATION };

/* Kind, version or sequence, lease duration. */
chan to_client = [2] of { mtype, byte, byte };

byte version = 1;

/* The client. copy is 0 or a version. call_age is that of its one read or renewal in flight. */
byte copy, client_lease, applied_sequence, sent_acknowledgement, call_age;
bool calling, call_in_flight, releasing, call_overlaps_release;

/* The owner. */
bool owning = true, recorded, waiting;
byte owner_lease = OWNER_LEASE, session_lease, deadline, waited_ticks;
byte last_sequence, acknowledged_sequence, required_sequence;

/* The header's flag, and the successor. */
bool marked, revoked, claimed;
byte takeover_wait;

inline invalidate() {
  if
  :: recorded ->
     recorded = false;
     if
     :: acknowledged_sequence == last_sequence -> deadline = CLIENT_LEASE
     :: else
     fi;
     last_sequence++
  :: else
  fi
}

inline send_reply(kind, value) {
#ifdef WITHOUT_OVERHANG_BOUND
  duration = CLIENT_LEASE;
#else
  duration = MIN(CLIENT_LEASE, owner_lease + OVERHANG);
#endif
#ifndef WITHOUT_INVALIDATION_DEADLINE
  duration = (acknowledged_sequence < last_sequence -> MIN(duration, deadline) : duration);
#endif
  duration = (acknowledged_sequence < required_sequence -> 0 : duration);
  session_lease = MAX(session_lease, duration);
  call_in_flight = false;
  to_client ! kind, value, duration;
  duration = 0
}

active proctype Owner() {
  byte duration;
end:
  do
  :: d_step { !revoked -> owner_lease = OWNER_LEASE }
  :: d_step { /* A renewal carries the drop. */
       revoked ->
       owning = false;
       waiting = false;
       waited_ticks = 0;
       invalidate();
#ifndef WITHOUT_SUSPENSION_AT_DROP
       required_sequence = last_sequence;
#endif
       owner_lease = OWNER_LEASE
     }
  :: d_step { !claimed -> marked = true }
  :: d_step { /* Answers a read. */
       call_in_flight && owner_lease > 0 && owning && !waiting && MAY_GRANT && nfull(to_client) ->
       recorded = true;
       send_reply(GRANT, version)
     }
  :: d_step { /* Answers a renewal. */
       call_in_flight && owner_lease > 0 && nfull(to_client) ->
       acknowledged_sequence = sent_acknowledgement;
       send_reply(RENEWAL_REPLY, 0)
     }
  :: d_step {
       acknowledged_sequence < last_sequence && nfull(to_client) ->
       to_client ! INVALIDATION, last_sequence, 0
     }
  :: d_step { /* Another client's write locks the key. */
       owning && !waiting && version <= MAX_WRITE_COUNT && last_sequence < MAX_WRITE_COUNT ->
       waiting = true;
       invalidate()
     }
  :: d_step { /* It is decided, or fails. */
       waiting && (acknowledged_sequence == last_sequence || session_lease == 0) ->
#ifndef WITHOUT_DEFERRED_INVALIDATION
       required_sequence = last_sequence;
#endif
       version = (owner_lease > 0 -> version + 1 : version);
       waiting = false;
       waited_ticks = 0
     }
  :: d_step { /* The client's own write, which has released the key. */
       releasing && owning && owner_lease > 0 && !waiting && version <= MAX_WRITE_COUNT ->
       recorded = false;
       version++
     }
  od
}

active proctype Client() {
  mtype kind;
  byte value, duration;
end:
  do
  :: d_step {
       !calling ->
       calling = true;
       call_in_flight = true;
       call_age = 0;
       call_overlaps_release = releasing;
       sent_acknowledgement = applied_sequence
     }
  :: d_step { call_in_flight -> call_in_flight = false; calling = false }
  :: atomic {
       to_client ? kind, value, duration ->
       calling = calling && kind == INVALIDATION;
       if
       :: kind == INVALIDATION -> copy = 0; applied_sequence = value
       :: kind != INVALIDATION ->
#ifdef WITHOUT_LEASE_FROM_SEND_TIME
          call_age = 0;
#endif
          client_lease = MAX(client_lease, duration - call_age);
          copy = (kind == GRANT && !call_overlaps_release -> value : copy)
       :: skip /* The message is lost. */
       fi;
       kind = 0; value = 0; duration = 0
     }
  :: d_step {
       !releasing ->
       releasing = true;
#ifndef WITHOUT_OVERLAP_RULE
       call_overlaps_release = true;
#endif
       copy = 0
     }
  :: d_step { releasing -> releasing = false }
  :: d_step { copy != 0 && client_lease > 0 -> assert(copy == version) }
  od
}

active proctype Successor() {
end:
  do
  :: d_step { !revoked -> revoked = true }
  :: d_step {
       revoked && !claimed && (!owning || owner_lease == 0) ->
#ifndef WITHOUT_TAKEOVER_WAIT
       takeover_wait = (marked -> (owning -> OVERHANG : CLIENT_LEASE) : 0);
#endif
       claimed = true
     }
  :: d_step { claimed && takeover_wait == 0 && version <= MAX_WRITE_COUNT -> version++ }
  od
}

active proctype Clock() {
end:
  do
  :: d_step {
       if
       :: waiting && acknowledged_sequence < last_sequence && session_lease > 0 ->
          waited_ticks++;
          assert(waited_ticks <= CLIENT_LEASE)
       :: else
       fi;
       COUNT_DOWN(client_lease);
       COUNT_DOWN(session_lease);
       COUNT_DOWN(owner_lease);
       COUNT_DOWN(deadline);
       COUNT_DOWN(takeover_wait);
       call_age = (calling -> MIN(call_age + 1, CLIENT_LEASE) : 0)
     }
  od
}
