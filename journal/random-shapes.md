# Random shapes, one job, and saturation

**Problem.** `random --seed 7001` collapsed at 250,000 operations/s, and `spark-v1 --directories 1` had a worst-window p99 of 274 / 422 ms.
A burst on 61 machines is too costly to repeat for many shapes. So the bench's workloads ran in the simulator, which counted requests by kind, partition and instance:
5,000 operations/s from 12 sessions on 20 instances, with `namenode.split.rate=10`, for 3 s after a warm-up of 8 s. The simulator charges no CPU time.

## What the counts showed

| Mechanism | Evidence | Change |
|---|---|---|
| Moves confirm shared ancestors | Up to 0.14 requests per operation at one partition, although batched | [Ranks](directory-ranks.md) |
| Prefetches guess the wrong partition | Up to 0.87 failed requests per operation, and 0.23 prefetches at one partition | [One request per path](path-prefetch.md) |
| A job's split directories have the same fragments | 16 partitions had 3.3% of an operation each | Each directory's fragments start at the hash of its id |
| The base is a fragment too | It also holds the job's inputs, so its read replicas fetched new names and were invalidated | The base gets no hashed names |
| Clients do not learn of read replicas | A client sent 200 of 200 reads to the owner. Only a relay or a refusal told it of a new table | A sample of the replies has the table's version |
| Spares never trained on a split | The split rate was set in the training's driver, which runs no namenode | It is set for the namenodes, and the workload moves trees between fragments |

Seeds 1 to 24, as median and maximum, before the first four changes and after them:

| Per operation | Before | After |
|---|---|---|
| Peer messages | 1.02, 4.56 | 0.52, 2.43 |
| Commits | 0.80, 1.45 | 0.79, 1.42 |
| Requests at the busiest partition, other than stats and listings | 0.051, 0.28 | 0.009, 0.047 |

Stats and listings of one partition are up to 58% of all operations, and read replicas serve those. The worst seed, 22, renames in half of its operations.

In one pair of runs on a shared machine, a trained spare's first 18 s of seed 7001 had 67 deoptimizations before the training's repair and 47 after it, and compiled for 4.0 and 3.3 s.
Its CPU time per operation was higher, 489 against 339 µs, so a gain is not established.

## Bursts

One run each on 61 virtual machines of 4 cores, with a rise of 30 s, a peak of 15 s at 250,000 operations/s and a fault every 10 s. They precede the last two changes.

| Run | Worst-window p99, ms | p50, ms | Longest, ms | Wrong / unfinished | CPU, µs | Instances |
|---|---|---|---|---|---|---|
| `spark-v1 --directories 1` | 43 / 111 | 6.1 / 21.6 | 803 | 0 / 0 | 182 | 37 |
| `random --seed 7001` | 1,262 / 1,384 | 8.5 / 34.6 | 4,948 | 0 / 0 | 289 | 43 |

Seed 7001 no longer collapses: every second of the peak completed at least 230,000 operations. It misses 60 / 120 ms.
In its worst seconds the slowest instances were resumed spares that compiled with a whole core, on machines whose lease renewals took 35 to 50 ms. The fleet used all 40 machines at a mean utilization of 0.7.
It was also the first run of its build, whose spares train late.

Both miss 150 µs. Seed 7001 has 50% writes and 0.71 peer messages per operation; its namenodes took 218 µs and its store 66. Saturated, on ten machines, the same shape took 186 µs.

## One job's scaling

`spark-v1 --directories 1` has 21 operations per task, so that burst is 11,900 tasks/s. **30,000 tasks/s were not run.** At 182 µs they need 115 cores, or about 90 such instances.
In the simulator, with 8,192 partitions and one run each, the busiest instance had this share of the requests:

| Instances | Before the fragments' and replicas' changes | After them | Even |
|---|---|---|---|
| 10 | 12.7% | 13.0% | 10% |
| 40 | 4.2% | 3.9% | 2.5% |
| 120 | 4.3% | 1.8% | 0.8% |

So the rate stopped growing at 40 instances, and now grows by a factor of 2.2 from 40 to 120, against the 2.5 that 30,000 tasks/s need from 37.
The busiest partition that replicas cannot serve fell from 0.036 to 0.019 requests per operation. Two fifths of those read the output directory's times, which a session always asks of one fragment, so more sessions spread them.
The price is that fewer writes share a commit, and that a rename between two split directories that keeps its name is no longer local.

**A one-phase rename was not built.** Its prototype saved a single hot destination a third of its work by moving the intent to the source.
Now the busiest source and destination fragments have the same load, 0.019, and the rename would still wait for two commits in turn.

## Past saturation

One run each on ten fixed instances, with three store machines and three generators.

| Load | Offered | Completed | Others | Backlog |
|---|---|---|---|---|
| `random --seed 7001` | 150,000/s for 12 s, between periods of 30,000/s | 120,500/s; 92,000 to 143,000 in single seconds | A light session's worst-window p99 was 53 / 133 ms, and 12 / 25 ms afterwards | Cleared in 7 s |
| `create --directories 1`, with splits off | 70,000/s for 10 s, between periods of 5,000/s | 56,800/s; 25,000 to 104,000 in single seconds | `pipeline` at 5,000/s kept a p99 of at most 17 / 25 ms in each second | Cleared in 3 s |

The single owner was 97% busy or more in its slow and its fast seconds. The fast ones followed activity of its other threads, so we suspect page faults of a growing heap between collections. That was not profiled.

## Cost by operation

Temporary counters on six real instances, at 3,000 operations/s with `namenode.split.rate=6`, for 4 s. Each figure is per operation; a peer's request also has a reply.

| Seed | Commits | Rows | Fetches | Invalidations | Prepares, and as many resolutions | Reclamations | Store scans |
|---|---|---|---|---|---|---|---|
| 15869 | 1.14 | 3.8 | 0.156 | 0.097 | 0.134 | 0.053 | 0.032 |
| 25109 | 0.64 | 2.8 | 0.035 | 0.006 | 0.055 | 0 | 0 |
| 16526 | 0.73 | 3.1 | 0.022 | 0 | 0.043 | 0 | 0 |
| 7001 | 0.65 | 2.9 | 0.064 | 0.051 | 0.091 | 0.007 | 0 |

Seeds 25109 and 16526 send few messages. They are simply 52 and 67% writes, with about one commit each. Seed 15869 makes many short-lived directories directly in shared ones.
Each starts a group, which costs a fetch, an invalidation and a reclamation, and makes most renames distributed.

- Its scans were reclamations of directories that never had a child. Their creation time now proves that, and the count is 0.
- [Splitting such parents sooner](mkdirs.md#splitting-the-parent) removes the rest only for the busiest of them. It did not measurably raise this seed's saturated rate, at which a namenode takes 92 µs per operation against `pipeline`'s 28.
