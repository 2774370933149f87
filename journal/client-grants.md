# Grants to client caches

## Problem

Every path component of every system call on a mount was a request, 8 per call in the `tasks` workload. A cache had to end that without ever being stale, and a frozen mount could delay a write by at most a second.
This page is about the servers' side. The rules are M1 to M4 in [invariants.md](invariants.md#client-caches).

The first version, in af1979db, never reached main. It trusted the namenodes' clocks, stalled writes for up to 950 ms after an owner froze, and cost most `mkdir`s a second commit. The second keeps its tables and replaces its leases.

## Who grants

Only the second option was built. The comparison is on paper.

| | Home instances, which share entries on behalf of their mounts | **The partition's owner**, with one lease per client and instance | The owner, under one lease per client from the coordinators |
|---|---|---|---|
| A miss | Two hops | One | One |
| A mount's own write | The owner invalidates the home, and the mount fetches the result through it | The request releases the old copies, and the reply has the new ones | The same |
| Renewals | One per mount | One per mount and instance in use | Three per mount, all at the coordinators |
| A takeover | Waits for a lost home's lease | Waits for the lost owner's leases | Needs an acknowledgement of every active mount, or its expiry |
| New machinery | A second kind of instance | A timestamp per instance at the coordinators | Drops and horizons for clients |

The argument against the owner was that a thousand mounts cannot renew with every instance. They need not: a grant survives the expiry of its lease, so a client renews only on a hit, at most once in about 230 ms per instance.
By calculation, 1,000 mounts then send an instance at most 4,300 renewals a second, which share its paced queries. Only the owners of the top of the tree get that many.

## The choke point

`OwnedPartition.apply` is the only function that changes an entry, and it has two callers. Both follow `LockSet.prepareWrites`, which invalidates the grants.

| Writer | Why no grant is outdated |
|---|---|
| Every client mutation, content commits and the collector's repairs included; a peer's flags, ranks, watch ids and splits; the reclamation of links | `OwnerTransaction.commit`. A change that no client can see, such as a rank or a writer's registration, invalidates nothing |
| A step: the other name of a rename or link, or a link count | Invalidated before its intent is stored. Its locks then stop grants of the name, and of the directory's ranges and time. A later owner restores those locks before it serves |
| Reclamation of a deleted tree, inline or in the background | Its top entry was invalidated, and no copy counts without its path |
| Online import | Client mutations |
| Bulk import, restore, time repair | No namenode serves meanwhile. One that was paused ends its generation or exits before it is confirmed again, which invalidates everything. `OfflineStore` waits out a cache lease after it has found the coordinators stopped. At first it waited only for a namenode's lease, which is shorter |

## A woken owner

| Option | Verdict |
|---|---|
| Limit the lease by the owner's own lease | The first version. An owner whose clocks stopped extends the leases of a partition that it has lost |
| The grant carries the owner's horizon, and the client verifies it | Safe for a tentative read. But the coordinators then do not learn of the lease, so a successor must assume one that began at its revocation: 225 + 480 ms after a freeze |
| **The owner confirms every request that asks for a lease** | Chosen. Most requests of a caching mount are mutations, which wait for that anyway. The client needs no rule. A busy client's misses lose the parallel query |

## The takeover

| How the successor learns that it must wait | Verdict |
|---|---|
| Always wait | Slows the failover of clusters without mounts |
| A flag in the partition's header | The first version. A new directory usually starts in a partition without the flag, so `mkdir` paid a commit for it. Commits per task rose from 7.0 to between 7.6 and 8.0 |
| Ask the live holders | The successor would need their ids, which is a commit per client and partition, and a frozen one would still cost the whole wait |
| **The confirmation's query names its instance, and each coordinator keeps the time** | Chosen. No commit and no message is added, and the wait counts from the last lease and not from the revocation, so it overlaps the detection of a freeze |

The first version had rejected the last option, because coordinators forget, and because a second takeover revokes only the first successor. Each needs one rule: a restarted coordinator assumes a lease at its start, and a successor that inherits leases
has itself recorded before it claims. Two cheaper variants failed on paper, as three majorities need not share a member. One let the coordinators copy the record to the partition. The other read the records after the revocation, from any majority;
`grant.pml` shows that one as `WITHOUT_DROP_BEFORE_REPORT`.

In the simulator, with a 2 ms round trip and a lease that began just before the fault:

| Fault | A write of the cached key takes |
|---|---|
| The owner is killed | 500 to 505 ms |
| The owner freezes, with any of its clocks stopped | 499 ms |
| The holder is silent, or is killed | 521; 507 ms |
| The owner is killed when its holders have been idle for 650 ms | Under 300 ms, as without caches |

The first draft of the lease had 800 ms, which would break the 600 ms bound of a failover. With 480 ms a takeover has 120 ms for everything else.

