# Inventory of tests

This page maps promises and edge cases to their checks. [Testing](../docs/testing.md) says how to run them.

## Promises

| Promise | Meaning | Check on a real cluster | Focused checks |
|---|---|---|---|
| Durable | An acknowledged create, delete, rename or attribute change is fsynced on a majority of store replicas. | `spate chaos run random` | `RestartIT`, `StoreFaultTest`, `StaleCopyScenarioTest`, `takeover.pml`, `confirmation.pml` |
| Linearizable | An operation that starts after another was acknowledged sees its effect. No reply comes from an invalidated cache entry. | `spate chaos run zombie`, `storm` | `FrozenInstanceScenarioTest`, `StoppedClockScenarioTest`, `LeaseGateTest`, `lease.pml`, `pause.pml`, `horizon.pml`, `invalidation.pml` |
| Atomic rename | A renamed directory's whole subtree is at the old path or at the new one, never both and never neither. | `spate chaos run subtree` | `RaceIT`, `rename.pml` |
| Exactly once | A retried mutation takes effect once and gets its original answer. | `spate chaos run random` | `RetryScenarioTest`, `RetryIT`, `outcome.pml` |
| Never wrong under overload | Overload or a store outage delays a request or refuses it retryably. It never reads as "not found" or as an empty listing. | `spate chaos run stampede` | `FaultIT` |

`GrantScenarioTest`, `CacheLeaseScenarioTest` and `grant.pml` check the client caches.

## Edge cases

Each case runs on a real cluster in `./run-tests`, unless it names a simulated `*ScenarioTest` or a command. The tests of the package
`edgecase` end with a check that stat agrees with list (for the first 50,000 entries of a directory), and each class with fsck.
Where a cell has two sizes, the second is that of `-DfullSize`:

    ./mvnw -Dquick -DskipTests=false -Dtest=none -pl integration -am verify \
      -DfullSize -Dit.test=RaceIT,FaultIT,HugeDirectoryIT

