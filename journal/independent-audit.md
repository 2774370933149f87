# Independent audit

A model that wrote none of Spate's code did this audit. The last commit audited for version 0.1 is `2c143f8`; [version 0.2](#version-02) and [its new Raft](#version-02-with-its-own-raft-and-split-directories) have their own sections, as do [the last changes before the release](#client-caches-mounts-and-the-trash).
No answer was wrong and no acknowledged write was lost, in 29.4 million recorded operations on separate machines (up to `2336d6b`)
and 13.8 million later ones **on one machine, in network namespaces**. In the latter, every stall and recovery target was met when faults did not overlap.
At that commit a namenode host that was cut off from its peers during a resize stalled operations for up to 2.8 s (finding 17). Finding 16 is open.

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
Passes 5 and 6 had 1 spare, 5 machines for 9 to 21 namenodes, and 2 recorders, with 31% writes. Their round trip was not measured again; CPU steal was up to 9% per machine.
Pass 5 set `namenode.invalidations.direct.max=2`, because a fleet of that size otherwise relays no invalidation.

| Pass | Commit | Faults | Operations | Writes | Directory renames | Resumed | Violations | fsck |
|---|---|---|---|---|---|---|---|---|
| 1 | `e091c1d` | All of the table for passes 1 and 4 | 9,469,888 | 2,691,430 | 85,161 | 612 | 0 | clean |
| 2 | `2a8e78c` | 4 partitions; 60 faults of `chaos run random` | 3,460,302 | 1,021,689 | 29,533 | 348 | 0 | clean |
| 3 | `2a8e78c` | None; a ramp to 63,000 operations/s with scale-out | 2,280,002 | 1,252,332 | 23,306 | 648 | 0 | not run |
| 4 | `e3b9415` | Most of that table; then 49 faults of `chaos run random`, overlapping 4 partitions and 2 power losses | 4,269,584 | 1,231,350 | 37,356 | 373 | 0 | clean |
| 5 | `ba010e2` | Kills and freezes, 4 partitions, 2 power losses; then 56 faults of `chaos run random` | 2,977,441 | 929,088 | 27,130 | 299 | 0 | clean |
| 6 | `2336d6b` | All of the table for pass 6; 71 faults of `chaos run random`, overlapping 2 partitions and 2 power losses | 6,901,204 | 2,121,157 | 64,997 | 555 | 0 | clean |

The checker has no rule for an outcome that stays unknown, so it rejected the two histories of finding 15 in pass 6. It accepts both if those two operations had no effect, which the promise allows.

Local runs added `kill -9` of every process, a 1 MiB cache, corrupt table files and a clock 8 hours ahead. No completed history had a violation.
One at `9c15b9b` combined that cache with 24 partitions, relayed invalidations, three replacements of the fleet and 21 faults, over 1,376,799 operations.

### Passes on one machine

The passes from 7 on ran on **one machine**, on 20 cores of an AMD EPYC virtual machine. Thirteen network namespaces on a bridge stood for 3 coordinators, 4 store nodes,
5 hosts for 8 to 43 namenodes, and the clients. Server settings were the defaults, so TLS was on. There was no added network delay, and all replicas shared one disk,
so the stalls are not comparable with those of separate machines. A cut dropped packets silently. libfaketime shifted a restarted coordinator's wall clock.

| Pass | Commit | Faults | Operations | Writes | Directory renames | Resumed | Violations | fsck |
|---|---|---|---|---|---|---|---|---|
| 7 | `f74cfb2` | All of the table for passes 7 and 8 | 7,419,733 | 1,997,930 | 69,671 | 255 | 0 | clean |
| 7a | `a42adf6` | 145 freezes of 0.15 to 1.2 s, overlapping 55 cuts of a host from its peers or from coordinators | 2,282,410 | 675,152 | 20,961 | 341 | 0 | clean |
| 8 | `ba1c1a3` | Fewer of each in that table | 2,720,583 | 746,752 | 24,878 | 260 | 0 | clean |
| 9 | `2c143f8` | 3 namenode faults, 4 store leader faults, 15 cuts during resizes, a fast clock and restart | 1,379,311 | 388,862 | 12,322 | 144 | 0 | clean |

Pass 7a targeted expulsions and dropped caches. It alone changed settings: 64 partitions, a 1 MiB cache and relayed invalidations. Its longest operation took 3.9 s.
In pass 7, 29 ctimes were out of order, two of them by 8 hours; in pass 9 one was, by 13 ms. All were within 53 ms of the first ctime after a clock jump, which the documented limit allows; none followed a restart.

## Stalls and recovery

A stall is the longest operation of a default client. Recovery is the time from the end of a fault to 80% of the earlier rate, and includes the start of the JVMs.

