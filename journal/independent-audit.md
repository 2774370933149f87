# Independent audit

A model that wrote none of Spate's code did this audit. The last commit audited is `e3b9415`.
In 19.5 million recorded operations on separate machines no answer was wrong and no acknowledged write was lost.
Recovery from a restart of all store nodes misses its 5 s target, once by far (findings 7 and 11).

## Promises and their checks

| Promise, from [guarantees.md](../docs/guarantees.md) and the pages that it links | Check |
|---|---|
| Linearizable; no stale read | Every status, id, mode, size, ctime and page must fit one sequential order that respects real time. |
| Durable, also after power loss or with an old or empty disk | A final listing of every directory, through new namenodes, is part of each history. |
| Atomic directory rename | A widely cached ancestor moves between parents during creates and reads at its old and new path. |
| Exactly once; a retryable error has no effect; `resume` returns the outcome | Unique names. Unknown outcomes are resumed through a random client. |
| Ids are never reused | All ids of a pass are compared, across machines. |
| Listing pages are atomic, ordered and complete | Each page is checked as one read, against writers in the same directory. |
| An outage never reads as "not found" or empty | The same model, during the outages. |
| A later file is not older | The ctimes of one recorder's creates that do not overlap. |
| The namespace is never corrupt | `spate fsck`, the only verdict that uses the product's code. |

## Method

The recorder uses the public Java client as an ordinary user. It and the checker share no code with `chaos` or `bench`, and are not in the repository.
Each of four recorders has three direct and three light clients with default settings, and two with `client.deadline=300ms` that cause unknown outcomes.
The load is closed-loop; 28% of operations are successful writes. It consists of disjoint subtrees, each checked as one history.

The checker rejected 65 of 65 altered records, five for each of 13 defects (a lost file, a stale read, a subtree at both paths or neither, a repeated
create or delete, a reused id, a page that skips or repeats, and so on). It accepted the five unaltered controls.

Hardware: 4-core virtual machines (3 coordinators, 4 store nodes and 2 spares, 7 for namenodes, 4 recorders), a round trip of about 2 ms, default server settings, TLS on.

| Pass | Commit | Faults | Operations | Writes | Directory renames | Resumed | Violations | fsck |
|---|---|---|---|---|---|---|---|---|
| 1 | `e091c1d` | All of the next table | 9,469,888 | 2,691,430 | 85,161 | 612 | 0 | clean |
| 2 | `2a8e78c` | 4 partitions; 60 faults of `chaos run random` | 3,460,302 | 1,021,689 | 29,533 | 348 | 0 | clean |
| 3 | `2a8e78c` | None; a ramp to 63,000 operations/s with scale-out | 2,280,002 | 1,252,332 | 23,306 | 648 | 0 | not run |
| 4 | `e3b9415` | Most of the next table; then 49 faults of `chaos run random`, overlapping 4 partitions and 2 power losses | 4,269,584 | 1,231,350 | 37,356 | 373 | 0 | clean |

Local runs added `kill -9` of every process, a 1 MiB cache, corrupt table files and a clock 8 hours ahead. No completed history had a violation.

## Stalls and recovery

Passes 1 and 4 without the overlapping faults, at about 10,000 operations/s. A stall is the longest operation of a default client. Recovery is the time from the end of a fault to 80% of the earlier rate.

| Fault | Measured | Target |
|---|---|---|
| Namenode killed, 5 times | 316 to 549 ms | 600 ms |
| Namenode frozen for 20 s, 5 times | 417 to 569 ms | 600 ms |
| A write to a widely shared directory during those freezes | at most 250 ms | 350 ms |
| Store leader killed, frozen, cut off (also one way) or powered off | 621 to 897 ms; **once 1.4 s**, with an immediate restart as a bulk load began | 1 s |
| One coordinator or invoker killed, or a coordinator frozen | none above the background, which reaches 0.3 s | none |
| Two coordinators frozen or killed for 30 s | recovery in 0 to 2.1 s | 5 s |
| All store nodes frozen for 30 s | recovery in 0.7 s | 5 s |
| All store nodes killed for 30 s | **recovery in 7.9 s and 5.3 s** | 5 s |
| All store nodes powered off | **recovery in 11.3 s**; see also finding 11 | 5 s |
| Namenodes cut off from all servers, or one way; replies to clients lost | 438 to 976 ms | |
| A namenode cut off from only the store or its peers; a minority with the assigner | findings 8 and 9 | |
| An old or empty disk returns while one replica lags and the current ones are frozen | writes wait; recovery in 2.6 to 4.8 s; snapshots are installed | |
| One disk full; all disks full | no stall; recovery in 2.1 and 2.5 s | |
| `store add` (9 and 14 s), `store replace` of a dead node (14 and 17 s) | at most 348 ms | |
| Clocks of servers and clients stepped by −1 h and +5 min, and back | no ctime out of order | |