| Case | Expected result | Check | Size |
|---|---|---|---|
| Two renames that together make a cycle | Exactly one succeeds | `RaceIT` | |
| A namenode dies during renames of a large directory | The tree is whole, under one name | `FaultIT` | 1,001; 2 million files |
| A create races a rename of its parent over an empty directory | The file follows, or is not found | `RaceIT` | |
| A create races the removal of its parent | Exactly one succeeds | `RaceIT` | |
| A file is closed after its parent was deleted and made again | The new directory stays empty | `RaceIT` | |
| A reply is lost and the namenode dies | The retry gets the original answer | `FaultIT` | |
| A delete is retried after the name was created again | The new file survives | `RetryIT` | |
| A first attempt arrives after its retry and a delete | The file stays gone | `RetryIT` | |
| A request is older than the retry history | Outcome unknown; not executed | `RetryIT` | |
| Another client creates a name that is cached as missing | The next stat finds it | `VisibilityIT` | |
| A marker is created after an output | Whoever sees it sees the final size | `VisibilityIT` | |
| An ancestor is renamed while a namenode is frozen | No stale answer after it wakes | `FaultIT`, `chaos run zombie` | The rename's duration; 20 s |
| A huge directory is listed while writers add to it | Each name once; no process runs out of memory | `HugeDirectoryIT` | 20,000; 20 million files |
| Names are deleted and added between pages, also a run of 120 after the cursor | Untouched names appear once, in order | `ListingIT` | |
| The directory is replaced between pages | `ID_MISMATCH` | `ListingIT` | |
| The owner changes between pages, and caches every third child | No gap or repeat; the same times | `FaultIT` | |
| Workers each make a directory and rename a file into a shared one | All succeed | `RaceIT` | 2,000 on 100 clients; 10,000 clients |
| Workers race `mkdirs`, then an exclusive create | Every `mkdirs` and one create succeed | `RaceIT` | 1,000 on 501 clients; 1,500 on 1,001 |
| A recursive delete runs beside other work | No descendant resolves; the name is free at once | `RaceIT`; for latency, [`chaos run subtree`](earlier-measurements.md#large-subtrees-and-overload) | 1,500 files, or `--files` |
| A namenode dies during a recursive delete, by a superuser or an ordinary user | The tree is whole or gone; reclamation spares a new tree | `FaultIT` | 3,000; 5 million files |
| All namenodes die while the fleet grows, and then a third of the new ones | Every client resumes; no id repeats | `FaultIT`; for store reads, [`chaos run stampede`](earlier-measurements.md#full-scale) | 200 clients, 5 instances; 6,000 and 100, or `-DinstanceCount` |
| Many workers poll a missing path | A writer progresses; no busy namenode is replaced | `VisibilityIT`; for latency, [`bench run --probe-rate`](earlier-measurements.md#large-subtrees-and-overload) | 500 workers |
| The store stops | Operations wait; none is "not found" or an empty listing | `FaultIT`; under load, [`--faults freeze_all_stores`](../docs/chaos.md) | 3 s; 30 s |
| Server clocks are hours apart | A later file is not older, and has the true time | `TimestampScenarioTest`, `OutlyingClockScenarioTest` | |
| Unusual names, such as `a%2Fb`, `t08:15` and emoji | Distinct, and the same in every interface | `OddNamesIT`; `GatewayIT` for escapes | |
| A name that is not UTF-8 | Kept, and [escaped](../docs/mount.md#names) in text | `OddNamesIT`, `MountIT` | |
| Unescaped invalid UTF-8 in a request, a lone surrogate, NUL or 256 bytes | `INVALID_PATH`; nothing changes | `NameIT` | |
| Symbolic links and hard links | Symbolic links are [followed](../docs/client.md#symbolic-links) by clients; hard links have true link counts | `NameIT`, `SymlinkIT`, `FsCommandIT`, `MountIT` | |

## History checker

`io.spatefs.chaos.history.HistoryChecker` searches for an order of the recorded operations that respects real
time and a sequential model of the file system. The model shares no code with the namenode. It checks every status,
id, attribute and listing page, permissions, and the size of a file whose writer follows it through renames. Ids must never repeat.
It also checks where a handle's entry is found, and which pins the collector reads.
A mutation of unknown outcome may take effect once, at any later time, or never.

It does not check file bytes or the order of timestamps. The simulator also checks that no child change time is behind the store or an earlier read. Its cost is exponential in the
number of concurrent mutations, so long runs check disjoint subtrees separately. A search that reaches its bound reports `UNDECIDED`, which the
simulator counts as a failure.

## Simulator

The module `simulation` runs the production `Namenode`, `CoordinatorLease`, `Coordinator` and `ClientCore` in one thread, in
virtual time. The transport, the store and the platform are simulated; `StoreFaultTest` and the chaos controller cover the real ones.

A seed determines everything:

| Part | Drawn from |
|---|---|
| Cluster | 1 to 8 namenodes, up to 3 suspended spares, 1 to 16 partitions, caches from 0 bytes, queues from 4 operations, instance lifetimes from 3 s, retry histories from 1 s, sometimes an imported directory of 150 or 4,400 files |
| Workload | 3 to 10 direct or light clients of up to 3 users, racing every kind of operation on 2 to 4 names, 4 levels deep; in 30% of the seeds they also locate and pin open files; in seeds with zombies, a reader that asks random namenodes |
| Mounts | In odd seeds, 40% to all of the clients have up to 4 workers, a cache of 4 KB to 128 MB, and a model of a kernel's cache whose invalidations can block for a second. Both are read after every mutation. Mounts are frozen, suspended, killed and cut off, but never paused with both clocks stopped |
| Messages | Delay, loss, duplication, resets, one-way cuts, partitions, first attempts held back for up to 4 s |
| Processes | Crashes of namenodes, coordinators and clients; namenodes throttled to a fifth of their speed; freezes between steps and between two clock reads; often just as a commit or a peer message leaves; zombies, which are paused together with other processes and wake without coordinators among stale routing tables |
| Clocks | Skew and steps of up to 5 s, single clocks a year off, a step of all coordinators and its repair, drift of ±2%, both clocks stopped in most freezes of any process |
| Store | Reordered and repeated calls, outages, reads from a lagging replica, commits that land after their writer has crashed |
| Routing | Scaling, and random routing tables that reach only some servers |

Each seed enables a random subset of the faults for 6 simulated seconds. It fails unless all of this holds:

- No production class throws or loops without end.
- Every operation ends within 30 s of the last fault, and every directory can then be read and written.
- Intents, decisions and reclamations disappear. No row is unreachable, and fsck is clean, as it is once a second during the faults.
- The history is linearizable and ends in exactly what the store holds.

Every seed runs all of these checks, with all kinds of operation.
To divide a run among machines, give each its own `--seed`.

### Replaying a failure

```
bin/spate simulate --seed 4711 --trace > trace.txt
grep -E 'FAULT|OPERATION' trace.txt
```

The trace has one line per message, store call, fault and operation, with its time in milliseconds. A seed replays only on
the same commit. A linearizability failure prints the end of the longest valid order, the model's tree at that point, and the operations that cannot come next.

### Scenarios

The `*ScenarioTest` classes script each fault: lost replies, delayed first attempts, expired outcomes, clocks hours apart,
a 20 s zombie, and a rename of a directory that over 400 of 1,000 instances cache while 20 of them are frozen. They also bound stalls, in simulated
time at a 2 ms round trip: 350 ms for frozen sharers and 600 ms for a lost owner.

`LeaseGatePropertyTest` pauses lease holders and coordinators at random, and checks that the receiver of each message has carried out every drop that causally precedes it.
`HorizonRuleTest` and `HorizonServiceTest` have a case for each rule of the horizons.

`RaftSimulationTest` runs the store's Raft code in virtual time: five replicas with lost, late and repeated messages, crashes during writes, an old disk,
snapshots and changes of voters. `-Draft.seed.count=N` and `-Draft.seed.first=N` extend its 200 seeds.

## Models

`models/check` explores each model exhaustively. It then removes each rule, through its `WITHOUT_` macro, and requires a violation.

| Model | Property | Bounds |
|---|---|---|
| `lease.pml` | A revoked generation is not valid until it has dropped the partition | 3 coordinators, 4 renewals, 1 restart |
| `raft.pml` | A store shard has one leader per term and keeps its committed entries, with syncs in the background | 3 replicas, 2 terms, 1 power loss or old disk |
| `pause.pml` | Without any clock, no request is answered from a copy that was revoked before it | 1 namenode, 3 coordinators, 3 renewals with loss, 1 write, 1 request |
| `horizon.pml` | Without any clock, a namenode that still has a revoked copy consumes nothing that follows the revocation | 3 coordinators, 1 restart or eviction, 1 request or 2 hops between peers |
| `invalidation.pml` | A sharer with a valid lease has no outdated copy | 2 sharers, 2 writes, any number of evictions and revocations |
| `grant.pml` | A client's copy under an unexpired lease is current, with an owner that has no clock | 3 coordinators, 1 restart, 2 writes or 2 takeovers |
| `takeover.pml` | Owners, sharers and the store have every acknowledged write | 2 claimants, 1 sharer, 3 epochs, 2 writes |
| `outcome.pml` | An operation takes effect at most once, also if it continues under a new id | 2 ids, 3 attempts of each, 2 takeovers, 1 time repair |
| `removal.pml` | A recursive delete succeeds only while nothing forbids it | 2 writers, 3 rounds, any number of takeovers |
| `confirmation.pml` | No entry is added to a removed directory, with stale copies and no lease | 2 writers, 1 removal, 1 takeover of each partition |
| `split.pml` | A split hides no name, with stale copies and no lease | 2 writers, 1 split, 1 takeover of each partition |
| `listing.pml` | A page of a split directory is atomic | 2 fragments, 4 renames |
| `rank.pml` | Ranked directories form no cycle, with stale copies of their ranks | 3 directories, 2 movers, any number of moves and reductions |
| `rename.pml` | Exactly one of the two names has the entry | 2 intents, any number of takeovers |
| `inode.pml` | A link count is the number of names, and a stat returns one that held during its call | 2 names, 4 changes of each, any number of stats |

## Contract tests

`ContractSuitesIT` runs 18 contract suites, `FileSystemContractBaseTest` and `FSMainOperationsBaseTest`
on the shaded jar and a real cluster (`./mvnw -pl interop -am verify`). Of 371 tests, 301 pass and 70
skip themselves. None is overridden.

| Suite | Skipped tests | Reason |
|---|---|---|
| PathHandle (56) | `testIdent`, `testChanged`, `testMoved`, `testChangedAndMoved`, `testOpenFileApplyRead`, `testOpenFileDelete`, `testOpenFileLazyFail`, each in 8 variants | No path handles: a file cannot be found by its id. |
| Unbuffer (6) | `testUnbufferAfterRead`, `testUnbufferBeforeRead`, `testUnbufferEmptyFile`, `testUnbufferOnClosedFile`, `testMultipleUnbuffers`, `testUnbufferMultipleReads` | A stream keeps its blobs open, so that a deleted file stays readable. |
| Concat (5) | `testConcatEmptyFiles`, `testConcatMissingTarget`, `testConcatFileOnFile`, `testConcatOnSelf`, `testFileSystemDeclaresCapability` | No `concat`: a blob belongs to one file. |
| BulkDelete (3) | `testChildPaths`, `testDeletePathsDirectory`, `testDeleteSamePathsMoreThanOnce` | They need a page size above Hadoop's default of 1. |

The suites Etag, LeaseRecovery, MultipartUploader, SafeMode and StreamIOStatistics test optional
interfaces that are not implemented, and are not run. `HadoopToolsIT` covers `FsShell`, `SharedClusterIT` users and `FileContext`, and `SymlinkIT` links.
