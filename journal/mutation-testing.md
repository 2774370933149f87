# Can the checks fail?

## Problem

A simulator that finds no violation may be unable to find one. So each invariant was removed in turn, by a temporary
patch in a scratch clone, and `spate simulate` ran from seed 1 until it failed. No switch remains in the code.

## Caught by random seeds

At commit f97470d, on 2 threads of a heavily loaded 32-core machine; the seconds include the JVM's start. 37 of these 52 fail
within the 300 seeds of the test suite, so a protocol change needs a run of 10,000.

| Rule | Mutation | Failed check | First seed | Seconds |
|---|---|---|---:|---:|
| S1 | A mutation is acknowledged before its commit | reused id | 2 | 4 |
| S1 | Reads omit the last commit's sequence | history | 4 | 5 |
| S2 | The store applies a commit of an old epoch | history | 29 | 8 |
| S2 | A repeated claim of one epoch counts as granted | orphaned row | 504 | 39 |
| L1 | No lease check | history | 42 | 11 |
| L1 | Caches and ownership outlive their generation | history | 5 | 4 |
| L1 | A lease counts from the grant's arrival | history | 1 | 4 |
| L2 | An expulsion does not wait for grants to expire | history | 1 | 3 |
| L2 | Relayed drops are ignored | history | 1 | 3 |
| L2 | One coordinator's answer completes a query | history | 614 | 32 |
| L2 | One coordinator's grant is a lease | history | 785 | 35 |
| L3 | A restarted coordinator answers at once | history | 635 | 30 |
| L4 | A generation resumes with coordinators that forgot it | history | 18 | 4 |
| L5 | Only the monotonic clock is checked | history | 495 | 32 |
| L5 | Only the wall clock is checked | history | 504 | 32 |
| L5 | Strict mode does not confirm | history | 1,338 | 58 |
| C1 | A write does not wait for ACKs | history | 38 | 11 |
| C1 | The ACK precedes the drop by 1 ms | history | 85 | 7 |
| C1 | Only the first sharer is invalidated | history | 1 | 2 |
| C1 | A locked entry is shared | history | 22 | 5 |
| C1 | A page with a locked entry is shared | history | 1,231 | 59 |
| C1 | Listings are not invalidated | history | 18 | 12 |
| C2 | A reply reveals an entry before it is durable | history | 13 | 9 |
| C2 | The same for a listing | history | 40 | 14 |
| C2 | Another partition resolves through it | history | 85 | 17 |
| C2 | A failed commit is reported as success | history | 103 | 8 |
| C3 | An invalidation does not void a fetch | history | 34 | 9 |
| C3 | A key is shared during its invalidation | history | 38 | 11 |
| C3 | A sharer record is evicted without an invalidation | history | 21 | 8 |
| C3 | A store read overwrites a cached write | directory at two paths | 6 | 2 |
| C3 | A write is evicted before it is durable | history | 10 | 7 |
| C5 | A takeover does not expel the owner | history | 1 | 7 |
| C5 | A takeover does not broadcast | history | 1 | 6 |
| C6 | A handoff omits the sharers | history | 25 | 14 |
| C6 | A handoff hides an unfinished takeover | history | 4,930 | 160 |
| C6 | A handoff does not drain | history | 41 | 13 |
| E1 | Stored outcomes are ignored | history | 1 | 2 |
| E2 | A retry's error is not stored | history | 11 | 2 |
| E2 | The client accepts an earlier attempt's reply | history | 19 | 3 |
| E3 | A first attempt always skips the lookup | history | 1 | 1 |
| E3 | An expired request runs again | history | 56 | 5 |
| Delete | Paths resolve through a directory that is being removed | history | 275 | 33 |
| Delete | Reclamation forgets subdirectories | orphaned row | 7 | 3 |
| Rename | Paths resolve through a directory that is being replaced | history | 386 | 29 |
| Rename | Readers ignore an intent | history | 74 | 10 |
| Rename | A query answers "aborted" and the driver goes on | history | 708 | 28 |
| Rename | A query reveals a decision before it is durable | directory at two paths | 541 | 24 |
| Rename | A decision is dropped before the intent is durably resolved | history | 18 | 6 |
| Rename | Any intent of the rename is taken for the decided one | history | 876 | 30 |
| Rename | The destination is not compared again at the decision | history | 450 | 18 |
| Locks | No wound-wait | no progress | 574 | 20 |
| Cache | A written directory is still assumed empty | history | 1 | 2 |

