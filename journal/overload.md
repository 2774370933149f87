# Overload, and deleting a large subtree

**Problem.** At three times its capacity a fleet should keep 85% of its goodput, its leases, and a light session's latency.
The simulator showed nothing, because its clock stands still while code runs. The first real run collapsed.

## On one machine

Two instances limited to the C1 compiler, `pipeline`, 80,000 workers, 90,000 to 120,000 operations/s offered. The machine had 32 cores and a load average
of 70. Each row is one run, and a repeat of the last row gave 7,000/s, so only the collapses and the lapses are evidence.

| Change, cumulative | Run | Goodput | Lease lapses |
|---|---|---|---|
| None | 75 s | 3,010/s, with seconds at 0 | 346 |
| Refuse a request after 1 s in the queue; the retry delay follows the queue delay | 75 s | 19,494/s | 201 |
| The same | 19 s | 18,000/s, then 0 from the 17th second | 44 |
| Run woken tasks for at most 5 ms; resend a refused request as a first attempt | 19 s | 13,500 to 23,600/s | No renewal was 130 ms after the previous one |

The two changes of the last row were not measured apart.

- **The queue was bounded by count only.** 20,000 requests can outlast the client's timeout, and the client ignores a reply to an earlier attempt (E2).
  A refused request came back after 100 to 200 ms: 3.9 million refusals for 229,000 operations.
- **A lapse caused the next one.** Without a lease every request suspends. The next grant woke up to 40,000 tasks, which ran in one call that
  outlasted the new lease. A watchdog thread that printed the loop's stack when a renewal was late showed it. `OverloadScenarioTest` charges time for each read
  of the clock, and has a gap of 372 ms between renewals without the bound.
- **Every resend of a mutation cost a store read** for its outcome, and raised the watermark that makes first attempts read too (E3).
  If all earlier attempts were refused, there is no outcome to find.
- **Wrong guess:** allocation stalls of the collector. Its log had none.

## On separate machines

