# Horizons

## Problem

[The fix for paused machines](bug-paused-namenode-and-client-read-stale-cache.md) held every message for a lease renewal. In the full burst that was 2.7 of a read's 9.3 ms, and more for each hop
([profile](where-the-time-goes.md)). On one machine at 100,000 operations/s the coordinators used 60 of the servers' 245 µs per operation, and their load grew with the fleet.

Without a clock a pause is invisible, and writes proceed without any one coordinator. So an operation must hear from two of the three during its call. It need not do so more than once, nor before it starts.
[invariants.md](invariants.md#paused-machines) has the rules that follow.

## Options

| Option | Verdict |
|---|---|
| Horizons between peers | Chosen. Alone it leaves a read two round trips |
| A busy client queries beside its read | Chosen |
| Every client queries | 1,000 mounts share nothing: 1.3 queries per operation |
| Relays that combine those queries | A new role, and no faster than the namenode's own query |
| Hold only the reply | A stale commit cannot be undone |
| A mutation carries the client's query | A prototype did. It lost two guarantees, see below |
| The commit as a mutation's witness | 2.3 to 3.7 ms faster, and loses the same two |
| A trusted clock | Wrong if misdeclared, and no guest clock proves that it ran |

The prototype's reply carried the namenode's horizon at admission. Now the request carries the client's latest one, and the client checks only that it was still current. The namenode then has one rule for peers and reads,
and one that lacks a counter of the client's asks by itself, instead of having every read repeated.

## The renewals did three jobs

**Drops.** The counters replace that.

**Time (T1).** A mutation read fleet time from a majority, and wrote it back beside its commit. The prototype waited instead until the coordinators' clocks must have passed it, which assumes that they run.
So a query now carries the instance's time, and a mutation takes two. The second is parallel to the commit. Two ways to omit it failed on paper. A query that writes a time slightly ahead makes the instances ratchet fleet time.
The median of all three answers needs no write, but timestamps could then not advance between queries.

**Tokens.** A grant corrects the clock by which tokens expire, and a pause need not cause any drop. So a horizon has a time, and is not covered if that is 150 ms past the last grants. A client can replay an old horizon, though,
and no namenode can tell that from a delayed request. Mutations therefore ignore it. A read can get only what the namenode had before its pause: later data comes from a peer, whose horizon forces a renewal, and the token is checked at the reply.

An unmodified client's horizon may lag by 150 ms, and the namenode's by as much again, so a pause of under 0.3 s extended a token by that long. Now a read waits for a confirmation in its token's last 0.3 s.

**The replay cannot be closed without holding each read for the namenode's own query.** A namenode whose clocks stood still is in the state of the pause's first instant. The same bytes, sent at that instant
with a valid token, must be answered, so they are answered after the pause too. Replies encrypted with a key from the client's query fail for the same reason: the client can fetch any key that this state accepts
before its token expires, and a key that depends on the reply makes the query serial. The client thus gains only answers that it could have had before the pause. [guarantees.md](../docs/guarantees.md#paused-machines) states that, and `readThatReplaysAHorizonFromBeforeAPauseWaitsForAConfirmation` is the expected failure.
A nonce of the namenode in each horizon, or a limit on a horizon's reuse, does not help either: the client fetches unused ones before the pause.

## The commit as the witness

With revocations as fences in the shards, a mutation would not wait before its decision. The upper bound of that gain was simulated by letting mutations pass the gate ("no first query" below).
Fences replace only the first job. The time must be chosen before the commit, from a majority that every other mutation also meets, and shards share none. A store node has no trusted wall clock, so it cannot judge a token.
A second commit could correct a time, but readers would have seen the first, and nothing undoes an expired token's delete. It was not built. If both guarantees are ever relaxed, it is worth a round trip and half an interval per write.

## Simulated

A 2 ms round trip, no CPU limit, 70% stats and 30% creates. "Renewals" is eca71bdc. Latencies are p50 / p99 in ms.

| Instances, clients, operations/s | Design | Messages/s per coordinator | Read | Write |
|---|---|---|---|---|
| 40, 12, 3,000 | Renewals | 4,700 | 4.2 / 6.4 | 7.7 / 10.9 |
| | Horizons; no client is busy | 3,500 | 4.4 / 6.2 | 7.5 / 10.1 |
| | No first query | 2,900 | 4.4 / 6.2 | 5.2 / 7.5 |
| 40, 12, 60,000 | Renewals | 20,000 | 5.1 / 7.4 | 8.8 / 12.6 |
| | Horizons | 20,500 | 2.9 / 4.0 | 9.2 / 12.9 |
| | `coordinator.query.rate` 5,000 | 10,800 | 3.3 / 5.0 | 12.3 / 16.6 |
| | `coordinator.query.rate` 20,000 | 37,500 | 2.8 / 3.6 | 7.9 / 10.5 |
| | No first query | 20,400 | 2.9 / 4.0 | 5.5 / 7.6 |
| 40, 12, 120,000 | Horizons | 20,400 | 2.9 / 4.0 | 9.4 / 13.1 |
| 40, 300, 60,000 | Renewals | 20,000 | 5.1 / 7.6 | 8.8 / 12.7 |
| | Horizons; no client is busy | 10,800 | 5.7 / 8.2 | 9.4 / 13.2 |
| 200, 12, 100,000 | Renewals | 80,000 | 4.9 / 7.3 | 8.5 / 11.9 |
| | Horizons | 22,800 | 2.9 / 4.0 | 21.8 / 31.3 |
| | No first query | 24,000 | 2.9 / 4.1 | 9.0 / 16.8 |

The cap has a price: a write waits one and a half intervals, and the interval grows with the fleet. The simulator's coordinators are free, though. Real ones with four cores were 60% busy with the renewals of 40 instances.
Sending a mutation's two queries back to back, and then waiting two intervals, keeps the cap. On paper it saves only 2 of 23 ms with 200 instances, and loses whenever the commit hides the second query. It was not built.

## Rounds per round trip

The cap ignores what a round can gain. With a 2 ms round trip, ten busy instances and ten busy clients each had four rounds in flight, and every coordinator answered at its cap at a quarter of the peak rate.
Those answers are most of the packets of a machine that runs both a coordinator and a store node, and nothing slowed them when that machine fell behind.
A reader now spaces its rounds by a fraction of their measured round trip. Simulated as above, at 60,000 operations/s:

| Instances, clients | Rounds per round trip | Queries/s per coordinator: instances, clients | Read | Write |
|---|---|---|---|---|
| 10, 10 | No limit | 9,100, 9,300 | 2.9 / 4.0 | 8.2 / 10.6 |
| | **2** | 5,500, 5,600 | 3.0 / 4.3 | 8.5 / 10.9 |
| | 1 | 2,800, 2,800 | 3.6 / 5.4 | 9.5 / 12.5 |
| 40, 12 | No limit | 8,500, 10,000 | 2.9 / 4.1 | 9.4 / 13.2 |
| | **2** | 8,500, 6,700 | 3.0 / 4.3 | 9.3 / 13.3 |
| | 1 | 9,100, 3,400 | 3.6 / 5.4 | 9.2 / 13.0 |

Two save 18 to 40% for 0.1 ms per read, and the rate halves again if load doubles the round trip. One saves more, but a read then loses a third of what its parallel query gained.
On loopback the announced interval is the longer one. A lower `coordinator.query.rate` also cuts the queries, but it delays the writes of a large fleet even when the coordinators are idle.

## The cost of a query, and of an idle coordinator

These figures are from four cores of an overloaded machine, with two instances, so the counts of wake-ups are more reliable than the CPU times.

- A query is answered on the thread that reads it. A renewal went from an I/O thread to the loop and back, which is three wake-ups. The loop now serves its first 48 connections itself.
  The three idle coordinators went from 1,230 wake-ups per second to 670, and from 0.23 cores to 0.20.
- A tenth of an idle coordinator's time was `ProcessHandle.info`, which each heartbeat called for the CPU time. One system call replaces it.
- The reader's timer for an overdue round is cancelled by the answer. It expired after every isolated query.
- At 5,000 stats/s, with one round per read, a query cost about 70 µs. The profile is flat: a third is the kernel, and the rest Netty and Protocol Buffers with cold caches.
- One coordinator with 16 synthetic callers held its cap, at 20,000 to 23,000 queries/s. Each cost 30 to 34 µs with C1 (8 samples), and 18 to 26 with C2 (6 samples), so coordinators now use C2.
  The loop and the I/O threads did not differ there.
- On a quiet machine at 100,000 operations/s, before these changes, the coordinators used 35 µs per operation instead of 60, and the read p50 was 0.7 ms instead of 2.2 to 3.0 (a steady run against bursts with faults).
  Both caps are reached there, so only a lower `coordinator.query.rate` saves much more, at the price of latency.
- Renewing every 83 ms while idle would save two fifths of the renewals. It would also cut the stall that a lease survives from 187 to 154 ms, just when a burst begins, so it was not done.

## Checks

The prototype's property test found two of seven removed rules. Now each of 35 removed rules fails a directed test, in `HorizonRuleTest`, `HorizonServiceTest`, `TentativeReadScenarioTest`, `LeaseGateTest` or `OutlyingClockScenarioTest`.
The first has scripted coordinators whose clocks stand still, because a horizon's time reveals most pauses and hides a missing rule about counters. Omitting the write of a mutation's time survived all earlier tests.
An audit found that a busy light session queried too, and so exceeded its two connections. A simulator seed found that a takeover's broadcast made an instance renew before its lease had started.

Nothing enforces the interval. A user who ignores it lengthens only that of the other clients, who then leave their queries to the namenodes.
