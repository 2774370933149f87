# Concurrent mutations through a mount

**Problem.** With 32 workers, `tasks` ran 64 times a second on a new cluster and 95 when warm, against a target of 130. Without the cache it ran 23.
A task took 335 ms, of which its serial mutations took 220: 6 to 8 ms each, against 2.2 ms with one worker. Nobody knew why.

## Where the time went

Temporary timers, in every process of a warm cluster with 10 instances, on 32 cores that ran nothing else. The rate was 86 tasks a second, so a task took 372 ms.

| For each task | Count | Each, ms | Total, ms |
|---|--:|--:|--:|
| Mutations, from the client's loop to their reply | 35 | 3.7 | 130 |
| Of that, the confirmation; the invalidation of the other mount; the commit | | 0.4; 0.8; 1.5 | |
| A change waits for the publication of the user's writes, mostly those of other jobs | 26 | 3.0 | 78 |
| Reads that miss the cache | 32 | 1.2 | 38 |
| A lower link count waits for the mount's pending removals | 3.8 | 8.0 | 30 |
| A guarded name | 3.2 | 1.5 | 5 |
| The rename between directories, which holds the kernel's rename lock of the whole mount | 1 | 10.1 | 10 |

The last row is a limit of its own: it held the lock for 87% of the time, not counting its lookups.

Switches then alternated every 3 s in one cluster of 9 instances. Two are unsafe, and only bound a gain.

| Switch | Tasks a second |
|---|---|
| None | 94, 92 |
| No `ProposalPacer`; no `CommitPacer`; no `FlushScheduler` rounds; no pacing of the confirmations | 92, 93; 93, 94; 93, 90; 94, 95 |
| None of the four | 96, 95 |
| No confirmation before a request (unsafe) | 95, 103 |
| No wait for other publications (unsafe) | 103, 114 |
| All of these | 118, 128 |

**The guess that pacers or the confirmation were the cause was wrong.** So was the guess of too many instances: two ran 83 tasks a second from the 10th to the 30th second, and nine ran 80. Mounts without the optimizing compiler ran 69.

## Other jobs' writes

A change must follow all of its user's writes that have returned, and the mount [cannot tell](markers-and-other-files.md) which of them it depends on. With 32 jobs some file is always being published, so each change took two commits in series.

| Option | Verdict |
|---|---|
| Order only the writes of the same job | Breaks the promise for a marker that follows a message through a pipe. |
| Start the publication at the write | Changes arrive every 0.3 ms, so they already do that. |
| Send the change at once, and let it commit when the publications have ended | Hides only the confirmation and the invalidation, and holds locks meanwhile. |
| **Publish the write before it returns** | Chosen. No change can depend on a write that has not returned, so none waits for it. |

The writer then waits for one publication, which its `close` would have done anyway. Otherwise each change that starts meanwhile waits for half of one, and about as many start as are running. So the rule applies from two running changes on.
A stream would get one write for each commit, so a write that follows another within the time of a publication stays buffered. An append qualifies only if its request is the whole call.

At first the publication also ended the writer, if the write was not a whole number of pages. That is the first line of every redirected output. Until such a descriptor had registered again, it could not follow a rename
through a freeze longer than the outcomes' retention, so its later writes failed. The writer now stays, and ends with a [deferred close](two-commits-per-file.md#an-empty-file), which costs a request and no commit.
The rates in this file were measured before that.

## Link counts

A reply with a lower link count [waits](bug-link-beside-unlink-gives-enoent.md) until the kernel has applied the removals that could lower it again. It waited for all of the mount's, and read `/proc` for each.
The kernel looks up a name just before it removes it, or has it cached, so the mount knows which file a removal concerns.

## The rename lock

A rename between partitions was a series: the invalidation of the source's grants, that of the destination's, the intent's commit and the decision's. Only the decision needs the acknowledgements, so the first three now overlap.
An intent that the coordinator may commit blocks its readers. So a source that still waits for a cache at that time aborts the step, and a frozen mount delays no reader.

The lookup of the destination runs under that lock too. It missed, because a directory that one mount writes and another reads counted as hot for both. Its only writer now gets its ranges, which cost that writer nothing.

## What each change gained

Nine instances on 32 cores, with the timers. Each change was switched off alone for 3 s, in two warm clusters. Two passes of the same code differ by up to 5%.
A third cluster lost a third of its CPU time to the host, and is omitted. The switches `Recall` and `Read first` were on, and are described below.

| | Tasks a second | The rename between directories, ms |
|---|---|---|
| **All changes** | 99, 104; 109, 108 | 7.6, 7.2; 6.8, 6.8 |
| None | 90; 92 | 10.1; 9.2 |
| Without the publication before a write returns | 94; 97 | 9.4; 9.2 |
| Without the selection of removals | 100; 107 | 7.0; 6.7 |
| Without the overlap of a step | 104; 111 | 8.5; 8.4 |
| Without the ranges of a sole writer | 97; 109 | 7.6; 7.2 |
| Without `Recall` | 103; 104 | 7.0; 6.9 |
| Without `Read first` | 99; 111 | 7.5; 6.7 |
| Without the request loop's spin | 108; 113 | 7.1; 6.8 |
| Without the four pacers | 104; 114 | 7.0; 6.6 |

Only the first change gains beyond the noise by itself. A change now waits 0.1 ms for other files instead of 3, but a task's ten writes take 48 ms, where its writes and closes took 27.
**The selection of removals gained far less than the 30 ms that the timer had shown.** The overlap does not raise the rate yet, but without it the rename lock would be busy for 93% of the time.

On a new cluster, from the 10th to the 30th second, the rate rose from 74 and 80 to 96. With the default fleet, whose training ran during the first seconds, one run had 87.
Mounts with `CompileThresholdScaling=0.2` and the parallel collector had 101 in one run. The first 10 s run at half the rate in every variant.

- **The spin** took 8% of the mounts' CPU time, and keeps the other threads from reading. It now runs only beside at most three callbacks. That rule was not timed; the row above is its bound.
- **`Recall`** invalidated a small directory as a whole at the second change that its holder had not asked about. Of a task's 35 mutations only 10 then waited for an invalidation, but the rate did not change. It was removed.
- **`Read first`** made a thread read the device once before it waits in epoll. It was removed.

## What remains

**The target of 130 is missed.** A warm task takes 305 ms: 36 mutations of 4.5 ms, 33 misses of 1.8 ms, and 7 ms at guarded names. A commit takes 1.7 ms, against 0.9 on an idle cluster.

- An `rmdir` of a directory whose children are in another partition takes 7 ms, probably for the commit that proves it empty (L7).
- A miss of a directory's time precedes the miss of the name in it: 13 for each task.
- The mounts' profile is flat. The largest parts are the waits in epoll with 12%, and the callers' groups from `/proc` with 6%.
- The worst-window p99 of writing calls did not improve. It was 61 to 76 ms in runs that include the cold first 10 s, and 97 ms with the default fleet.