## Caught by scripted tests

| Rule | Mutation | Failed test | Seconds |
|---|---|---|---:|
| S3 | A restarted replica trusts its disk | `StoreFaultTest.oldDiskDoesNotFormAQuorumWithALaggingReplica` | 9.5 |
| C4 | No ping before the lock | `FrozenInstanceScenarioTest.frozenSharerDelaysWriteButNotReadsBelowIt` | 0.2 |
| L2 | The ACK timeout is 20 s | `FrozenInstanceScenarioTest.lostOwnerStallsItsPartitionsBriefly`, and the run with 1,000 instances | 2.4 |
| Timestamps | Each namenode uses its own wall clock | `TimestampScenarioTest.laterFileIsNotOlderWithServerClocksHoursApart` | 0.2 |
| Rename | The destination's error counts although the paths changed meanwhile | `RenameScenarioTest` | 0.1 |

## The faults read in λFS's code

These come from reading that code, not from running it.

| Fault | Mutation above |
|---|---|
| The ACK is sent before the entry is dropped | C1, the ACK precedes the drop |
| A value read before an invalidation is cached after it | C3, a fetch is not voided |
| Only one of the deployments that cache an ancestor is invalidated | C1, only the first sharer |
| An instance that joins during a write is not awaited | C3, a key is shared during its invalidation |
| Cached objects are edited before the commit | C2, an entry is revealed before it is durable |
| A cache hit checks no lease | L1, no lease check |
| The ACK timeout is 20 s | L2, scripted |
| A subtree lock is not fenced | Spate has no such lock. The nearest: S2, an old epoch commits; Rename, the driver goes on |
| Every retry runs again | E1 |
| A failed commit is reported as success | C2 |

## Survivors, and what they changed

The first pass ran 2,000 seeds per mutation. Five were not caught for their own reason. Three of those "failed" only with stalls, at about the rate
of the unmutated code of that time, so the kind of failure has to be read, not just counted.

| Survivor | Why | Change |
|---|---|---|
| L3 | Needs a cut-off namenode, a fast restart of a majority and a takeover within one lease | One compound fault; restarts from 10 µs |
| One coordinator completes a query | Needs a coordinator that has just forgotten a valid lease | The same fault |
| Lease counted from arrival | A delayed grant was always followed at once by one with the drop | A fault that delivers old grants and withholds newer ones |
| Intent id unchecked | Needs a duplicated request and a late decision | Duplication of up to 20% of messages |
| Stale destination error | Needs four specific operations inside one rename; it also survived 6,000 seeds | A scripted scenario |

Later, freezes were made to stop only the monotonic clock in some seeds: until then no seed depended on the wall clock check.
The 5% drift margin has no mutation.

## Later shortcuts

| Mutation, against 1,000 seeds | Caught by |
|---|---|
| An expelled sharer stays exempt from invalidation after it fetches again | Seed 61 |
| It is exempt as soon as its expulsion begins | Seed 852 |
| Memoized paths are used while a dropped partition is being freed | No seed, because a simulated cache is freed in one pass; `PathMemoTest` was added for it |

## Paused machines (L5, L7)

"Property" is `LeaseGatePropertyTest`, "cases" is `LeaseGateTest`, and "unit" is `SendTimeVerifierTest`. The seeds are the first failures among the test suite's 300, at commit 6eca194. Four mutations survived the first two tests, and the unit test was added for them.

