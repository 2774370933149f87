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

The publication also ends the writer, if the write is not a whole number of pages. A wrong prediction costs a commit.

## Link counts

A reply with a lower link count [waits](bug-link-beside-unlink-gives-enoent.md) until the kernel has applied the removals that could lower it again. It waited for all of the mount's, and read `/proc` for each.
The kernel looks up a name just before it removes it, or has it cached, so the mount knows which file a removal concerns.

## The rename lock

A rename between partitions was a series: the invalidation of the source's grants, that of the destination's, the intent's commit and the decision's. Only the decision needs the acknowledgements, so the first three now overlap.
An intent that the coordinator may commit blocks its readers. So a source that still waits for a cache at that time aborts the step, and a frozen mount delays no reader.

The lookup of the destination runs under that lock too. It missed, because a directory that one mount writes and another reads counted as hot for both. Its only writer now gets its ranges, which cost that writer nothing.