With real processes on four overloaded cores, `chaos run random --rate 50 --faults kill_instance,freeze_instance` had median stalls of 525 ms after 5 kills and 499 ms after 3 freezes, against 508 and 374 ms without caches.
Both modes had one stall near 2 s, each time with a successor that was still starting. An earlier pair of runs with up to 7 instances had 696 and 1,977 ms against 477 and 816. After it, the thousands of partitions of a takeover
were made to share one timeout, which every lease grant had checked once each, and the warm-up got grants. Whether that explains the difference is unknown. The bound has not been measured on a quiet machine.

**The coordinators' clocks.** Each lease grant carries its coordinator's monotonic clock. An event is marked with the sequence of the next renewal, and its age is the median of the three differences since then. That adds up to one
renewal interval to the wait for a silent holder, and no message. A takeover sends a renewal at once, so it loses nothing.

The first version shortened each extension to end 500 ms after the oldest unacknowledged invalidation, by the owner's clock. Now a lease is whole or 0, and the owner's clock only decides when to refuse it.
So a holder that renews without acknowledging delays a write by 635 ms in the simulator, against under 530 ms then.
An earlier plan was to extend always, and let the client drop invalidated copies first. But a kernel's pages are dropped asynchronously, so each layer of the mount would have needed that rule too.

## Keys that change often

A grant of a key that is about to change only delays its writer. The first rule refused a key or a directory after 16 changes without a pause of 250 ms, unless one client had made them all. But the kernel asks for a directory's time
in each path walk, and a task and its engine together make 16 changes in the task's own directory. That then cost 17 requests per task.

Now only a change that another cache has asked about counts, and a hot directory's time goes to a cache that asks twice between two changes of others. Such a cache would have had a hit, so the rule costs at most one invalidation per two reads.
A cache that has recently been late is excluded, or it could delay every write. A first attempt counted invalidations instead, and one holder of a range then made the directory hot by itself.

| `tasks` on two mounts, two instances, four overloaded cores; one run each | Requests per system call |
|---|---|
| No cache | 7.7 |
| 16 changes, 8 workers | 0.605 |
| Conflicts and repeated readers, 8 workers | 0.562 |
| The same a few commits later, 3 and 16 workers | 0.496, 0.501 |

The two changes of the rule were not measured separately. In a trace of the last run, a task of 149 calls sent 44 mutations, 17 opens or lookups, 11 requests for a time and one listing. The times were granted.
The owner of a new directory's entry cannot grant it as empty if its children are at another instance, and a rename's reply cannot grant a destination in another partition. Each of those costs a request.

## Bounds

With one LRU list, a client that scans a large tree evicts the grants of all others. A fixed limit per session would waste memory on an instance with two mounts. So the largest session loses its oldest directories, which needs no setting.

## Measurements of the first version

From one machine at a load of about 30, with two instances. Four Java clients ran 8,000 tasks in 32 shared directories. A task's 7 mutations and 18 other calls took 8.5 requests and 0.24 to 0.36 renewals.
The namenodes used 1,761 and 1,600 µs of CPU per task, against 1,950 and 1,875 µs without caches.

## What was wrong at first

- A split invalidated only listings and times. An absent name could then be created in another fragment, and stayed absent in a cache. Two of 1,000 simulator seeds found it.
- A write invalidated clients and sharers at once. A frozen mount that had cached a renamed directory would have stalled all traffic below it. Clients now come first.
- The wait for an invalidation counted as a pause between changes. A client that always acknowledged late therefore never made a key hot, and delayed all of 400 writes in the simulator. It now delays 16.
- Only a `mkdir` whose children were at the same instance granted the new directory as empty, so each create in another one cost a lookup. Any cached directory of up to 32 entries now comes whole.
- A page of a growing directory had no grant, so `ls -l` sent a request per entry. Its entries are now granted singly, which additions do not invalidate.
- Acknowledgements were cumulative. A kernel blocks an invalidation while a rename holds the directory, and the rename's own invalidation then queued behind it until the lease expired. Each write now has a message and an acknowledgement of its own.
  For the same reason a release exempts the writer in every partition, an evicted directory keeps its records until the acknowledgement, and a split ends the grants before it locks anything.
- The records of a deleted directory were dropped at the decision. If that commit was lost with the partition, its children were never invalidated. They now stay until it is durable.
- A user who may list a directory but not search it was granted its entries' attributes, which a listing now withholds.

## Checks

Each of 30 rules was removed in turn. The first tests missed nine, among them all four of a split. With eight more tests, each fails one in `GrantScenarioTest` or `CacheLeaseScenarioTest`.

## Rejected

- **Reporting a busy directory's time as "the present".** The first version did, which saved a request per stat, but the time could be 250 ms ahead of the stored one. A time is now exact or not granted.
- **A caching client in the spares' training.** Without it, a trained instance of the first version spent 1.1 s compiling during its first 2,000 caching tasks, against 0.3 to 0.5 s with it, in one run of each of three variants.
  But the training's takeovers then wait for client leases, and it took 20 to 24 s instead of 18 s. Only the brief warm-up runs grants.
