# Where the stall of a takeover goes

## Problem

Losing one instance of ten stalled some operations for 300 to 800 ms, although a kill needs no lease wait and a freeze needs 250 ms.
It also slowed thousands of operations that were never sent to the lost instance.

## Method

`pipeline` at 55,000 ops/s with 10,000 workers, on 4-core virtual machines: 3 store nodes, 10 fixed instances and 3 generators, with a fault every 10 s.
A temporary trace counted events in 5 ms buckets. The machines' clocks differ by up to 60 ms, so times count from each instance's receipt of the routing table.
Each column is one run with two kills and two freezes, and a range spans those four faults.

The roofline after the table, with a 3 to 5 ms round trip and a 10 ms commit, is about 45 ms: read the state, revoke, confirm the lease, claim, and read three levels of directories.

| Median, ms | Before | With the first five changes below |
|---|---|---|
| State read | 5–15 | 5–10 |
| Revoked | 25–40 | 20–25 |
| Claimed and serving | 45–80 | 30–45 |
| Broadcast complete, so that writes run | 70–120 | 45–95 |
| Store reads in 600 ms, count | 2,900–6,500 | 4,300–5,200 |
| First attempts slower than 60 ms (reads) or 90 ms (writes), count | 330–3,700 | 210–820 |
| Longest retried operation after a kill | 304, 565 | 253, 381 |
| Longest retried operation after a freeze | 593, 778 | 539, 620 |

The second run also has directory groups, which reduce fetches too. The five changes were not timed separately.

**The ownership protocol is the small part.** Refilling the cache takes the rest. A lost instance's partitions are contiguous, so over 80% of the reads reached one store node.
Each cost it 35 to 50 µs of CPU. In the worst fault they waited 14 ms in its queue, and 53 ms as their senders saw it. A path needs several such reads in series.

## Changes

- **Sharers keep their copies.** Dropping them made every path below a lost ancestor wait for the cold successor. A sharer now lists up to 2,048 entries of the directories that it used in the last 3 s.
  It copies them into a new cache, so that fetches are voided exactly as by a drop. Registering whole directories would need no names, but the first write in a busy ancestor would drop them all again.
  An eviction during the broadcast could have lost a listed sharer, so invalidations wait for it. `takeover.pml` fails without the registration, and without the voiding.
- **The path memo** was disabled for the whole instance while any partition was being freed, as after every handoff. It now rejects only paths through that partition.
- **A retry skips its outcome lookup** if it is newer than the partition's newest outcome. The 106 to 473 retried writes of a fault needed two reads each; at most 168 such reads remained.
- **A request for an owner whose connection has closed waits** at its relay for the next table. See [peer-health.md](peer-health.md).
- **Clients long-poll for the table**, and rescan their calls when it arrives. Polling added up to 40 ms.
- **Followers share a burst of reads**, and a read window starts at 64 and not 16. A lone read stays at the leader, so that the block caches do not all hold the same blocks.
  Its gain on separate machines has not been measured. On one machine, a run with a kill and a freeze had no wrong answer.
  A later run without it, on the same virtual machines, had longest retried operations of 376 and 435 ms after kills, and 361 and 799 ms after freezes.

## Wrong guesses, and what is left

- Deoptimization of the successors' code looked likely. With `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` the longest retried operations took 405 to 932 ms, which is no better.
- Flushing a partition's mutation buffer before a read was suspected. It takes 6 to 93 µs on average.
- Claiming before the revocation completes would save about 15 ms. It overwrites the recorded owner, whom a second successor still has to revoke, so it was not built.
- A successor reads about 3.7 directories per affected worker, one level at a time. Reading a group of directories at once is the next step.
- One stall of 2 s on 34 instances followed a handoff to a slow machine, which took 0.7 s to claim its partitions and was then ejected. That chain was not traced to its end.

## Faults did not cause the worst windows

The guess was that a fault spreads from one instance of 40 to over 1% of a window's operations. [The reports of the twelve generators](elastic-burst.md#slow-generators) refute it.
One generator sends 8% of the operations, so a slow one decides the p99.
A freeze does spread in some seconds: a worker's operations are sequential, so each worker that reaches the frozen instance delays its later operations too.

## The timeline in the simulator

Ten instances had a 5 ms round trip, and a create for each of the lost owner's directories started at the fault. The simulator has no CPU time, and reports an exit at once.
Two changes remove coordinator round trips, and were not timed separately. Revocations of one target overlap, because a successor's state reads return in several batches.
A grant carries the coordinator's registration id, so a holder listing needs one round and not two.

