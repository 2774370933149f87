# Leases

## Problem

A write waits for a frozen sharer until its lease has run out, so the lease must be short: the target is a stall of 350 ms. But a short
lease lapses for harmless reasons, such as a collection or a starved core, and if a lapse empties the cache, overload feeds itself.
Coordinators have no disk, so each may forget at any time what it promised.

## Revocation, or a deferred drop

The first design revoked: coordinators refuse a silent generation, which is then gone for good. That needs a refusal state, a rule against
revoking an instance that still renews, and a tombstone for each unknown target. It was dropped on paper for a simpler rule.
A coordinator never refuses. It attaches "drop partition p" to every later grant, and the holder drops before it counts the grant. When the
earlier grants of a majority have expired, the target cannot be valid without having dropped. So no instance can harm another, and a zombie
resumes with the rest of its cache. The reply says how long the old grants last, so the caller waits on a local timer.

## Coordinators that forget

Silence for one lease duration after a restart (L3) is not sufficient. Two more rules are needed.

- **Enrolment.** A and B queue a drop, A restarts, and the target wakes and renews with A and C. So a grant from a coordinator that has
  forgotten the generation counts only after a majority that has not forgotten grants a later renewal. Forgetting is then always safe, which also bounds
  memory without tombstones.
- **Two rounds.** A answers and restarts, the target enrols the new A, and only then the delayed request reaches B. The two answers were
  never true together. An expiry time on answers would fix this, but needs a clock, which strict mode must not. So an answer counts only if it repeats one
  that arrived before its round was sent. That costs one round trip, normally within the wait for the lease.

Each rule was removed in turn, against `LeaseTest`:

| Removed | Caught by |
|---|---|
| Enrolment | 100 seeds of random faults, and a directed test |
| The second round | Only the directed test; the random faults missed it |
| Silence after a restart | Random faults |
| The 5% drift margin | Random faults, and a directed test |

## Lease length

A frozen sharer stalled a simulated write for 109, 257, 501 and 1,004 ms at the four lengths below; [takeover.md](takeover.md) has the stalls of a lost owner.
The cost side was measured with four sets of real coordinators at the same time, each with 20 lease holders that did nothing else, for 60 s on
32 cores at a load average of 67. One run.

| Lease | Renewals per instance and second | CPU of three coordinators | Lapses |
|---|---|---|---|
| 100 ms | 150 | 0.59 cores | 0 |
| 250 ms | 60 | 0.39 | 0 |
| 500 ms | 30 | 0.28 | 0 |
| 1 s | 15 | 0.21 | 0 |

Idle holders do not lapse, so this run could not rank the lengths by lapses. Real, cold namenodes on that machine did lapse at 250 ms: 0 to 8 times
per run of three instances at 20,000 ops/s for 27 to 45 s. 250 ms is the longest that meets the targets, so it is the default.

## Outages on a real cluster

Six instances at 300 ops/s, one run. Killing the invoker and then freezing the assigner did not change the rate. With a second coordinator frozen for 30 s nothing
completed. Operations resumed about 1 s after both woke, the backlog was gone after 7 s, and none was wrong or unfinished.

## 1,000 holders

One core of the test machines moves about 15,000 packets a second, and 1,000 instances at 20 Hz need 40,000. So sockets moved to four worker
threads, and the renewal interval grows to a third of the lease (12,000 renewals a second), which leaves the stall unchanged.

1,000 real leases in one process, against three real coordinators; one run each, at a load average of 67:

| | Renewal round trip p50, p99 | Lapses in 10 s |
|---|---|---|
| A table for each failure | 193 ms, 1,776 ms | 12,151 |
| Later failures batched, 0.25 ms per instance | 13 ms, 114 ms | 728 |

Each late renewal had caused a table, which is 1,000 packets, which made more renewals late. A coordinator used 0.49 cores, or 41 µs per renewal. 40,000 clients then
connected and fetched addresses in 15 s (no TLS): p50 stayed at 13 ms, but p99 rose to 433 ms, with 9,728 lapses. The coordinators' threads waited for a core eight times
as long as they ran, so these latencies say little; the run has to be repeated on dedicated cores.