The machines of [the current figures](earlier-measurements.md#large-subtrees-and-overload), 40,000 workers, one run each.

| Build | Offered | Light session's worst-window p99, read / write | Lapses under overload |
|---|---|---|---|
| As above | 80,000/s | 3,965 / 5,865 ms | 2 |
| With the three changes below, both instances on one machine | 240,000/s | 147 / 358 ms | 0; 1 during start-up or the ramp |

- **A full queue refused any session that already had a request in it,** so a light session's second concurrent request waited one to two seconds.
  Now a sender is heavy only if its connection and its session both have their equal share.
- **The eviction order was a `LinkedHashSet` of all cached directories.** The watchdog twice found the loop in its `add`, more than 130 ms after a renewal; we take that for a resize.
  It is now an intrusive list. Three other samples were in the first use of a protobuf class, which remains.
- **Time for requests per loop iteration.** It was twice the time that the rest of the loop took, which includes the commit replies for those requests, so it
  grew towards its cap. It is now equal to that time, and at least 3 ms. Caps of 3, 9 and 24 ms, for 20 s each in the first run, gave iterations of 6, 17 and 30 ms. All three
  kept up with the 80,000/s offered.

A minimum of 1 ms, alternated with 3 ms every 10 s at 240,000/s, lowered the median second's read p99 of a light session from about 68 to about 44 ms.
One generator's goodput was 35,100, 38,600 and 39,200/s against 39,500, 36,400 and 44,800/s. We kept 3 ms.

## A light session's latency

With those changes goodput was 82, 81 and 84% of capacity, and a light session had a read p50 of 17 to 20 ms and a worst-window p99 of 146 to 211 ms.
Each of its steps waited for an iteration of 6 to 50 ms.

Fixed short iterations, one 20 s run each, while CPU steal rose from 1% to as much as 29%:

| Time for requests per iteration | Goodput | Light session's read p50 / p99 |
|---|---|---|
| 3 to 24 ms | 83,000/s | 17 / 143 ms |
| 1 ms | 67,000/s | 6 / 47 ms |
| 0.4 ms | 25,000/s | 5 / 33 ms |
| 1 ms, retry delay of 1 s | 65,000/s | 6 / 44 ms |
| The same with a queue of 2,000 | 30,000/s | 8 / 57 ms |

Reading sockets is cheap, but every iteration also sent a packet on every connection. So we separated the two: the loop reads every 0.5 ms, defers its sends, and
flushes early only for a light session. To cancel the noise, these variants alternated every 3 s, eight times each. Latencies are inside the busier instance.

| Variant | Goodput | Light read p50 | Light write p50 | Median of each period's slowest write |
|---|---|---|---|---|
| 3 to 24 ms iterations | 63,200/s | 1.6 ms | 26 ms | 82 ms |
| The same with a queue of 40,000 | 61,500/s | 1.4 ms | 22 ms | 95 ms |
| Sends deferred 3 ms | 55,300/s | 0.4 ms | 10 ms | 38 ms |
| Sends deferred 6 ms or more (chosen) | 58,600/s | 0.3 ms | 10 ms | 57 ms |
| Sends deferred 12 ms | 60,800/s | 0.3 ms | 11 ms | 72 ms |

The chosen variant costs 7% of saturated throughput on these machines.

## Goodput

| Build | Hosts | Capacity | Goodput | Light session's read p99 |
|---|---|---|---|---|
| 6d0268b | Up to 13% steal | 77,700, 77,800 and 83,200/s | 90, 72 and 74% | 74, 54 and 56 ms |
| 64d4e19 | About 1% steal | 85,400, 94,000 and 84,300/s | 96, 79 and 80% | 24, 58 and 31 ms |

In both series the best run was the first, which began with room in the cache. With a full cache up to 630 MiB of the 1 GiB heap survive a young collection. A comparison with a 2 GiB heap
on one machine was inconclusive, because other load changed meanwhile.

- **Wrong guess: refusals.** The larger queue cut them from 17,600 to 4,200 per second and gained nothing. It showed that the queue was not bounded in bytes:
  40,000 renames with the longest paths are 1.3 GB. It now holds at most 32 MiB.
- **The working set is the cause.** Capacity is measured with 4,000 workers and overload with 40,000. In profiles of both, refusals and system calls did not matter.
  Path walks grew from 6% to 11 to 15% of the loop, and the collector's barriers from 4% to 8%, because entries now live for a minute instead of seconds.
  Each new worker also begins with about six mkdirs, which count as three operations.
- **The path memo was direct-mapped.** With 40,000 workers on one machine, 16 to 18% of its lookups missed. With eight ways and twice the slots, 6% do. The gain in throughput is below the noise.
- **A ramp instead of two runs** (`--workers 40000 --profile 20000:15s,40000-100000:40s,270000:30s`) gave 80, 79 and 81% of the ramp's best 10 s. It has the same bias, because the
  generator activates workers in proportion to the rate.
- **Not tried:** serving the newest request first. It would shrink the working set by starving most workers.

## Recursive delete

The permission check of a tree of 5 million files, as an ordinary user, one run each:

| Concurrent calls | Duration | Other reads' p99 per second | Before the delete |
|---|---|---|---|
| 64 | 5.6 s | 30 to 60 ms | 17 ms |
| 16 (chosen) | 8.8 s | 16 to 29 ms | 23 ms |

The reclaimer had 1,024 calls in flight per instance, and repeated each refused one after 100 ms. It now has a congestion window. That change came from reading the code; its gain was not measured.

A flat directory was checked one page after another, at about 10 ms per 1,000 entries: 51 s and 5,200 store reads in the first run, whose longest rename took 92 ms.
The second run took 93 s and 12,800 reads. The cause is unknown; the count suggests that the check restarted or read pages twice.

The check needs only the subdirectories, unless the directory is sticky and another user's.

| Option | Cost for 5 million files | Verdict |
|---|---|---|
| Read ahead | Still parses every file on the event loop, and evicts the cache | Not built |
| A stored count or index of subdirectories | One read | Not built: it changes the store format and every mkdir, and existing or imported directories lack it. A namenode of an older version would leave it wrong, which weakens the check. |
| The store omits rows without the bytes of `type = DIRECTORY` (chosen) | About 80 scans of 65,000 rows: 3.3 s and 2.6 s in two runs | The namenode parses what remains, so a false match, or a store that ignores the filter, costs only time. |

Other traffic's read / write p99 was 47 / 77 ms before and 43 / 69 ms during the first of those deletes, on busy hosts, and 12 / 21 and 11 / 20 ms for the second.
The scans are sequential. Parallel ranges could shorten the check further, but would occupy several of a store node's four cores; they were not tried.

## Another run, at 2336d6b

Four instances served 118,000 operations/s to 2,700 closed-loop workers. Offered 180,000 by 27,000 workers, they served 118,000 over 25 s. That is 1.5 times
the capacity, which we had underestimated, so it does not replace the runs at three times.

## With commit windows and growing backoffs

A refused step or call was resent after 2 to 12 ms, however often it had been refused. In a collapse of cross-directory renames, 62% of the prepares were wasted.
The bound now doubles up to 162 ms, which limits what a retry adds to a stall. A conflict is no refusal, and keeps the short delay. This change's own gain under load was not measured.

Clusters of one instance ran side by side, [as for the CPU time](cpu-per-operation.md#the-heap-had-no-huge-pages), for 30 s after 17 s of the same load. Capacity is 400 closed-loop workers,
light load is 10,000 operations/s, and overload is 120,000 from 4,000 workers. The light session is `--probe-rate 100`. No answer was wrong.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Capacity, thousand operations/s | 36.4, 36.1 | 40.9, 41.0 | 45.7, 45.2 |
| Goodput under overload | 40.8, 41.9 | 43.8, 44.7 | 53.7, 51.3 |
| Light session's worst-window p99 under light load, reads / writes, ms | 23 / 45 | 14 / 25 | 12 / 22 |
| At capacity, the worse cluster | 39 / 64 | 30 / 51 | 29 / 50 |
| Under overload, the worse cluster | 63 / 96 | 68 / 74 | 51 / 67 |

Goodput is 107 to 118% of the closed loop's rate, because batches are larger. The commit before the backoff had 100 to 117%. These workers never fill the queue, and one instance has no remote peer.

**The light session misses its target of twice the p99 under light load**, with 2.7 to 4.9 times for reads and 2.1 to 3.1 for writes. Its median read rises from 2 to 7 ms already at capacity.
The probable cause is that its read waits for a query to the coordinators, which a saturated loop sends in rounds of 4 ms. That was not traced.
