# fsck for 2.3 billion entries

**Problem.** Reachability, cycles and duplicate ids are joins across all partitions. The rows are on
the order of 200 GB uncompressed, and a machine has 16 GB and a slow link.

| Option | Verdict |
|---|---|
| Walk down from the root | 300 million small scans, and it never meets an unreachable row. Not built. |
| Compare order-independent hashes of links and parents | Constant traffic, but empty directories have no rows to cancel their link, a cycle passes, and a mismatch names nothing. Not built. |
| Shuffle rows by id among all machines | Scales without limit, but needs all-to-all traffic and several rounds for reachability. Not built. |
| Reduce beside the data, merge on one machine | Chosen. Files matter only as ids, which compress to runs. Only directories are sent one by one. |

An id is a counter and a partition. Rotating the partition into the high bits makes one counter's ids
consecutive, so duplicates are found in a bitmap. A second bitmap numbers the directories densely, and
parents are an `int[]`. The root, reclamation records and unfinished imports are pseudo-parents, so one
pass with path compression classifies everything. Treating a reclamation record as an entry also
catches a reclaimed directory that is still linked, as a duplicate id.

## Measurements

All on a shared 32-core machine at a load average of 60 to 90, single runs.

A real scan of 34.5 million entries took 22 s and 33 CPU seconds. The wrong guess was that the merge
would therefore be negligible at full size. A throw-away driver fed it the summaries of 2 billion files
and 300 million directories, with directories spread pseudorandomly over 8,192 partitions, on 4 threads:

| | Collecting summaries | Inside the merger | Tree checks | Heap after collection |
|---|---|---|---|---|
| 1,024-bit pages in one hash table, under a lock | 408 s | 376 s, serial | 109 s | 5.4 GB |
| 16,384-bit pages in chunks, atomic OR, no lock | 104 s | 199 s over 4 threads | 99 s | 5.2 GB |

Hashing scatters consecutive directories, so every run touched a random one of two million pages. The
layout alone accounts for about 1.9× (376 s to 199 s), and concurrency for the rest. The summaries
were 4.2 GB, 1.8 bytes per entry.

What is left is one cache miss per run and per link. Sorting summaries by id range before applying them
would remove it. Past about a billion directories the merge has to be split by id range too.

## Contents

A row does not know its path, and a list of ids is of no use to an operator. Keeping every directory's name in memory would cost more than the whole merge, so
paths come from a second scan into a temporary RocksDB, and only if a file is unreadable. That also drops files in deleted subtrees, whose sources may rightly be gone.

The check of an adopted file first opened it as a reader does. The reader finds its descriptor by searching `/proc`, which several threads made expensive: a million
files took 405 s and 1,440 CPU seconds. By path they take 23 s and 39 CPU seconds. Both are single runs with 4 threads at a load average of 70 to 100 on 32 cores.

A file with only a size cannot be read, so the verdict is not "clean". Nothing was lost, though, and traces and the chaos workload set sizes on purpose, so the exit status stays 0.
