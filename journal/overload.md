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

The machines of [the current figures](../docs/subtree-and-overload.md), 40,000 workers, one run each.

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

## Recursive delete

The permission check of a tree of 5 million files, as an ordinary user, one run each:

| Concurrent calls | Duration | Other reads' p99 per second | Before the delete |
|---|---|---|---|
| 64 | 5.6 s | 30 to 60 ms | 17 ms |
| 16 (chosen) | 8.8 s | 16 to 29 ms | 23 ms |

The reclaimer had 1,024 calls in flight per instance, and repeated each refused one after 100 ms. It now has a congestion window. That change came from reading the code; its gain was not measured.

A flat directory is checked one page after another, at about 10 ms per 1,000 entries: 51 s and 5,200 store reads in the first run, whose longest rename took 92 ms.
The second run took 93 s and 12,800 reads. The cause is unknown; the count suggests that the check restarted or read pages twice.
Reading ahead, or a stored count of subdirectories, would shorten that. Neither was tried.