### Passes 7 and 8, on one machine, at about 6,000 operations/s

Steal is the highest CPU steal of the 20 cores during any of a row's stalls. Resizes and `chaos run random` nearly saturated the cores, and lowered the rate.

| Fault, with its count in each pass | Pass 7 | Pass 8 | Target | Steal |
|---|---|---|---|---|
| Namenode killed (5, 3) | at most 146 ms | at most 162 ms | 600 ms | 2% |
| Namenode frozen for 0.3, 2 or 20 s (9, 3) | 163 to 292 ms | 262 to 355 ms | 600 ms | 3% |
| A write to a widely shared directory during those freezes | at most 204 ms | at most 248 ms | 350 ms | 3% |
| A store node that led 2 to 4 shards killed or frozen (36, 8) | 458 to 637 ms | 470 to 546 ms | 1 s | 6% |
| One coordinator or invoker killed or frozen (8, 2) | none above the background of 0.2 s | the same | none | 4% |
| Two coordinators frozen; killed (30 s in pass 7, 8 s in pass 8) | recovery at once; in 2.0 s | at once; 2.0 s | 5 s | 3% |
| All store nodes frozen; killed, for as long | recovery in 0.6 s; 4.8 s | 0.4 s; 4.9 s | 5 s | 1% |
| A host cut off from its peers for 7 s, during or just after `cluster replace-instances` (11, 5) | at most 1.7 s | at most 1.5 s | 2 s | 2% |
| The same during resizes every 4 to 6 s (9, 15) | at most 2.04 s, but **once 8.1 s**; finding 13 | ten below 2 s; **2.7, 3.0, 4.9, 6.4 and 6.9 s**; finding 17 | 2 s | 2% |
| `chaos run random`, two faults at a time (54, 0) | at most 1.0 s | | | 1% |
| A coordinator 8 hours ahead for about 9 s; then all coordinators, invokers and namenodes killed for 3 s (3, 1) | first answers 5 to 6 s after the restart | the same; recovery in 8.0 s | | 4% |

The target for cuts is the limit that guarantees.md stated at `ba1c1a3`. Three cuts of pass 7 caused no stall, probably because the host owned nothing.
In pass 7 a second recorder started with each restart and took its share of the cores, so those recovery times are unknown.

In pass 9, with steal below 3%, a killed namenode stalled operations for at most 155 ms, a frozen one for 393 ms (268 ms for the shared write), and a store leader for 547 ms.
Thirteen cuts during resizes took 1.3 to 1.9 s, and two took **2.04 and 2.8 s**. Between cuts, a resize that saturated the cores took 1.9 s. Recovery after the fast clock and restart took 8.2 s.

### Pass 6, at about 9,000 operations/s

| Fault | Measured | Target |
|---|---|---|
| Namenode killed, 5 times | 186 to 246 ms | 600 ms |
| Namenode frozen for 20 s, 5 times | 305 to 405 ms; once 451 ms after it woke | 600 ms |
| A write to a widely shared directory during those freezes | at most 256 ms | 350 ms |
| Store leader killed, frozen, cut off one way or powered off, 10 times | 527 to 755 ms | 1 s |
| One coordinator or invoker killed or frozen, 6 times | none above the background of 0.2 s | none |
| Two coordinators frozen for 30 s; killed for 30 s | recovery at once; in 2.0 s | 5 s |
| All store nodes frozen for 30 s | recovery in 0.6 s | 5 s |
| All store nodes killed for 30 s | recovery in 3.9 s | 5 s |
| All store nodes powered off for 30 s, after a `store replace` | recovery in 4.6 s | 5 s |
| The same for 6 s, 20 s later and during `chaos run random` | **last leader after 5.3 s, recovery in 8.9 s** | |
| A namenode machine cut off from only the store | 1.7 s | |
| A namenode machine cut off from only its peers, twice | 1.7 s and 3.1 s; finding 13 | |
| A minority cut off (a coordinator, a store node and a namenode machine), with each coordinator in turn | 638 to 785 ms; 2.0 s during `chaos run random` | |
| Replies of two namenode machines to clients lost, during `chaos run random` | 599 ms | |
| All namenodes killed | 5.5 s | |
| An old disk, or an empty one, returns while one replica lags and the current ones are frozen | writes wait; recovery in 1.7 s and 0.4 s | |
| `store replace` of a dead node (10 s); `cluster replace-instances` (124 s), until the first cut | at most 268 ms | |
| A coordinator 8 hours ahead for 8 s; then all coordinators, invokers and namenodes killed for 3 s | recovery in 9.1 s; no ctime out of order; finding 15 | |

In pass 5 a killed namenode stalled operations for at most 277 ms, or 349 ms without its invoker, and a frozen one for 416 ms. A store leader took 569, 620 and **1,146 ms** (finding 14).
Recovery from a power loss of all store nodes took at most 5.0 s.

