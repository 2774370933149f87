/*
 * One shard of the store (S1, S3), as in RaftNode and RecoveryGate. A replica changes its term,
 * vote and log in memory first, and a leader sends an entry before it has synced it. Once, all
 * replicas lose power, or one restarts with the disk that it had at the start.
 *
 * Properties: a term has one leader, and the leader of each later term has every committed entry.
 *
 * Each leader appends one entry, so a log is the set of its entries' terms, as a bit mask. The
 * greater mask is the newer log.
 */
#define MAX_TERM 2
#define NOBODY 3
#define BIT(index) (1 << (index))
#define IS_MAJORITY(mask) (((mask) & ((mask) - 1)) != 0)
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define NEXT ((self + 1) % 3)
#define PREVIOUS ((self + 2) % 3)

byte term[3], vote[3] = NOBODY, entries[3];
byte disk_term[3], disk_vote[3] = NOBODY, disk_entries[3];
bool candidate[3], leading[3], recovering[3], restarted;
byte term_floor[3], log_floor[3];

/* The votes for a candidate, or the acknowledgements of a leader's entry. */
byte promises[3];
byte leader_log[MAX_TERM + 1];
bool committed[MAX_TERM + 1];

#ifdef WITHOUT_SYNC_BEFORE_PROMISE
#define IS_SYNCED true
#else
#define IS_SYNCED (disk_term[self] == term[self] && disk_vote[self] == vote[self] && disk_entries[self] == entries[self])
#endif
#ifdef WITHOUT_LOG_COMPARISON
#define IS_AS_NEW(other) true
#else
#define IS_AS_NEW(other) (entries[other] >= entries[self])
#endif

#define GATE_ALLOWS_VOTE(new_term, other) (!recovering[self] && new_term > term_floor[self] && entries[other] >= log_floor[self])
#define MAY_VOTE(other) (candidate[other] && GATE_ALLOWS_VOTE(term[other], other) && IS_AS_NEW(other) && \
  (term[other] > term[self] || (term[other] == term[self] && vote[self] == NOBODY)))
#define MAY_PROMISE(other) (IS_SYNCED && !recovering[self] && term[other] == term[self] && \
  ((candidate[other] && vote[self] == other) || (leading[other] && entries[self] == entries[other])))
#define MAY_APPEND(sent_term) (leader_log[sent_term] != 0 && !recovering[self] && sent_term >= term_floor[self] && \
  sent_term >= term[self] && entries[self] != leader_log[sent_term])

inline become_follower(replica) {
  candidate[replica] = false;
  leading[replica] = false;
  promises[replica] = 0
}

inline cast_vote(new_term, other) {
  term[self] = new_term;
  vote[self] = other;
  become_follower(self)
}

/* An append may arrive after any delay, even after its leader has restarted. */
inline append_entries(sent_term) {
  cast_vote(sent_term, vote[self]);
  entries[self] = leader_log[sent_term]
}

inline restart(replica) {
  term[replica] = disk_term[replica];
  vote[replica] = disk_vote[replica];
  entries[replica] = disk_entries[replica];
  become_follower(replica);
  recovering[replica] = true;
  restarted = true
}

inline check_committed_entries() {
  assert(!committed[1] || leader_log[2] == 0 || (leader_log[2] & BIT(1)) != 0)
}

active [3] proctype run_replica() {
  byte self = _pid;
end:
  do
  :: d_step { self == 2 && !restarted -> restart(0); restart(1); restart(2) }
  :: d_step {
       term[self] < MAX_TERM && GATE_ALLOWS_VOTE(term[self] + 1, self) ->
       cast_vote(term[self] + 1, self);
       candidate[self] = true
     }
  :: d_step { MAY_VOTE(NEXT) -> cast_vote(term[NEXT], NEXT) }
  :: d_step { MAY_VOTE(PREVIOUS) -> cast_vote(term[PREVIOUS], PREVIOUS) }
  :: d_step { !recovering[self] && term[NEXT] > term[self] -> cast_vote(term[NEXT], NOBODY) }
  :: d_step { MAY_PROMISE(self) -> promises[self] = promises[self] | BIT(self) }
  :: d_step { MAY_PROMISE(NEXT) -> promises[NEXT] = promises[NEXT] | BIT(self) }
  :: d_step { MAY_PROMISE(PREVIOUS) -> promises[PREVIOUS] = promises[PREVIOUS] | BIT(self) }
  :: d_step {
       candidate[self] && IS_MAJORITY(promises[self]) && (promises[self] & BIT(self)) != 0 ->
       assert(leader_log[term[self]] == 0);
       become_follower(self);
       leading[self] = true;
       entries[self] = entries[self] | BIT(term[self]);
       leader_log[term[self]] = entries[self];
       check_committed_entries()
     }
  :: d_step { MAY_APPEND(1) -> append_entries(1) }
  :: d_step { MAY_APPEND(2) -> append_entries(2) }
  :: d_step {
       leading[self] && IS_MAJORITY(promises[self]) ->
       committed[term[self]] = true;
       check_committed_entries()
     }
  :: d_step { disk_term[self] = term[self]; disk_vote[self] = vote[self]; disk_entries[self] = entries[self] }
  :: d_step {
       self == 0 && !restarted ->
       disk_term[0] = 0; disk_vote[0] = NOBODY; disk_entries[0] = 0;
       restart(0)
     }
  :: d_step {
       recovering[self] ->
#ifndef WITHOUT_TERM_FLOOR
       term_floor[self] = MAX(term[NEXT], term[PREVIOUS]);
#endif
#ifndef WITHOUT_LOG_FLOOR
       log_floor[self] = MAX(entries[NEXT], entries[PREVIOUS]);
#endif
       recovering[self] = false
     }
  od
}
