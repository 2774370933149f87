# Grants to client caches

## Problem

Every path component of every system call on a mount was a request. A cache had to end that without ever being stale, and a frozen mount could delay a write by at most a second.
This page is about the servers' side. The rules are M1 to M4 in [architecture.md](../docs/architecture.md#client-caches).

## Who grants

Only the second option was built. The comparison is on paper.

| | Home instances, which own no partition and share entries on behalf of their mounts | **The partition's owner**, with one lease per client and instance |
|---|---|---|
| A miss | Two hops | One |
| A mount's own write | The owner invalidates the home, and the mount fetches the result through it | The request releases the old copies, and the reply has the new ones |
| Renewals | One per mount | One per mount and instance in use |
| A cold path | One request | One per instance on the path. A kernel asks for one name at a time anyway |
| New machinery | A second kind of instance, with its own leases, autoscaling and failure detection | A flag in the partition's header |
| A lost instance | A home stalls its mounts' keys, and all takeovers, for its lease | An owner's flagged partitions accept no write for a client lease |

The argument for homes was that a thousand mounts cannot renew with every instance. They need not: a grant survives the expiry of its lease, so a client renews only on a hit, at most once in about 230 ms per instance.
By calculation, 1,000 mounts then send an instance at most 4,300 renewals a second. With 600 instances that is reached only by the few that own the top of the tree. Elsewhere a renewal replaces the lookup that the hit would have sent.

## The lease

The first draft had 800 ms. A successor cannot ask a dead owner's clients, so it waits for their leases, and that would have broken the 600 ms bound of a failover. With 500 ms a kill fits.
A freeze adds the owner's own 250 ms, so a client lease is also limited to 280 ms past that lease, and a revocation reports whether it ended by expiry.

**The price:** with caching clients, the writes of a killed owner's partitions stall for at least 500 ms, against a median of 156 ms without. Reads do not wait.

| How the successor learns that it must wait | Verdict |
|---|---|
| Always wait | Slows the failover of clusters without mounts |
| The coordinators record which instances grant | They forget on a restart, and a chain of two takeovers needs a rule of its own |
| **A flag in the partition's header** | Chosen. The claim returns it. A partition's first grant costs one commit, which overlaps with the read; after 50 ms the read is answered without a grant |
| Store the clients' ids, so that they can report to the successor | Not built. It would shorten the wait after a kill, for a commit per client and partition |

A handoff has no such stall. The owner invalidates the partition's grants as soon as the routing table moves it, and keeps serving until that is done.

## Measurements

All are from one machine that other jobs kept at a load of about 30, with two instances.

Ten times, one mount cached a directory and another ran `mkdir` in it:

| The first mount | The `mkdir` takes |
|---|---|
| Runs | 10 to 18 ms |
| Has just been stopped by `SIGSTOP` | 458 to 498 ms |
| Is still stopped | 10 to 19 ms |

After `SIGCONT` its first calls saw both new names, each time.

Four Java clients ran 8,000 tasks in 32 shared directories. A task made a directory, created and renamed three files, and listed it, with a lookup before each mutation and a stat of the parent after it.
With caches, its 7 mutations and 18 other calls took 8.5 requests and 0.24 to 0.36 renewals. In the last two of three alternating pairs of runs, the namenodes used 1,761 and 1,600 µs of CPU per task, against
1,950 and 1,875 µs without caches. The first pair was dominated by compilation. Commits per task rose from 7.0 (once 7.6) to between 7.6 and 8.0, which is consistent with setting and clearing the flags of 8,192 partitions in such short runs.

## What was wrong at first

- A split invalidated only listings and times. An absent name could then be created in another fragment, and stayed absent in a cache. Two of 1,000 simulator seeds found it.
- A write invalidated clients and sharers at once. A frozen mount that had cached a renamed directory would have stalled all traffic below it. Clients now come first.
- The wait for an invalidation counted as a pause between changes. A client that always acknowledged late therefore never made a key hot, and delayed all of 400 writes in the simulator. It now delays 16.
- Only a `mkdir` whose children were at the same instance granted the new directory as empty, so each create in another one cost a lookup. Any cached directory of up to 32 entries now comes whole.
- A page of a growing directory had no grant, so `ls -l` sent a request per entry. Its entries are now granted singly, which additions do not invalidate.
- Acknowledgements were cumulative. A kernel blocks an invalidation while a rename holds the directory, and the rename's own invalidation then queued behind it until the lease expired. Each write now has a message and an acknowledgement of its own.
- Reading the code after that showed more such cycles. A write waited for its own mount's part of an earlier invalidation, for the eviction of its whole directory, and for a split that was waiting for clients.
  Now a release exempts the writer in every partition, an evicted directory keeps its records until the acknowledgement, and a split ends the grants before it locks anything.
  After these changes, no invalidation waited for a lease in 30,000 operations of `pipeline`, `snakemake`, `spark-v1` and `cromwell` through two mounts.

## Rejected

- **Storing the time that a hot directory reports.** All interfaces would then agree, but a read would become a write. A caching client's time can instead be up to 250 ms ahead of the stored one.
- **A caching client in the spares' training.** Without it, a trained instance spent 1.1 s compiling during its first 2,000 caching tasks, against 0.3 to 0.5 s with it, in one run of each of three variants.
  But the training's takeovers then wait for client leases, and it took 20 to 24 s instead of 18 s. On a busy machine it reached its time limit after 875 to 984 of 1,500 tasks. Only the brief warm-up runs grants.