### Passes 1 and 4, without the overlapping faults, at about 10,000 operations/s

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
| 7 | Recovery after a restart of all store nodes misses 5 s. JVM start takes 2 s; the rest is probably log replay. | Fixed; see [store-recovery.md](store-recovery.md). Retested: 3.9 s and 4.6 s. With overlapping faults, 8.9 s. |
| 8 | A namenode that kept its lease but could not reach the store, or its peers, stalled operations for the whole cut. | Reduced by `97a437e` to 5.5 s and 8.4 s, and fixed in `be9693b`; see [isolation.md](isolation.md). Retested: 1.7 s each, but see finding 13. |
| 9 | An owner that is lost together with the assigner stalls operations for 3.2 s. The new assigner takes 2.2 s. | Fixed in `45d956b`; see [takeover.md](takeover.md). Retested once: 701 ms, with a store node lost too. |
| 10 | After the restart in finding 1, server time steps back by 8 minutes, so later files are older. | Fixed in `be9693b`: partitions store the time. Retested; see finding 15. |
| 11 | In pass 4, after a power loss of all store nodes, five of eight shards had no leader until 53 to 55 s after the restart, and operations took up to 61 s. All five had a replica on the node that `store replace` had filled. It logged nothing for 48 s, and its peers waited for it (S3). Recovery was unaided. | The logs suggest that two links between machines had stayed cut. Addressed in `5ccaf97`. It did not recur in three power losses, two of them after a `store replace`; none had a cut link. |
| 12 | During the overlapping faults, operations took up to 15.8 s after a 6 s cut of a minority (coordinator, store node, namenodes), and 8.4 s after another store node lost power 10 s later. | Some links stayed cut. Addressed in `be9693b`; see [isolation.md](isolation.md). Retested with links that healed: 2.0 s and 0.9 s. |
| 13 | In pass 5 a machine with three namenodes was cut off from the other namenodes, and operations stalled for 6.1 s. The three answered each other's pings, so they were isolated in sequence. | Reduced by `2336d6b` and `a1fa009`. In pass 7 one of 20 cuts, 4 s after a scale-out, still stalled operations for 8.1 s and put four healthy instances on probation: each change of the monitored peers reset an isolated instance's counts. In the simulator, 23 of 51 cuts left partitions on the host for over 2 s, and up to 11 s. Fixed in `ba1c1a3`: at most 1.4 s in the same 51. See finding 17. |
| 14 | In pass 5 a frozen store leader stalled operations for 1,146 ms. One shard needed two terms, probably after a split vote. | Addressed in `971a70b`. Retested: at most 755 ms in ten faults on separate machines, and 637 ms in 44 on one machine, where a split vote is less likely. |
| 15 | In pass 6, after the fast clock and the restart, two new mutations of light clients failed as "older than the retry history", also when resumed. Probably a client took its time from a server that had not learned the stored time yet. | Fixed in `790d6e6`. Retested in five restarts: no outcome stayed unknown, and the first mutation of each of 750 clients that started meanwhile succeeded. |
| 16 | The growing fleet of `FaultIT` failed with `-DfullSize`. It passed after `17b0efb` allowed 28 instances in place of 100, and `b76f583` spread the 6,000 clients over 12 event loops. That is harder for the servers, but no longer tests so many clients on one runtime. | Open for 6,000 clients on one runtime. The developers report two passes with 100 instances in [edge-cases.md](edge-cases.md); the audit did not retest it. |
| 17 | In pass 8, five of 15 cuts of a host from its peers during resizes stalled operations for 2.7 to 6.9 s, of a 7 s cut. In the three longest, the host's last instance was demoted only when other probations ended or the active fleet grew. The probable cause: at most a third of the fleet may be on probation, and draining instances do not count. Draining instances of the isolated host were also reactivated as replacements. | Reduced by `2c143f8`. Retested with the same schedule: no stall lasted for the cut, but two of 15 exceeded 2 s. The longer, 2.8 s, had the cores 98% busy, and another host's instance lapsed. A host with over half of the fleet was not tested. |

## Changes to fault tests

The commits up to `2c143f8` that changed an existing fault test were reviewed. Findings 2, 5 and 16 made a test weaker. These did not:

