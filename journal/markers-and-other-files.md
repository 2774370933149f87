# Markers and a user's other open files

A mount publishes a user's writes before that user's next change, so that a marker never precedes its data. With 40 jobs of one account, some of which stream,
a file is dirty again as soon as it is published. Each waiting change then published it anew, one after another, and all of them held threads of one pool.

## What the promise requires

Any create may be a marker, and the mount cannot see how processes depend on each other, for example through a pipe. The jobs of one workflow engine also have a common
ancestor. So the promise cannot be narrowed to a process or a job without a guess. A change needs each file's writes from before its own start, and no later ones.

A program that opens 80 outputs in turn, and after each open writes to all of them, therefore needs 0 + 1 + ... + 79 = 3,160 publications of a file. If it opens all first, it needs 80.

| Option | Result |
|---|---|
| Changes share a publication | Chosen. A commit excludes writes, so the one that is running when a change starts has all that the change needs. |
| Mark the files, and let a reader recall the writes | Not built. A crash would keep the marker and lose its data. |
| One request that publishes many files of a partition | Not built. It is the only way to cut the requests of that program: 3,563, against 395 if it opens all outputs first. The publications already run in parallel and share the partition's group commits. |
| Accept writes during a publication | Not built. It would raise a stream's rate beside many creates, and let appenders share commits. |

A change thus waits for at most one publication of each file. If only one file is dirty, the caller's own thread publishes it.

The pool first had 32 threads, so that program's last creates waited for three rounds of commits, and 32 slow files of any user delayed everybody's changes. It now has up to 256, as the limit of descriptors permits.
That was not timed. A request for many files would save only framing: the publications share packets and group commits already, and each needs its own exactly-once outcome.

## Measurements

One run each, of 6 s, with a cluster and two mounts on four cores of a shared virtual machine that had 25% of steal. "After" includes [two commits for a file](two-commits-per-file.md),
whose gain alone is the first row. Trust the commits more than the rates.

| 16 processes of one user create 4 KiB | Before: a second; p50; p99 | After |
|---|---|---|
| Alone | 103; 151 ms; 361 ms | 122; 128 ms; 281 ms |
| Beside 2 streams | 83; 187 ms; 429 ms, streams 50 MB/s | 127; 125 ms; 246 ms, streams 115 MB/s |
| Beside 20 open logs | 100; 103 ms; 519 ms | 126; 137 ms; 244 ms |

## Appenders of one log

Each open replaced the mount's registration, which took a commit, and another to end the previous one. A write-only open now checks its permission by a read, and joins the same
user's registration if that was renewed recently. An older one may have expired, and would lose the new descriptor's writes.

| 32 processes open, append 100 bytes and close | Before | After |
|---|--:|--:|
| Commits for each append | 3.0 | 1.1 |
| Appends a second | 47 | 88 |

I expected the closes to share commits too, since a close skips its publication if another has covered it. They hardly do: the kernel sends a file's writes one at a time, and
each one's FLUSH overtakes the next write.

10,000 concurrent appenders in one Java client, each with its own registration, all succeeded, but at 87 a second. That was not profiled. The likely cause is the entry, which holds up to 1,024 writers and is rewritten by each commit.