## Findings

| | Finding | State |
|---|---|---|
| 1 | One coordinator ran 8 hours ahead for 8 s. After the next restart of the cluster, writes failed as "older than the retry history", because the stored outcome horizon was in the future. | Fixed in `4071225` and `8d993bc`; retested. |
| 2 | `305bf4b` relaxed `LeaseTest`'s recovery bound from 15 s to 55 s. | `27349c4` checks 15 s again. |
| 3 | A replica with a corrupt table file was reopened after 2 s, so its status hid the corruption. | Fixed in `2fa9681`; retested. Only a read finds corruption. |
| 4 | store.md promised no loss while one disk survives, but no command can read a single surviving replica. | Document corrected. |
| 5 | `27b8718` reduced the `random` scenario's scale-out from 100% to 33% after a run degraded. | Restored in `47029bc`. |
| 6 | Conflicting renames waited for the 1.5 s peer timeout. The probable cause: a lock holder that waited for a fetch wounded only once. | Addressed in `bf5a1af`. It was too rare for a retest to confirm that. |
| 7 | Recovery after a restart of all store nodes misses 5 s. JVM start takes 2 s; the rest is probably log replay. | Open; documented. |
| 8 | A namenode that kept its lease but could not reach the store, or its peers, stalled operations for the whole cut. | Reduced by `97a437e`: 5.5 s and 8.4 s in cuts of 15 s. Then to under 2 s; see [isolation.md](isolation.md). |
| 9 | An owner that is lost together with the assigner stalls operations for 3.2 s. The new assigner takes 2.2 s. | Fixed in `45d956b`; see [takeover.md](takeover.md). |
| 10 | After the restart in finding 1, server time steps back by 8 minutes, so later files are older. | Fixed in `be9693b`: partitions store the time. |
| 11 | In pass 4, after a power loss of all store nodes, five of eight shards had no leader until 53 to 55 s after the restart, and operations took up to 61 s. All five had a replica on the node that `store replace` had filled. It logged nothing for 48 s, and its peers waited for it (S3). Recovery was unaided. | Open. Seen once in three such power losses. The cause, in the process or in its machine, is not known. |
| 12 | During the overlapping faults, operations took up to 15.8 s after a 6 s cut of a minority (coordinator, store node, namenodes), and 8.4 s after another store node lost power 10 s later. | Some links stayed cut. Addressed in `be9693b`; see [isolation.md](isolation.md). |

## Changes to fault tests

The commits up to `e3b9415` that changed an existing fault test were reviewed. Findings 2 and 5 made a test weaker. These did not:

| Commit | Change | Why it is as strict |
|---|---|---|
| `30f62e5` | Removes a verification from a helper of `StoreFaultTest` | Both callers still verify, one after the `vouch` that the shard needs. |
| `7e94fc7` | `RetryIT` writes before it sends the expired request | Same assertions. A partition without a write has no outcome to forget. |
| `72a639f`, `7630769` | More simulated faults and operations; the zombie test has its own connection | Same allowed replies; the zombie now reads the request first. |
| `edba462` | Simulated faults end on time | Nested freezes had extended the stated 6 s. The checks are unchanged. |
| `d6a95fc`, `7aa4b15`, `b20252e` | Three shards, no optimizing compiler, no second cluster beside the test | Same limits and assertions. |
| `55bf44a` | `FaultIT` kills the owner that the store records | The old test could kill the wrong process. The assertion is equivalent. |

## Not covered

File contents, the adapters, PostgreSQL, backup, security, fleets above 23 instances, subtrees of millions of files, and sustained overload.
Real-time order is checked among the eight clients of one machine, not between machines.