| Commit | Change | Why it is as strict |
|---|---|---|
| `30f62e5` | Removes a verification from a helper of `StoreFaultTest` | Both callers still verify, one after the `vouch` that the shard needs. |
| `7e94fc7` | `RetryIT` writes before it sends the expired request | Same assertions. A partition without a write has no outcome to forget. |
| `72a639f`, `7630769` | More simulated faults and operations; the zombie test has its own connection | Same allowed replies; the zombie now reads the request first. |
| `edba462` | Simulated faults end on time | Nested freezes had extended the stated 6 s. The checks are unchanged. |
| `d6a95fc`, `7aa4b15`, `b20252e` | Three shards, no optimizing compiler, no second cluster beside the test | Same limits and assertions. |
| `55bf44a` | `FaultIT` kills the owner that the store records | The old test could kill the wrong process. The assertion is equivalent. |
| `4bb36ad` | The lost-owner test suppresses the new exit report | It still waits for the lease, within the same bound. |
| `4bb36ad`, `cb15243` | The simulator loses exit reports and relays invalidations | Same seeds and checks, over more code paths. |
| `be9693b`, `63c7e8d` | The isolation bound is 2 s in place of 7 s; ctime order and the attributes of `ALREADY_EXISTS` are checked | Stricter. |
| `5ccaf97` | Extracts a helper in `MembershipTest` | Same steps. |
| `cc2e07b`, `b76f583` | `FaultIT` and `RaceIT` take their sizes from a parameter, and use a session per client | A normal build has the same counts and timeouts, and one more round of kills. The publishing race now uses only light sessions. |
| Several | `RestartIT` also checks `status` and `replace-instances`; `ControlPlane` activates its leases and decodes the assigner's index correctly | Assertions are only added, and faults hit the real assigner. |
| `790d6e6`, `8c77aa9` | `ScriptedCluster` answers the time query itself | Frozen and killed addresses still do not answer. Each failover test writes once before its fault, so the fault still meets a mutation. |
| `e726bb6` | `AutoscalerTest` passes the new total of pending operations | Same assertions, and one more test. |
| `a1fa009`, `ba1c1a3`, `2c143f8` | `IsolationScenarioTest` extracts helpers and adds cases | Existing cases keep their bound; a new one that cuts off half of the fleet allows 4 s. The case of `a1fa009` cuts as soon as the new instances start, and so missed finding 13; cuts 1 or 3 s later showed it. |
| `b86e66b`, `8bda37b` | Other directory names; a dropped partition is freed before the totals are checked | Same assertions. |

## Review of protocol changes

These changes between `b0edf09` and `2c143f8` were read for a wrong answer or a loss. None was found.

| Change | What its safety depends on |
|---|---|
| An exit report ends a lease | Each start has a new random id, the invoker's child is the JVM itself, and only a reaped child is reported. |
| Generation 0 is omitted from broadcasts | It accepts no grant, so it is never valid and caches nothing. |
| The takeover broadcast overlaps the claim | It starts after the expulsion, and counts only for a first claim of the very next epoch. |
| Relayed invalidations | An acknowledgement names the instance, not its address. Any other sharer is contacted directly or expelled. |
| Path prefetches | The reply names the directory's id, and any invalidation in the partition voids the prefetch. |
| The in-memory birth watermark | A written directory is cached with its birth time, or has raised the watermark by eviction or handoff. A takeover starts from the stored value. |
| Filtered scans in a recursive delete | Emptiness is decided on the first page, which is unfiltered and full unless it is the last. Under the sticky bit nothing is omitted. |
| The store's append path, log loading and recovery polling | Proposals keep their order on one loop. Syncs, checksums and the recovery gate's rules are unchanged, and statuses are requested after the replica opened. |
| The time query, and a new id after "older than the retry history" | The id changes only if every earlier attempt was refused before it ran. A timeout, a closed connection, `UNAVAILABLE`, a resume or a caller's id keeps it. |
| Dropped partitions are freed in passes | The cache is unlinked at once, so late fetches fill only unreachable objects. `PathMemo` answers nothing until all are freed. |
| Reclaimed directories and their sharer records are dropped without an invalidation | The delete has invalidated the only path, and ids are never reused. The directory is dropped only once its removals are durable. |
| `LostSharers` | Every registration cancels the sharer's expulsion record, also an unfinished one. Each expulsion queues a new drop, and a holder names its generation. |
| Isolation, balancing, autoscaling and send pacing | They affect only assignment and timing. |

## Not covered in version 0.1

File contents, the adapters, PostgreSQL, backup, security, fleets above 43 instances, subtrees of millions of files, and sustained overload.
Full disks and `store add` were not repeated after `e3b9415`. Separate machines, network delay, power loss, old or empty disks and `store replace` were not repeated after `2336d6b`. Real-time order is checked among the eight clients of one machine, not between machines.

## Version 0.2

Another model that wrote none of the product's code ran these passes with a new recorder and checker, which are not in the repository. They found no violation.
The recorder acts as two ordinary users and a superuser, through direct and light clients; half of them have `client.deadline=150ms`. Four workers race in each subtree.
The checker accepts any error that was true during the call. It rejected 70 of 70 altered histories, ten for each of seven defects.

