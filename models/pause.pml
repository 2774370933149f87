/*
 * L5, as in LeaseGate: a namenode answers no request from a copy whose revocation was complete
 * before the request was sent.
 *
 * The model has no clock, so any clocks may stop. The namenode always takes its lease for valid, and
 * the writer's wait for the expiry of earlier grants may end at once. Each coordinator may grant a
 * renewal at any time after it was sent, and the grant may arrive at any later time.
 */
#define COORDINATOR_COUNT 3
#define MAJORITY 2
#define MAX_SEQUENCE 3

#ifdef WITHOUT_MAJORITY
#define REQUIRED_GRANT_COUNT 1
#else
#define REQUIRED_GRANT_COUNT MAJORITY
#endif
#define HAS_GRANTED(index) (granted_sequence[index] >= required_sequence)

bool drop_queued[COORDINATOR_COUNT];
bool written;

/* The namenode's memory. */
bool has_copy = true;
byte sent_sequence, granted_sequence[COORDINATOR_COUNT];

active [COORDINATOR_COUNT] proctype grantRenewals() {
  byte sequence;
  bool has_drop;
end:
  do
  :: atomic { sequence < sent_sequence -> sequence++; has_drop = drop_queued[_pid] }
     if
     :: atomic { /* The namenode receives the grant. */
#ifndef WITHOUT_DROP
          has_copy = has_copy && !has_drop;
#endif
          granted_sequence[_pid] = sequence
        }
     :: skip /* The renewal or the grant is lost. */
     fi
  od
}

active proctype sendRenewals() {
end:
  do
  :: atomic { sent_sequence < MAX_SEQUENCE -> sent_sequence++ }
  od
}

active proctype writeEntry() {
  do
  :: drop_queued[0] = true
  :: drop_queued[1] = true
  :: drop_queued[2] = true
  :: drop_queued[0] + drop_queued[1] + drop_queued[2] >= MAJORITY -> break
  od;
  written = true
}

active proctype answerRequest() {
  byte required_sequence;
  bool follows_write;
  follows_write = written;
#ifdef WITHOUT_LATER_RENEWAL
  required_sequence = sent_sequence;
#else
  required_sequence = sent_sequence + 1;
#endif
end:
  HAS_GRANTED(0) + HAS_GRANTED(1) + HAS_GRANTED(2) >= REQUIRED_GRANT_COUNT;
  assert(!(follows_write && has_copy))
}
