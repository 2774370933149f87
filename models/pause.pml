/*
 * One namenode whose clock stops at any time, for any duration (L5), as in LeaseGate and
 * SendTimeVerifier.
 *
 * Properties: it consumes only what was sent before its lease expired in true time, and its horizon
 * bounds the send time of all that it has consumed. The second is what the model assumes of its
 * peers' horizons, so both hold for a fleet of any size.
 *
 * The client's and the coordinators' clocks show true time. The lease counts from when the renewal
 * was sent, because a majority may have granted it at once; the grant that is read may be later.
 */
#define MAX_TIME 3
#define LEASE 2
#define MAX(first, second) ((first) > (second) -> (first) : (second))

/* The progress of the renewal that follows a message's arrival. */
#define ABSENT 0
#define ARRIVED 1
#define RENEWAL_SENT 2
#define CONFIRMED 3

byte true_time, local_time, message_time;

/* The renewal in flight. lower_bound is that of the coordinators' clock when it was sent. */
bool renewal_sent, renewal_granted;
byte renewal_true_time, renewal_local_time, renewal_lower_bound, grant_time;

/* The confirmed renewal, its grant, and the lease's expiry on each clock. */
byte sample_time, sample_renewal_time, sample_arrival_time;
byte true_expiry = LEASE, local_expiry = LEASE, coordinator_expiry = LEASE;

bool has_anchor;
byte anchor_client_time, anchor_local_time;
byte next_anchor_state, next_anchor_client_time, next_anchor_local_time;
byte held_state, held_time;

/* consumed_time is the true send time of the latest consumed message. */
byte consumed_time, latest_bound, peer_horizon;

#define CLIENT_BOUND (anchor_local_time + MAX(message_time, anchor_client_time) - anchor_client_time)
#define OWN_HORIZON (sample_time + MAX(latest_bound, sample_renewal_time) - sample_renewal_time)

#ifdef WITHOUT_CLIENT_PROOF
#define IS_REQUEST_PROVEN (local_time < local_expiry)
#else
#define IS_REQUEST_PROVEN (has_anchor && CLIENT_BOUND < local_expiry)
#endif
#ifdef WITHOUT_PEER_PROOF
#define IS_HORIZON_PROVEN (local_time < local_expiry)
#else
#define IS_HORIZON_PROVEN (message_time < coordinator_expiry)
#endif
#ifdef WITHOUT_CONFIRMED_ANCHOR
#define IS_NEXT_ANCHOR_USABLE (next_anchor_state != ABSENT)
#else
#define IS_NEXT_ANCHOR_USABLE (next_anchor_state == CONFIRMED)
#endif
#ifdef WITHOUT_LATER_RENEWAL
#define IS_HELD_PROVEN (held_state != ABSENT)
#else
#define IS_HELD_PROVEN (held_state == RENEWAL_SENT)
#endif

inline consume(send_time) {
  consumed_time = MAX(consumed_time, send_time);
  assert(consumed_time < true_expiry);
  assert(consumed_time <= MAX(peer_horizon, OWN_HORIZON))
}

inline hold_message() {
  held_state = ARRIVED;
  held_time = message_time
}

inline receive_request() {
  if
  :: IS_NEXT_ANCHOR_USABLE ->
     has_anchor = true;
     anchor_client_time = next_anchor_client_time;
     anchor_local_time = next_anchor_local_time;
     next_anchor_state = ABSENT
  :: else
  fi;
  if
  :: next_anchor_state == ABSENT ->
     next_anchor_state = ARRIVED;
     next_anchor_client_time = message_time;
     next_anchor_local_time = local_time
  :: else
  fi;
  if
  :: IS_REQUEST_PROVEN ->
#ifndef WITHOUT_REQUESTS_IN_HORIZON
     latest_bound = MAX(latest_bound, CLIENT_BOUND);
#endif
     consume(message_time)
  :: else -> hold_message()
  fi
}

/* The horizon equals the send time, which is the worst case. */
inline receive_peer_message() {
  if
  :: IS_HORIZON_PROVEN ->
#ifndef WITHOUT_PEERS_IN_HORIZON
     peer_horizon = MAX(peer_horizon, message_time);
#endif
     consume(message_time)
  :: else -> hold_message()
  fi
}

active proctype Namenode() {
end:
  do
  :: d_step { true_time < MAX_TIME -> true_time++; local_time++ }
  :: d_step { true_time < MAX_TIME -> true_time++ } /* Paused. */
  :: d_step { /* Sends a renewal. An earlier one is lost. */
       renewal_sent = true;
       renewal_granted = false;
       grant_time = 0;
       renewal_true_time = true_time;
       renewal_local_time = local_time;
       renewal_lower_bound = sample_time + local_time - sample_arrival_time;
       next_anchor_state = (next_anchor_state == ARRIVED -> RENEWAL_SENT : next_anchor_state);
       held_state = (held_state == ARRIVED -> RENEWAL_SENT : held_state)
     }
  :: d_step { renewal_sent && !renewal_granted -> renewal_granted = true; grant_time = true_time }
  :: d_step { /* Receives the grant. */
       renewal_granted ->
       true_expiry = renewal_true_time + LEASE;
       local_expiry = renewal_local_time + LEASE;
#ifdef WITHOUT_EARLIER_GRANT
       coordinator_expiry = grant_time + LEASE;
#else
       coordinator_expiry = renewal_lower_bound + LEASE;
#endif
       sample_time = grant_time;
       sample_renewal_time = renewal_local_time;
       sample_arrival_time = local_time;
       renewal_sent = false; renewal_granted = false; grant_time = 0;
       renewal_true_time = 0; renewal_local_time = 0; renewal_lower_bound = 0;
       next_anchor_state = (next_anchor_state == RENEWAL_SENT -> CONFIRMED : next_anchor_state);
       if
       :: IS_HELD_PROVEN -> consume(held_time); held_state = ABSENT; held_time = 0
       :: else -> consume(0)
       fi
     }
  :: atomic { /* Receives a message that was sent at any earlier time. */
       do
       :: message_time < true_time -> message_time++
       :: break
       od;
       if
       :: d_step { receive_request() }
       :: d_step { receive_peer_message() }
       fi;
       message_time = 0
     }
  od
}