| Promise | Check |
|---|---|
| Linearizable; atomic rename | Every status, id, mode, owner, size and listing fits one sequential order. |
| Exactly once | Each unknown outcome is resumed through a random client of its user, and then again, with the same result. No id repeats. |
| Durable | Every process is killed after the load. A listing of every directory after the restart ends each history. |
| Hard links | A link count is the number of names. Names below a deleted directory may count until the final listing. Bytes stay readable under the second name after the first is removed and the collector has run. |
| No leak | After everything is deleted, fsck finds only the root and no blob remains. |
| Recursive delete | It is one step, and succeeds exactly if the permission rule allows it. Another user creates, moves and changes directories that forbid it, in trees of up to about 150 directories. |
| Directory times | The child change time is not before the ctime of any earlier create in that directory. |

One machine at a load average of 40 to 75, with the cluster and the recorder on 6 of its 32 cores, so no stall was measured. Each cluster had 4 namenodes.
The faults were kills and freezes of namenodes, store nodes and coordinators, also of all store nodes at once, freezes of two coordinators, a store node's return with an empty disk, and kills of all servers.
Namenode faults overlapped the others. Pass 11 had 24 partitions, a 1 MiB cache, relayed invalidations and a lifetime of 90 s; passes 12 and 13 had 256 partitions.

| Pass | Commit | Faults | Operations | Writes | Links | Recursive deletes by ordinary users, done and denied | Resumed | Violations |
|---|---|---|---|---|---|---|---|---|
| 10 | `e114604` | 104 | 109,921 | 45,778 | 5,637 | 2,951 and 1,666 | 1,374 | 0 |
| 11 | `e114604` | 118 | 203,320 | 85,958 | 9,499 | 4,714 and 2,790 | 1,992 | 0 |
| 12 | `9030d30` | 80 | 54,329 | 23,323 | 2,576 | 1,264 and 768 | 1,821 | 0 |
| 13 | `8e288cd` | 59 | 72,331 | 30,836 | 3,314 | 1,665 and 989 | 1,129 | 0 |

After each pass `fsck --checksums` found no damage; it counted the files whose size the load had set as an attribute. The backup of pass 11 was restored into a new cluster, where all 1,566 histories and 1,096 files matched.
In pass 10, with 8,192 partitions and `content.collection.interval=10s`, 262 blobs remained two minutes after the delete. That was no leak: after a restart the collector removed them in about as long again.

For the upgrade, `7fcc23b` wrote histories and files, and all its processes were killed. `e114604`, and in a second run `9030d30`, then read them and continued the same histories: 151,058 operations and 288 files in all, without a violation.

Not covered: network partitions, power loss, stopped clocks, separate machines, large trees, file locks, mounts, the adapters and PostgreSQL.

### Replaced assertions

| Test | Change since `7fcc23b` | Verdict |
|---|---|---|
| `RecursiveDeleteScenarioTest` | More than five successes per loop became one, and a check of the last status | Weaker. `eb2df61` requires both. The lowest count was six. |
| `CachedDirectoryTest` | The case of a new directory with evicted entries was deleted with its mechanism | Weaker. `eb2df61` adds it to `DirectoryFilterTest` with the same size and bound. |
| `StoreFaultTest` | 35 refused pre-votes per shard replace a sleep of 2.5 s | As strict: every poll checks that there is no leader, and the node must campaign. |
| `Scenario` | The setup waits for every instance to own a partition | As strict. No bound changed, and all scenarios also passed without that wait. |
| `BenchIT` | A wrong answer exits with 3, not 1 | Stricter: 1 also means other failures. |
| `mount_system_calls.py` | Closing a file that another mount deleted, and unlinking in a moved directory, no longer give `ESTALE` | As strict for the new behavior: the bytes and the directories are checked. |
| `FaultIT`, `MembershipTest`, `NameFilterTest`, `PendingEditTest`, `ContentsIT` | Observed events replace sleeps; cases moved with their code or follow new limits | As strict. |

## Version 0.2 with its own Raft and split directories

A third model that wrote none of the product's code ran these passes, with a new recorder and checker that are not in the repository.
No answer was wrong and no acknowledged write was lost. The last commit audited is `5e29e4e`, and the last on separate machines `d876d3d`.

The recorder is a superuser with three direct and three light clients; two have `client.deadline=150ms`. Each operation uses a random client. Four closed-loop workers
race on a few names in each of 12 or 16 subtrees, with create, mkdir, `mkdirs`, rename, link, delete, recursive delete, chmod, stat and list.

