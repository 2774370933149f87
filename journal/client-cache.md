# The client's metadata cache

Through a mount, every name of a path was a request, and a stat at depth 8 took 4 ms. This entry covers the client library: the package `client.cache`, which
holds the copies that owners grant. All times here are from one machine of 32 cores that other work saturated, so the request counts are more reliable than the times.

## What is cached

| Option | Result |
|---|---|
| Replies, keyed by request, each with the keys that it depends on | Not built. It needs no permission logic, but a listing could not answer a stat, a mutation could not update anything, and each user would have separate copies. |
| Entries by directory id and name, with a walk from the root | Chosen. The client checks search and read permission itself. It answers only successes and `NOT_FOUND`, and leaves other errors to a namenode. |

Opens are the exception: they have content keys, so they are kept per acting user, below their entry.

The walk is needed even if the caller has the parent's handle, because a recursive delete invalidates only its top entry.

**Complete directories.** A fragment has a set of name ranges in which every existing name is cached. An invalidation cuts one name out of the ranges, and a grant of that name closes the gap.
The first design kept an "unknown" marker per name instead. It failed on paper for split directories: the client cannot tell which fragment a name belongs to, so it could not tell which later page clears the marker.

**Own mutations.** The client predicts the keys that a mutation writes, drops them and names them in the request, which saves the invalidation's round trip. A grant of such a key to an overlapping request is void.
A set of voided keys per request would be quadratic in the requests in flight, so the last 4,096 releases are kept with counter values.

**Exports.** The keys that a kernel may hold are in a graph of their own, with edges from ancestors. Keeping that state in the copies would have made an eviction wait for the kernel.

**Bound.** Whole directories are evicted, least recently used first. Each walk touches the ancestors, so those go last. The estimate matches the heap:

| Change | Estimate | Heap after a full collection |
|---|---|---|
| 10,000 opens with handles are added | 3.09 MB | 3.15 MB |
| A directory of 100,000 entries is dropped, while up to 5,000 small ones are added | −27.2 MB | −26.8 MB |
| That directory is added | 29.5 MB | 12.5 MB; unexplained, but the same process had just created the files |

**One lock.** A hit takes the cache's monitor. In a profile of a mount that copied 68,000 entries and then listed and read them, 41% of the Java samples had a frame of this package, the sending of requests and the kernel's notifications included.
About 60 waits for the monitor exceeded the profiler's threshold in 9 minutes, the longest 57 ms.
That profile misled. On a 4-core machine with 500 worker threads, 796 waits exceeded it in 20 s, and only 47 of them overlapped a collection. Replies are now built and requests sent outside the lock, a walk uses a hash
index of subdirectories, and an export reuses its ancestors' nodes. Together these reduced the CPU time of a hit and its export, at depth 9 over 2,000 paths, from 5.2 to 8.3 µs to 4.1 to 4.4 µs. They were not measured separately.
Four threads made 37,000 to 73,000 hits a second before and 49,000 to 57,000 after, at a load average of 70, which shows nothing. The lock remains a limit; finer locks were not built.

## Renewals

A timer that renews every session used in the last second would send up to 4 renewals a second for each pair of a mount and an instance, whatever the mount does. Only a use renews instead, after half of the lease, so an idle
client sends nothing. A read under an expired lease goes to the server at once while the leases on its path are renewed, so no read ever waits for a renewal or needs a timeout for one.
A kernel asks one name at a time, which would cost a round trip for each after an idle period. The first use of an expired root therefore also renews the 16 sessions that were used last.

## Prefetches

An answer needs its ancestors, which may be at other instances.

| Policy | Requests per stat of a new path | Requests in 5,000 stats of one path by a new client |
|---|---|---|
| Fetch them after the first miss; wait 250 ms after a reply without a grant | 1.71 to 1.80 | 600 to 950 |
| Fetch them after the second miss of a key; back off from 2 ms to 1 s | 1.00 | under 25 |

The first column changed through the second miss, and the second through the backoff. The wrong guess was that a reply without a grant means a hot key. A new client's first request to an instance is also relayed, and gets none.

A page that was not granted whole, because of one remote inode or a recent change, at first left all its names unexportable: `ls -l` of 10,000 entries took a request for each. Its entries are now matched with the copies one by one.

