# Cache policies

## Problem

[Owners and sharers](coherence.md) were chosen by reasoning. This measures them against the policies of λFS and HopsFS, each built inside Spate, so that
store, transport and generator are equal. The commit after each one removes it. Neither is a measurement of those systems themselves.

| Policy | Commit | What it does |
|---|---|---|
| λFS | 418d30e | Every instance of a deployment is a read replica of all its partitions. Every write invalidates each of them and waits. Unlike in λFS, a miss goes to the owner and not to the store, one owner writes, and ancestors stay coherent. |
| HopsFS | 10b9ee8 | Every operation first reads each row of its path, and its target or listing, from the store in one parallel batch. The cache stands in for inode hints and row locks and still decides the result. A rename's destination is not read. So this is a lower bound on the store traffic of having no cache. |

## Results

A busy 32-core AMD EPYC machine (load average 45 to 80), so CPU time means more than the rate. The patches ran on d089928, three times, alternately, on
`cluster up --instances 6 --set deployment.count=2`: `bench run pipeline --warmup 20s --duration 8s --threads 4`, then `spotify` with 4 s of warm-up.
No answer was wrong, and each commit passes 100 simulator seeds.

| | `pipeline`, operations/s | Server CPU, µs | `spotify`, operations/s | Server CPU, µs |
|---|---|---|---|---|
| **Owners and sharers** | 215k, 237k, 288k | 44, 37, 38 | 753k, 753k, 746k | 9.7, 9.5, 9.6 |
| λFS, 3 instances per deployment | 103k, 167k, 132k | 90, 65, 73 | 351k, 695k, 592k | 17.6, 11.7, 13.3 |
| HopsFS | 49k, 43k, 48k | 229, 188, 256 | 104k, 110k, 52k | 88, 100, 182 |

## Why the HopsFS row is a valid bound

That variant waits for the rows and then answers from the cache. It is not equal to a namenode without a cache, but all differences except one are in its favor:

| Step | A namenode without a cache | The variant |
|---|---|---|
| Find each row's key | Looks up an inode hint per name. A stale hint costs sequential reads. | Looks up the cached entry per name, which is never stale. |
| Read the path, and the target or listing | One parallel batch, before the operation runs | The same batch, also awaited |
| Read a rename's destination | Yes | No |
| Decide | Parses every returned row | Uses attributes that are already parsed |
| Isolate | Row locks in the store, taken with the reads and released by another message | Invalidations, only for writes to shared entries |
| Commit | One transaction per write | Spate's group commit |

Invalidations and fetches of ancestors are the one cost
that only the variant has. They are part of the first row of results, so subtracting that whole row estimates their effect generously: without a cache an operation
still costs about 191 µs on `pipeline` and 90 µs on `spotify`, which is 5 and 9 times as much. Our store has no row locks, so a variant
that really answered from unlocked reads would not be linearizable.

## Decision

Owners and sharers stay. By medians, λFS's policy costs 1.9 times the CPU on `pipeline` and 1.4 times on `spotify`, with only two other instances to invalidate;
at 600 instances in 10 deployments there would be 59. Its advantage, spreading a hot directory's reads, is what read replicas give to the few partitions that need it.
HopsFS's costs 6 and 10 times the CPU, at about 9 and 6 store reads per operation. Neither won a row, so neither is kept behind a setting.

## A path that exceeds the cache

With a small cache, an operation on a very deep path never ended. Each run fetched the next name, and an earlier one was gone by then. Its timeout applied to one wait, and it was always woken in time.

Pinning the directories that a run has read is not enough: the owners were evicting their sharer records, which invalidates a copy however it is pinned.
An operation that has lost copies now asks the owners to keep its records for 10 s, and any operation is refused after 10 s without getting further than before. A minimum cache size was rejected, because concurrent operations can exceed any size.