| Promise | Check |
|---|---|
| Linearizable; atomic rename and recursive delete | Every status, id, type and mode fits one sequential order that respects real time. An error must be true at its point in that order. |
| A page is atomic and ordered, also in a split directory (F3) | A listing is one read in that order. |
| `mkdirs` is a sequence of atomic steps | It may create missing levels at any instants of the call, and returns the directory that is then at its path. |
| Hard links (H1, H3, H4) | All names show one mode. The link count is the number of names; those below a deleted directory may still count. |
| Exactly once; a retryable error has no effect | An unknown outcome is resumed through another client, and a success is resumed again with the same result. No id of a create or mkdir repeats. |
| Durable (S1, S3); an outage never reads as "not found" | The load continues through each outage. Every directory is listed again after the last restart of all store nodes. |
| The namespace is never corrupt | `spate fsck`. |

The checker rejected 60 of 60 altered histories, ten for each of six defects: a lost entry, a repeated entry in a page, a successful create reported as
`ALREADY_EXISTS`, one reported as retryable, a stat of a deleted file, and a wrong link count.

All passes set `namenode.split.rate=2` and `store.snapshot.mib=1`, so that splits and snapshots are frequent. Writes are the successful mutations other than `mkdirs`.

| Pass | Commit | Cluster | Faults | Operations | Writes | Links | Resumed | Violations | fsck |
|---|---|---|---|---|---|---|---|---|---|
| 14 | `d876d3d` | Four machines | The table below | 1,903,612 | 450,867 | 15,833 | 2,577 | 0 | clean |
| 15 | `d876d3d` | One machine | 49 | 999,455 | 238,104 | 8,335 | 347 | 0 | clean |
| 16 | `5e29e4e` | One machine | 33 | 606,602 | 142,970 | 5,080 | 357 | 0 | clean |

### Pass 14: power losses and network partitions

Three 4-core virtual machines each had a store node, a coordinator and an invoker, so every power loss and cut also hit a coordinator and any namenodes there. A fourth had the recorder and an invoker.
There were 4 namenodes, 6 shards and 512 partitions, TLS was on, and the load was about 3,000 operations/s. A power loss dropped unsynced writes.
Before a loss of all three, the store processes were stopped together. A stall is the longest operation of a client with the default deadline; between faults that reached 0.69 s.

| Fault | Times | Result |
|---|---|---|
| One machine loses power. Once it returned with an empty disk, and lost power again 4 s later | 5 | stalls of at most 0.76 s |
| A machine is cut off from the other two, from all three, in one direction, or from one peer | 6 | stalls of at most 0.89 s; once 0.95 s, 4 s after the cut had healed |
| Two machines lose power | 1 | all waiting operations were answered 3.0 s after the restart |
| Two lose power while the third has been cut off for 10 s, and return 8 s apart | 1 | 5.0 s after the second restart; the longest operation of the pass, 18.4 s |
| All three lose power. Once, one lost it again 3 s after the restart, and its store node stayed down for 29 s | 3 | 3.3, 4.3 and 4.8 s after the restart |
| One replica lags by 8 s, the second returns with a disk copy that is 20 s old, and the only current one is frozen | 1 | no write was acknowledged until it woke, as S3 requires; all were answered 2.7 s later |

### Passes 15 and 16, and the chaos scenarios

These ran on 10 cores of a shared machine, with an autoscaled fleet of 3 to 5, two spares, 3 shards, 256 partitions and `instance.lifetime=100s`.
Namenodes were killed, frozen for 0.2 to 4 s, or slowed by repeated freezes of 100 ms. Meanwhile store nodes and coordinators were killed or frozen, two coordinators were frozen together,
all store nodes were killed, and a store node returned with an old or an empty disk.
Pass 15 did reach the new mechanisms: 1,971 of its 6,600 remaining directories were split, and its logs show 17 resumed spares and 12 ejections.

`spate chaos run` ran at `d876d3d` on the same cores, with 4 to 8 instances, two spares and `namenode.split.rate=2`. All three scenarios passed, and fsck found no damage afterwards.

| Scenario | Faults | Linearized operations | Longest stalls |
|---|---|---|---|
| `random --duration 100s --rate 1500 --seed 1` | 40 | 281,290 | **816 ms** after a killed and **702 ms** after a frozen instance; 432 ms for a store node; 849 ms around a killed coordinator; 1.3 s during a resize |
| `zombie --duration 40s --rate 1000` | 1 | 135,942 | 494 ms |
| `storm --duration 40s --rate 1000 --frozen 2` | 10 | 173,057 | 311 ms for the shared write; 421 ms for other operations |

The two bold stalls exceed the bound of 600 ms. Faults overlapped in that run, and new instances had no AOT cache (finding 18). The cause was not isolated.

### Findings