The `pipeline` workload on one mount sent 18,100 requests for 19,800 operations, of which about 1,600 were reads and about 50 followed an expired lease. Renewing ahead of use was therefore not built. Two changes address the largest
groups of reads, which asked for a directory's time: it is prefetched after a rename into another partition or a mkdir there, and it is estimated during the client's own next change of the directory.

The estimate first used the clock offset of the reply that allowed it. A slow reply then put a directory's time up to 122 ms in the future. It now uses the fastest recent reply, and none that took over 20 ms.

## The Java client and Hadoop

One thread, three instances on loopback, a new client for each run, and three alternating runs after three warm-up runs. The table has 50 directories of 20 files. A task writes a file in a new attempt
directory, makes three status calls and renames the directory, alternately on two clients.

| Workload | `client.cache=false` | `true` | Requests with the cache |
|---|---|---|---|
| Repeated stat at depth 8 | 129, 170, 266 µs | 3.5, 2.0, 1.8 µs | none |
| Stat of a new path | 415, 319, 331 µs | 866, 429, 348 µs | 1.00, as without |
| Create and delete | 4.5, 3.7, 3.4 ms | 3.9, 4.4, 3.2 ms | 2.01 instead of 3 |
| Hadoop: first glob of the table, then each file's status | 268, 237, 321 ms | 49, 43, 32 ms | 101 instead of 1,101 |
| Hadoop: repeated glob | 24, 24, 22 ms | 2.5, 2.2, 1.7 ms | none |
| Hadoop: a task's commit | 12.1, 13.8, 12.6 ms | 13.1, 12.1, 10.9 ms | 3.01 instead of 5, and 0.07 renewals |

Readers that return to their paths gain 5 to 100 times, and tasks gain nothing measurable. The cost shows under faults, in one run each of
`chaos run random --duration 30s --rate 300 --race-groups 3 --fault-duration 1500ms --fault-interval 1500ms` with these four faults. The run without caches came second, so it may still have waited for flagged partitions.

| Longest stall after | Without caches | With caches |
|---|---|---|
| A client is killed, or frozen | 29, 34 ms | 488, 507 ms |
| An instance is killed, or frozen | 567, 774 ms | 597, 815 ms |

Executors are killed routinely, and most of them read each path once. The cache is therefore an option of the Java client and Hadoop, and off by default. The load generator's native workers do not use it, and that was not measured.
The gateway does not use it either, because it has a client for each of up to 256 tokens.

## What the simulator found

Odd seeds run mounts with a model of a kernel's cache. Repeating earlier reads at random gave 25 hits a seed, and 2 of 1,000 seeds failed. Probing both caches right after every mutation gave 47 hits a seed, and the same defect failed 10 of 2,000.

- A split left the grants of absent names at the base, and another fragment then created the name without an invalidation. A split now invalidates all grants (M4).
- The sequential model ignores child change times, so they are now compared with the store's commits. The estimate for a hot directory was behind by 0.2 to 11 ms in 9 of 2,000 seeds. It is now at least the last timestamp that the client has seen,
  and each later answer is greater than every estimate, so that no change is hidden. It can still lag by a step or the drift of fleet time, and is checked only in seeds without those.
- The first version of that check was wrong: an intent advances the time before that is stored with the directory.

Each rule was removed in turn, with up to 1,500 seeds:

| Removed rule | First failed seed |
|---|---|
| An invalidation cuts its name out of the ranges | 1 |
| An export depends on its ancestors | 1 |
| A released key's grant is void; the same for a name in a range | 5; 23 |
| A lease counts from the request, and not from the reply | 5 |
| An invalidation drops a time | 5 |
| A split directory needs all fragments | 23 |
| Search permission | 43 |
| The acknowledgement waits for the kernel | 61 |
| An explicit mtime ends the estimate | 149 |
| An invalidation after a gap is not applied | 437 |
| A new owner's grant drops the copies of the earlier one | 1,195 |
| An abandoned mutation changes the cache's id | None; a case was added to `MountFaultScenarioTest` |
| A grant after a gap extends no lease | None; the owner limits that lease too (M2) |
