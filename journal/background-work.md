# Keeping reclamation and collection up with the burst

**Problem.** In the 0.2 preview, reclamation finished 4,000 to 6,400 directories a second while 20,000 were deleted, and the collector deleted 530 blobs a second.
Since then the reclaimer had gained a congestion window, but it still sent one call per directory, was capped by a token bucket at 10,000 entries a second per instance, and kept its whole backlog in memory.
The collector was one thread that asked all 8,192 partitions in each pass. No backlog was visible. That intermediate version was not timed, so the changes below have no separate gains against it.

Timings are from `bench/background-work.sh`. "Quiet" means an otherwise idle 32-core VM with eight instances, and "shared" the same kind of machine at a load average of 30 to 80.

## Reclamation

| Option | Verdict |
|---|---|
| Wait for a batch to fill | Rejected on paper: it delays every link count, and needs a time constant |
| **A fixed number of calls in flight, and a queue per partition** | Chosen. Batches grow with the backlog, so the rate rises when it must. It replaced the bucket and the window |
| Shrink pages while the backlog is large | Removed. It did not bound the memory, and would have stopped the batching when that was needed most |
| **Leave the records beyond a bound in the store** | Chosen. The same code loads a predecessor's records, so a takeover now reads none before it serves |

## The share of the loop

The first version gave reclamation the whole background share, a fifth of each loop. The guess was that short slices would not show in other operations' latency. That was wrong.
On the quiet machine it reclaimed a million files at 120,000 entries a second, and the p99 of `pipeline` at 60,000 operations a second rose from 11.5 / 28 to 23 / 48 ms, and from 4.4 / 14 to 19 / 35 ms.

A profile showed that only 40% of reclamation's time on the loop was charged. The rest is in sending commits and handling their results, and arrives in clumps, because deferred commits are flushed together.
The store spends as much again. Only a request's first run was queued, so runs after a store read had the priority of peers.

| Option | Verdict |
|---|---|
| A small fixed share | Rejected on paper: an idle cluster would take ten times longer, and a sustained load could outrun it |
| A share that grows with the backlog | Rejected on paper: one large delete is always a large backlog |
| **The whole share when idle, and otherwise 5 µs per client mutation** | Chosen. Mutations cause all of this work, so the rate follows the need, and one-time work waits for idle time |

The same change queues later runs too, and halves the entries per call. Its first form took the gaps between batches of requests for idle time.
The million files then took 21 to 22 s, of which `pipeline` ran for the first part. That VM had up to 35% CPU steal, and gave no p99, so the limit of 10% was not confirmed on one machine.
On the shared machine, with two instances at 14,000 operations a second, reclamation raised the medians from 0.77 / 5.0 to 0.84 / 5.1 ms, and collection to 0.89 / 5.2 ms. The p99 there was noise.
The collector deleted only about 1,200 blobs a second during that load, and the rest within seconds of its end.

On the quiet machine, 6 million directories were deleted in 301 s. The backlog peaked at 59,585, and was gone at the first sample, 1.1 s after the end.

## The collector

| Question | Answer |
|---|---|
| Finding work | One request per instance returns the partitions with garbage, from their cached headers. Whether a partition has maintenance markers is known only in memory, so a new owner's partitions are scanned once. A header flag would have needed care in import, restore and both older formats |
| Parallelism | 64 partitions at a time, and 64 deleting threads for all of them, because one directory's garbage is in one queue. The next page is fetched while one is deleted |
| Records that must be kept | They used to be appended again in each pass. A backup can keep millions for hours, so they now stay in place, and the header counts the gaps. A removal is a compare-and-set on the number of records ever removed, so it needs no read and stores no outcome |

On the quiet machine, 300,000 blobs of 5,000 bytes took the collector 23.6 s from one directory and 22.3 s from 50,000, JVM start included. 64 `rm` processes took 14.7 and 20.0 s for copies of them.
On tmpfs the collector is far from `rm`: 2.3 to 3.5 s against 0.25 s for 50,000 blobs on the shared machine, where a command takes over a second to start and connect.
With the contents on the store's own disk, collection raised the commit time from between 4 and 6.5 ms to 20 ms.

A benchmark collected nothing at first. Its writer had exited in a burst of opens, which left a [hold](contents-reclamation.md#open-readers) on all newer garbage for an hour. A shutdown hook now withdraws the hold. A killed client still leaves it.

## Commits of an idle cluster

| Source | Now |
|---|---|
| Each start of a collector proposed a cluster id | It reads the id first |
| A deleted file that stayed open had its record appended again | The record stays in place |
| The collector's outcomes, and their expiry | It stores none |
| The expiry of a partition's last outcomes and departures | Kept: at most two commits per written partition, 10 to 16 minutes after its last write. Without them those rows would stay for good |

Departures used to survive that expiry, because their keys are up to five minutes later than the last outcome. The header now records the newest.

## Summing a tree

`du -s` listed one directory at a time: 216 s for a million files in 150,000 directories on the shared machine.

| Option | Verdict |
|---|---|
| Parallel listings from the client | Rejected on paper: a cold JVM would decode a million entries, and they would evict the caches |
| Each owner calls the owners of its subdirectories | Rejected on paper: unbounded fan-out under one timeout |
| **A request sums up to 512 directories by calls to their owners, and returns the remaining ranges** | Chosen: 3.5 to 5.3 s on four instances, and 8.5 s for their first run, of which 1.4 to 1.7 s start the command |
| Scan many consecutive directory ids in one store read | Not built. It would save most of the 55 µs that a directory costs the namenodes, and again the store, but must wait for the intents of a whole range |

**The target of 2 s is missed.** On the VM with steal, with an online import and right after the 6 million deletions, three runs took 21.1, 19.0 and 17.4 s. The figures above are for a bulk import into an empty store.
The cause was not found. Scans have an upper bound, so they do not run over other directories' tombstones. Untested candidates are the steal, a store that was still compacting, and the smaller groups of an online import.

## During the standard burst

On the full rig at ee6f4574, a tree of a million files and 60,000 blobs were deleted at second 20 of the burst, with the collector running on a machine of its own. A backup started at second 35.
The backlog was 23,000 to 25,000 directories at second 40, and 5,000 to 10,000 at second 62. The collector deleted 50,000 to 60,000 blobs within 48 s, also during the backup.

Only [one run's latency](elastic-burst.md#the-standard-burst-after-client-caches-sessions-and-commit-windows) is known: 50 / 137 ms, against 61 / 91 and 29 / 61 without that work.
**The writes miss the limit of 10%** in that run. Runs differ by more than that, and the backup's scan of a million rows a second was not separated from the reclamation.