| | Finding | State |
|---|---|---|
| 18 | The training run failed with a correct `PERMISSION_DENIED` if its superuser was the first to create the shared directory. Instances then started without an AOT cache. | Addressed in `24b9ca0`. |
| 19 | fsck rereads the fragments of one split directory at a time, and its progress line stands still meanwhile. It took 45 s for the 31,000 entries of pass 14, and 10 s for those of pass 15. | Open. The default split rate splits far fewer directories. |

Not covered: permissions, timestamps (also F4), listings of several pages, handles, file contents and locks, stopped or skewed clocks, slow or full disks, torn writes, `store add`, `replace` and `salvage`,
upgrades, large trees and fleets, overload, mounts, the adapters and PostgreSQL. Power losses and network partitions were not repeated after the Raft changes in `f98e092` and `0fa1fdf`.

## Horizons, pipelined commits and directory ranks

An auditor who wrote none of them read the changes from `5fb3617b` to `2e907cc1`, and tested them on real processes. No answer was wrong and no acknowledged write was lost.
The clusters shared 4 cores of an overloaded machine, so the histories are short and say nothing about stalls.

Unless stated, the recorded histories ran with `client.busy.rate=0`, so that direct clients verified their own reads, and ended with a restart of all servers and fsck.
In the passes with stopped clocks, `LD_PRELOAD` stopped both clocks of one or two namenode hosts, together with up to two clients, a coordinator and a store node. The recorder read the true time by a system call.

| Check | Commit | Result |
|---|---|---|
| History with 73 kills, pauses and network partitions | `d8594450` | 20,942 operations, no violation |
| History with 62 faults, 36 of them with stopped clocks | `530a21f3` | 3,031 operations, no violation |
| History with 61 faults, 33 of them with stopped clocks | `ada9d8ae` | 5,339 operations, no wrong answer. 21 exceeded their deadline of 2 min: hardly any completed while a second cluster saturated the same cores |
| The same faults without that cluster: 56, 27 of them with stopped clocks | `2e907cc1` | 30,626 operations, no violation; the longest took 15 s |
| History with 106 kills, pauses and network partitions, and `client.busy.rate=50` | `2e907cc1` | 58,894 operations, no violation; the checker reported all 32 planted ones |
| A token expires or is revoked while a namenode and a busy client are paused with stopped clocks | `530a21f3` | no later operation succeeded, in 4 pauses |
| 18 reproductions of earlier bugs in leases, tokens, time, reclamation and collection | `530a21f3` | all pass |
| Concurrent cyclic moves of new, upgraded and bulk-imported directories, with 7 kills and pauses | `d8594450` | 4,341 moves; every directory reachable; fsck clean |
| `spate chaos run random` on PostgreSQL with a synchronous standby | `61a944ec` | 3,324 operations, none wrong |
| Listings of 23,000 names in pages of up to 10,000: warm, cold and at a low split rate, beside a writer | `2e907cc1` | 30 of 30 complete and ordered |

One further history was discarded. Its shell's exit sent SIGHUP to a paused recorder, whose calls in flight were then missing, and two reads at that moment fitted no order.

**Finding 20.** A busy light client queried the coordinators itself, and so had four connections instead of at most two. Fixed in `8c2af84f`, and confirmed.

**Changed tests.** No test that an earlier branch had loosened has returned. `44b38bfa` restored a precondition and a number of tries. These remain weaker than before:

- `LeaderPlacementTest` allows 4 s for a slow leader's handover instead of 2 s, because the documented bound moved from 1 s to 3 s.
- `LeaseGatePropertyTest` checks the new L5, which is weaker by design, and pauses an instance in 40% of its rounds instead of 70%.
- `FleetTest.collapsedInstanceIsEjectedWithoutHeadroom` expects the first outlier's probation to end.

Not covered: power losses, old or full disks, PostgreSQL failovers, NFS, Hadoop's new walks, and fleets of more than 7 instances.

## Client caches, mounts and the trash

An auditor who wrote none of them read the changes to caches, mounts, pins and horizons since `301c2db2`, and tested them on real processes. No answer was wrong and no acknowledged write was lost.

### Method

Three store nodes, three coordinators, the invokers, the collector and each client had their own network namespace on one overloaded machine. The trash was on, TLS was off except in the first pass of each kind, and directories split at a low rate.
Faults were drawn at random: kills, pauses of up to 20 s, full, partial and one-way partitions, packet loss and connection resets. Each pass ended with a kill of every server, final reads and `fsck --checksums`, which was always clean.
The recorders and checkers share no code with Spate, and are not in the repository.

