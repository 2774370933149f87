# One client session

## Problem

Writers, pins, locks and handles each had their own expiry. All writers of a file were in its entry, and all its locks in one row, so each change rewrote them all: 3,000 appenders stored 226 KB per append,
half of 10,000 failed, and locks were refused above 4,096. An idle writer cost a commit a minute, a held entry a request a minute, and a user with locks a commit every 2 s. The rejected options below were rejected on paper.

## Renewals without commits

| Option | Verdict |
|---|---|
| Store the time of each renewal | An idle cluster commits, and each renewal invalidates the session's sharers. |
| Keep it in memory, and restart the timeout at each new owner | Partitions move more often than once an hour, so a dead client might never expire. |
| Treat a session that the new owner has not heard from as overdue | A live mount that pauses during a takeover would lose its locks. |
| **Memory that a handoff passes on, and a stored mark once somebody sees silence** | Chosen. A live client is not marked, and a takeover loses only silence that nobody had asked about. |

Locks are lost after 18 s and pins after an hour, so a user's locks keep an entry of their own below the session. That also keeps pin updates from invalidating the copies that fenced writes read.
Only the session's owner knows the last renewal, so a contender now probes it with a request of its own.

Sessions are in 16 partitions, so that the collector finds all pins with 16 scans. Writers and locks must be beside their files. An index of them by session would cost a second commit per open,
so the collector instead sweeps all partitions in a pass in which some session has ended. An open does not check its session, which would cost a fetch per client and instance. A writer that is registered after its session's sweep is removed by the next sweep.

## Writers and renames

A publication must unreserve its blob atomically with the edit, so the writer's row and the file's entry need one transaction.

| Option | Verdict |
|---|---|
| A rename moves the rows | Its intent grows with the number of writers, and idle writers still need a forwarding record without an expiry. |
| A renamed file with writers becomes an inode, which never moves | Every upload renames its file while it is open, so all uploaded files would be slower to list. |
| Each writer moves its own row at its next commit | Forwarding records form chains and cycles, which need reference counts. |
| **Rows stay, a rename updates one record per partition of writers, and the edit is a step** | Chosen. The client no longer follows moves. After a move to another partition, earlier writers pay a two-phase commit. |

The record is the same message as a departure, but lasts as long as its writers. The audit log still follows ancestors by departures, and without a renewal per writer it shows `former_path` after a long idle time.

The first version deadlocked with an audit log: each run of a commit resolved the file's path, and so waited for its own intent. The simulator ran without an audit log and missed it. Not reading the file's own entry was no complete fix.
Once the simulator had the log, one seed gave a file the name of its former directory. The path is now read once, before the first step.

The simulator also showed that a pin update needs a stored outcome, although it is idempotent: in 0.4% of the seeds its retry met an ended session, and reported that the update had no effect.

## Locks

Each owner has a row with its locks, and each lock a row in an index by kind, bit count of its length, and range. A shared request skips the shared locks, and any request skips to where an overlap is possible.
A single row per owner would have made disjoint range locks scan all other owners.

100 processes took shared `flock` locks of one file through one mount. One run, on a local cluster that shared 32 cores with a load average above 50; the first row includes the warm-up.

| Locks | Time, s | Bytes written by a store node, per lock | Namenode CPU per lock, µs | Mount CPU per lock, µs |
|---|---|---|---|---|
| 1 to 10,000 | 4.5 | 457 | 465 | 1,415 |
| to 20,000 | 1.3 | 505 | 99 | 391 |
| to 30,000 | 1.2 | 505 | 80 | 358 |
| to 40,000 | 1.4 | 452 | 88 | 308 |

## Appenders

Each appender opens one file, appends 100 bytes and closes it, all in one process with 1 GiB of heap and 20,000 descriptors. The bytes are those that one store node wrote, with its log and compactions, on the same shared machine.

| Version | 5 at once, KB per append | 10,000 at once, KB per append | Result of 10,000 |
|---|---|---|---|
| Format 2 | 51 | not measured again | Half failed. |
| A row per writer | 33, 30 | 12, 15 | One of three runs passed. The others ran out of descriptors. |
| Only every 16th contended append merges extents, and closes their blobs before its commit | 9.7, 9.5 | 14, 13 | Some runs filled the heap. |
| The same for all of its compaction, and a copy buffer that grows on demand | 11 | 12, 8.9, 12 | Four of four runs passed. |

A wrong guess was that compactions filled the heap. It was the appenders whose inline bytes had to be copied to a blob, each with a buffer of 128 KiB.

## Handles

The mount located each held entry once a minute: to renew its handle, to get the new key's signature during a rotation, and to follow renames before their records expire.
A holder could renew without limit, so the expiry protected nothing and is gone. A review found that a saved handle then kept its rights after a `chmod` for good. A handle now names its session, which a namenode reads only if the file's mode denies the access, and a mount keeps its session open.
A path that the coherent cache still has needs no request. One request a minute shows a rotation, and gives the time at which the paths were verified, which a later search needs to tell a deletion from an expired record.

A mount with 5,000 files open for reading, 5,000 for writing and one lock caused no commit and 0.45 to 0.72 reads a second in three idle minutes. It sent 3.9 TCP segments with data a second, which include the renewals of its cache and its session.

## Size

The aim was less code, and it was missed: the product gained about 3,050 lines and lost 1,400. The lock index, the sweep, pins as differences and releases that must be repeated each cost more than the timers that they replaced.

## Jobs below a common ancestor

After discarded writes, [another job below a common ancestor can still fail](mount-failed-writes.md#jobs-that-held-no-lock). A worker that renames what its sibling wrote looks the same in `/proc` as an unrelated job.
Telling them apart by process group or start time would let some markers follow lost writes, so the spurious error stays.