| Time since the fault, ms | Kill, before | Kill, after | Freeze, before | Freeze, after |
|---|---|---|---|---|
| Table sent, in one run | 0 | 1 | 234 | 233 |
| Revocation requests | 5–18 | 6–17 | 239–261 | 237–254 |
| Broadcast and acknowledgements | 32–54 | 26–47 | 273–293 | 266–291 |
| Replies to the client | 53–65 | 47–62 | 298–306 | 288–302 |
| Stall of nine runs: median, longest | 76, 87 | 72, 78 | 306, 320 | 297, 305 |

A kill still costs as much as 14 round trips in series, so 100 ms needs a round trip under 7 ms. The changes have not been timed on separate machines.

## A write to an entry with 411 sharers

These are single simulated runs with a 2 ms round trip. A fetch by any instance during the ping used to keep all revoked sharers registered, so the write revoked them again.
Now only a sharer that has itself fetched stays registered.

| Write, and longest read below it, ms | Before | After |
|---|---|---|
| No fault | 26, 27 | 24, 32 |
| 20 frozen | 263, 19 | 265, 30 |
| 20 frozen, and a fetch during the ping | 274, 33 | 267, 34 |

The reads did not gain. The ping stays: without it, the other sharers would drop their copies first and then wait for the frozen ones' leases (C3).

On 4-core virtual machines, 80 instances with the first compiler only ran `storm --rate 1500 --duration 75s --frozen 4`, once. The round trip probe had a p50 of 2.5 ms and a p99 of 10 ms.

| Frozen sharers | Writes | Median, longest write, ms | Other operations' p99, ms (45 / 92 before) |
|---|---|---|---|
| 0 | 13 | 59, 107 | 41 / 83 |
| 1 | 10 | 278, 346 | 73 / 139 |
| 4 | 10 | 325, 633 | 315 / 381 |

The write waits twice for the slowest of 79 sharers, on machines where an ordinary write's p99 is 92 ms. Frozen sharers also own partitions: four of 80, for 0.4 s of every 1.5 s, stall over 1% of all operations.
The others' p99 then is a takeover's stall, whatever the invalidation does. The run with 400 instances was not made.

## The stall per fault

`pipeline` at 40,000 ops/s on 6 instances with 4-core machines, and a fault every 7 s. The temporary trace had buckets of 10 ms. The signal is sent 20 to 50 ms before the table of a kill, and 210 to 270 ms before that of a freeze.

| Since the table, ms | Median partition | Last partition |
|---|---|---|
| State read | 10 | 10–20 |
| Revoked | 10–30 | 20–50 |
| Claimed and serving | 20–50 | 50–150 |
| Broadcast complete | 30–80 | 60–140 |

The clients' retries arrive 0 to 60 ms after the table. The five successors then send about 6,000 store reads and as many peer calls. Their loops fall behind by 7 to 25 ms,
and the slowest operations suspend up to ten times, behind that queue each time. **That chain is the largest part**, 150 to 300 ms.

[Path reads](path-prefetch.md) shorten it to at most eight suspensions, and to about 5,000 reads. That is not visible in the longest operation, because the runs had different machines.

| Build | Kills, ms | Freezes, ms | Longest operation shortly before a fault, ms |
|---|---|---|---|
| Before path reads | 318, 337, 220, 275, 229 | 534, 518, 484, 288, 370 | up to 299 |
| With them, and the window below | 364, 554, 275, 220, 291 | 537, 581, 468, 528, 443 | up to 275 |
| With them | 304, 514, 392, 360, 656 | 869, 607, 462, 326, 554 | 107 to 441 |

These count from the actual start. From the scheduled start they are at most 103 ms longer, and mostly the same.

In the standard burst on 61 machines a lost instance is a 35th of the fleet. One run each, with path reads:

| Workload | Kills, ms | Freezes, ms | Median peak second without a fault: longest operation; p99 | Worst window at the peak, p99 | Ratio |
|---|---|---|---|---|---|
| `pipeline` | 113, 150, 186 | 362, 614 | 122; 26 / 52 | 33 / 69 | 1.25 / 1.32 |
| `cromwell` | 138, 287, 244 | 487, 442 | 114; 37 / 55 | 45 / 66 | 1.21 / 1.20 |

A second without any fault thus already exceeds the target of 100 ms for a kill. Untried: more successors than five, which would shorten their queues but multiply the broadcasts.

## Requested partitions first

Commit "Acquire requested partitions before idle ones" kept at most a 32nd of all partitions in flight, and started any other when a request waited for it.
It aimed at [a small, cold fleet](cold-fleet.md), where it gained nothing. In the busy fleet above nearly every partition is requested, and the last one was claimed after 90 to 260 ms instead of 30 to 120. It was removed.