| Promise | Through the Java client | Through mounts |
|---|---|---|
| Linearizable, also from a cache | Each subtree's whole history fits one order of a model with names, permissions, link counts, pages and bytes | Each value has one writer, which changes mounts and reads from the others at once. A read returns a version between the last one acknowledged before it and the last one started during it |
| A `chmod` or `chown` applies at once | Four users, and modes that allow a search but no listing | `stat`, `open` and `fstatat` below idle and busy directories, also through `.` and a symbolic link |
| Exact directory times | They advance with each child, and never go back | The mtime equals that on a mount without a cache, through `.`, `..`, a link and `fstat`, while others walk paths through the directory |
| Atomic rename | Moves of ancestors beside operations below them | A tree moves between two parents, and a file is replaced |
| Exactly once | Deadlines of 25 ms, `resume` in another process, and repeated `resume` | One of the racing `mkdir` calls succeeds, and a log has each append once |
| Durable, and never wrong in an outage | The final reads are part of the history | The same |
| A deleted open file stays readable | Readers hold files for longer than the retention | A mount is frozen for 14 s after the first opens that follow a burst, while the files are deleted without the trash |
| A marker implies the data | | 250 open files have unpublished writes. The mount is killed once another one sees the marker, or earlier. Every second mount has 256 descriptors |

The Java load has read-mostly subtrees for the cache: siblings with over 16 changing names, a directory of 280 subdirectories, and changing ancestors.
Its checker reported all 32 violations that were planted in the pass with every subtree. The checker of the mounts reported every planted stale read, 30 in each full pass.

### Results

| Java pass | Commit | Faults | Operations | Cache hits | Violations |
|---|---|---|---|---|---|
| `leased`, two passes that were starved of CPU | `f91acd66` | 67 | 57,671 | 20,553 | 0 |
| `leased` | `0307f047` | 26 | 90,382 | 34,544 | 0 |
| `off` | `0307f047` | 21 | 24,727 | | 0 |
| `leased`, read-mostly subtrees, mainly faults of namenodes | `0307f047` | 40 | 657,735 | 372,986 | 0 |
| `leased`, six partitions, so that some have read replicas | `0307f047` | 27 | 357,856 | 172,961 | 0 |
| `leased`, every subtree | `0307f047` | 32 | 331,839 | 109,324 | 0 |
| `leased` | `a955cfad` | 27 | 292,506 | 128,198 | 0 |
| `off` | `a955cfad` | 26 | 82,339 | | 0 |
| `leased`, after the last fixes | `ba116a68` | 22 | 219,091 | 96,287 | 0 |
| `off`, after the last fixes | `ba116a68` | 12 | 71,204 | | 0 |

Two shared mounts were `leased` and one was `off`. One more of each mode was frozen and killed.

| Mount pass | Commit | Faults | Records | Deleted files read | Kills at a marker | Violations |
|---|---|---|---|---|---|---|
| Full; the recorder failed to start the last two mounts | `f91acd66` | 26 | 8,595 | | | 0 |
| Full | `f91acd66` | 40 | 27,193 | 5 | 4 | 0 |
| Only permissions | `f91acd66` | 0 | 107,474 | | | 0 |
| Only times and listings | `f91acd66` | 16 | 64,234 | | | 0 |
| Full | `0307f047` | 29 | 13,113 | 3 | 2 | 0 |
| Only pins and markers | `0307f047` | 22 | 101 | 18 | 23 | 0 |
| Full | `a955cfad` | 27 | 48,073 | 11 | 8 | 0 |
| Full, after the last fixes | `ba116a68` | 24 | 38,180 | 9 | 6 | 0 |

In the two starved passes, single operations took up to 94 s, once without any fault. All roles then shared one scheduler group with the recordings of the AOT caches, and the coordinators' loops lagged by 10 s.
With a session for each role and no recording of the store's cache, the longest operation of a Java pass took from 2.8 s to 32 s, the latter across two kills of all store nodes. One publication with a deadline of 25 ms took 317 attempts and 28 s; its cause was not isolated. Stall bounds were not checked.

### Wrong guesses

- A `stat` now brings a small directory's other entries, so the handle of a file might reveal its siblings behind a closed ancestor. A simulated cache got no entry: `stat` ignores the file's own handle.
- A read replica might fail on a cache's request for a grant, which it now receives. It selects no grant at all.
- `RecentTakeovers` indexes instances by owner, which might be missing. The table is updated only while an instance is active, and then every partition has an owner.

### Changed tests

Every line that was removed from a test was read, and no test became weaker. Two expected failures in `KernelCacheTest` became ordinary tests. `ChunkSplitterTest` went with its class, and `StealMeterTest` became `CpuMeterTest`.
`ImportIT` expects the refusal for more sources. `ContentsIT` runs 120 random steps on a bucket, and still 3,000 on a directory.

Not covered: buckets, PostgreSQL, the gateway and Hadoop, imports, restores from the trash, locks, mappings, private mounts, stopped clocks, power losses, and fleets of more than seven namenodes.
The check of pins does not show that the collector tried to delete those blobs during the freeze.