| Mutation | Caught by | Also |
|---|---|---|
| No gate | Property, cases | Seed 16 |
| Client requests are not gated | Property, cases | Seed 16; `WITHOUT_CLIENT_PROOF` |
| Peer requests are not gated | Cases | Seed 200; `WITHOUT_PEER_PROOF` |
| Peer replies are not gated | Cases | |
| Acknowledgements are not gated | Property, cases | |
| Handoff replies are not gated | Cases | |
| Any confirmation releases a held message | Property | `WITHOUT_LATER_RENEWAL` |
| An anchor is used before a later renewal is confirmed | Property | Seed 32; `WITHOUT_CONFIRMED_ANCHOR` |
| The anchor with the lowest bound is kept | Cases | |
| Upper bounds have no drift margin | Property | |
| The horizon omits client requests | Property | `WITHOUT_REQUESTS_IN_HORIZON` |
| The horizon omits peers' horizons | Property | `WITHOUT_PEERS_IN_HORIZON` |
| The expiry on a coordinator's clock counts from the confirming grant | Property | `WITHOUT_EARLIER_GRANT` |
| The clocks of a coordinator and its predecessor are compared | Property | |
| The expiry need not be known on a majority of the clocks | Property | |
| An expulsion does not wait for a renewal | Cases | |
| A listing of holders does not wait for a renewal | Cases | |
| A client on the namenode's machine counts as proof | Cases | |
| A client's clock ignores its wall clock | Cases | |
| A request without a clock value is accepted | Unit | |
| A peer message without a horizon is accepted | Unit | |
| A horizon value that is replaced after a restart is forgotten | Unit | |
| An old grant extends the horizon | Unit | |

The durability check was tried with zombies and stopped clocks of all processes forced on in every seed. Without the gate, the fences of L7 alone passed 5,000 seeds. Without both, 4 of the first 62 seeds lost an entry.

## Filters of names and paced reads

Each mutation ran against the tests of its module. The first three also fail the suite's random seeds, at seeds 14, 14 and 10.

| Mutation | Failed test |
|---|---|
| C7: a write does not add its name | `CachedDirectoryTest`, `DirectoryFilterTest` |
| C7: a scan ignores cached writes | The same |
| C7: a full page covers the rest of its range | The same |
| C7: a write is evicted during a scan | The same |
| C7: a segment answers past its end | The same |
| C7: overlapping scans are not clipped | `CachedDirectoryTest` |
| C7: a fenced scan is used | `DirectoryFilterTest` |
| No rebuild; no memory bound; busy segments are evicted; idle ones are not; no limit on scans; eviction drops a filter in use | `DirectoryFilterTest`, one test each or more |
| Misses start no scan; a handoff omits the filter | `HotDirectoryScenarioTest` |
| A handoff's filters are unbounded | None; a test was added to `DirectoryFilterTest` |
| The window never grows; no average backlog; no age from the client; only by age; only by backlog | `ReadCongestionTest` |
| The window never shrinks | None, because it also stops growing; a test with a node that slows down was added |
| Urgent reads share the ordinary window | `RemoteStoreWindowTest` |
| The thread limit never falls | `ReadPoolTest` |
| PostgreSQL reports no queueing delay | `BatchWorkerTest` |

## Fences, outcomes, recursive deletes and links

At 2e86f16, against the directed tests and up to 3,000 random seeds. A dash means that no seeds were run.

| Rule | Mutation | Failed test | First seed |
|---|---|---|---:|
| L7 | Each of the three fences is removed | `ReplacedOwnerScenarioTest`, one case each | – |
| E1 | An outcome's key has no user | `RetryScenarioTest` | – |
| E3 | An idle partition keeps its outcomes | `RetryScenarioTest` | – |
| D1 | No flag is cleared | `OperationRulesTest` | 6 |
| D2 | No write is announced | `RecursiveDeleteScenarioTest` | 1,747 |
| D2 | An announcement outlives its round | Added | 2,299 |
| D2 | A mode change is not visited again | Added | 1,747 |
| D2 | A move within the tree is not visited again | Added | None |
| D3 | An obstacle whose proof failed is dropped | Added | None |
| H1 | Reclamation does not count a link as removed | None | 23 |
| H1 | Any unlink removes the inode | `OperationRulesTest` | 9 |
| | Owners evict the sharer records of a waiting operation | `DeepPathScenarioTest` | None |
| | The cache evicts pinned directories | `DeepPathScenarioTest` | 6 |

The simulator's trees are so small that a visit is over before most writes can race it. The four added cases, in `RecursiveDeleteRaceScenarioTest`, withhold the visit's messages instead, and each fails with its mutation.
