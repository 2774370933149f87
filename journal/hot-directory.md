# A hot directory in a growing fleet

## Problem

Each instance had an equal share of a fleet-wide store read budget: 2,350 reads/s at 85 instances. A lookup of an absent name in a directory that is not
fully cached needs one read, so the owner of such a directory queued for up to a minute while the store was idle, and scaling out lowered its share further.
The budget did not protect the store either: it was a guess, and [above what a cold store could serve](scale.md).

All figures are from one shared 32-core machine at load averages of 20 to 100. Compare only runs that alternated, and distrust gaps under 2×.

## Pacing reads

Three store nodes ran on 4 cores with an 8 MiB block cache and 5 million rows. 300 store clients kept 200 gets each unanswered on one shard. Another client
sent 500 gets/s and serial commits to that shard. The table has its medians from the 5th to the 10th second, in ms, for each run. Idle, they were 3 to 9 and 1 to 3.

| Design | Commit | Read | Verdict |
|---|---|---|---|
| One FIFO queue, 32 read threads, no pacing | 97, 667, 526; 174, 143, 1,359 | 1,099, 633, 940; 797, 1,393, 1,011 | The old store without its budget |
| Client windows and fair queueing by client | 34 | **4,563** | An equal share again: 80 reads/s for a client that needs 500 |
| Windows; half by smallest backlog, half by arrival | 24, 18, 4 | 19, 18, 0.6 | In virtual time, a client that once fell behind stayed at 1/300 of the capacity |
| The same, with age counted from the client's queue; always 32 threads | 41, 44, 59 | 38, 759, 142 | |
| The same, with a thread limit that follows the loop's delay | 9, 8, 14 | **1,451**, 3, 9 | One stall raised the client's backlog above the others', for good |
| **The same, reporting the lower of the backlog and its average** | 32, 16, 40 | 29, 9, 44 | At load 60 to 100, alternating with the last three runs of the first row |

- The thread limit costs peak read throughput when cores are short: 26,000 to 35,000 gets/s against 30,000 to 54,000.
- Latency is not fully kept: commits took 2 to 4 times their idle median in the last row, and more in the first seconds, while 300 connections opened.
- We first wanted a limit on reads in flight inside the node, driven by their latency. On paper it collapses whenever something else delays the loop, or the disk is slow.
  Workers that pull from the queue keep a floor of half the cores.
- Urgent reads first overtook others inside one window. They still waited for a slot behind reads that the node delayed, so they have their own window.
- `namenode.store.reads.max` could have become a limit per instance. That is still a static cap on one owner, so it has no effect.

On one PostgreSQL server with 200,000 rows, not pinned, the same load alternated twice at load 26 to 32:

| | Gets/s | Commit p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|---|
| Before | 20,400; 25,100 | 23 / 533; 45 / 604 | 315 / 1,250; 342 / 1,384 |
| After | 49,900; 46,300 | 9 / 77; 19 / 159 | 19 / 145; 26 / 189 |

## Absent names

| Option | Why not, or why |
|---|---|
| Cache the whole directory | About 130 bytes per entry: 2 million entries fill the default cache |
| One Bloom filter per directory | Needs the count in advance, is useless until complete, and is rebuilt and evicted whole |
| **One filter per scanned range** | Exact size, usable at once, and misses choose the ranges, which also makes scans parallel |

Filters replace the filter of evicted names, which served only directories that the owner had seen complete, and was lost in a handoff.
Names are now added when written, not when evicted, or a handoff would have to hash the whole cache.

The trace has 6,000 tasks/s that each stat an absent name and then create it, on 6 freshly started instances with `namenode.store.reads.max=14000`.

| 300,000 entries | Worst-window read p99, ms | Store reads/s | Server CPU per operation, µs |
|---|---|---|---|
| Equal shares | 23,331 | 2,340 | 736 |
| No shares, no filter | 38, 15, 19; 61, 75, 53 | 6,000 | 373 to 447 |
| Filter built by the namenode from pages of keys | 125, 97, 311 | about 15 | 319 to 371 |
| **Filter built by the store** | 111, 57, 48; later 130, 598, 348 | about 15 | 326 to 377 |

The first three runs of the second row alternated with the third row, and its last three with the first three of the fourth.
Removing the shares is what fixes the latency. The filter saves the store reads and about a sixth of the CPU time.

The first filter made the first second *worse*. We take the cause to be a new instance that parsed and hashed four pages of 8,192 keys in the interpreter, on its loop;
it was not profiled. The store now returns the filter of a range, 16 KiB instead of about 200.

Every slow window is the first, in which all JVMs are cold; from the third second on, a second's p99 is typically 1 to 10 ms. To see whether pacing or scans cause that, four variants
alternated at load 43 to 69. The p99 of their first second does not separate them:

| Variant | ms |
|---|---|
| Windows and filter | 496, 276, 391, 94 |
| No window | 251, 224, 1,032, 317 |
| No filter | 344, 424, 219, 133 |
| The old code with a budget that does not bind | 123, 330, 377, 148 |

Six more runs, on dc5a15e at load 46 to 89, had worst windows of 159 to 938 ms, again from their first seconds.

The trace then ran on idle 8-core AMD EPYC virtual machines, whose speeds differ widely, with the namenodes' AOT cache in place. Figures are worst-window read p99 in ms.

| Machine | 7fcc23b, default budget | 2e86f16 | | Machine | 2e86f16 | The same after 8 s of `pipeline` |
|---|---|---|---|---|---|---|
| A | 115, 94 | 889, 319, 506 | | C | 512, 639, 481 | 31, 45 |
| B | 48, 39, 26 | 455, 236, 202 | | H | 594, 385, 455 | 39, 17 |
| F | 446, 205 | 494, 383, 465 | | | | |

So the miss is that of cold JVMs: the directory is just as cold in the last column. But the new code suffers more from them than the release did with a budget that does not bind. With temporary switches, on a later commit:

| Machine | Unchanged | No filter | No window | No filter, window or thread limit |
|---|---|---|---|---|
| A | 475, 958 | 376, 325 | 237 | 229 |
| B | 214 | 70, 260 | 101, 325 | 104, 73 |
| C | 403, 233 | 169, 232 | 192 | 112 |
| D | 581 | 143 | 266, 180 | 101, 121 |
| E | 11, 33 | 7, 12 | 16, 23 | 16, 22 |
| F | 76 | 67, 40 | 78, 83 | 197, 51 |
| G | 634, 397 | 585, 460 | 417 | 226 |
| H | 733 | 274 | 200, 235 | 151, 387 |

On slow machines the filter and the window each cost about a factor of two in the first two seconds. Our reading is that an interpreted store node reports long delays, so the window stays at its minimum, and the scans compete for it.
Removing both does not reach 100 ms there either, so they stay. An AOT cache for the store nodes made no difference: 461, 185, 204 ms against 465, 159, 272 on D.

On an idle 32-core machine, alternately, 70e7d2d had 64, 82 and 55 ms, which meets the goal. 7fcc23b with its default budget had 49, 27 and 34 ms.

The first of these comparisons was wrong, by 5.8 s against 139 ms: copying the new build had invalidated its AOT cache, so its instances started without one, beside a training run.

| One run each | Result |
|---|---|
| 5 million entries | Store reads fall below 5% of the lookups in the 5th second |
| Its owner is killed | That second's p99 is 241 ms and the next one's 20 ms; reads are below 5% after 4 s |
| 30 million entries | Reads are below 10% after 19 s. From the third second on, p99 is at most 72 ms |
| Existing cold names, 6,000/s | Worst-window p99 of 53 and 135 ms in two runs, against 23,331 ms |
| `replace-instances` under the trace | At most 142 reads/s, and a p99 of at most 11 ms |

`spate chaos run stampede --from 4 --to 16 --duration 40s --rate 1500` passed before and after. Its load fits in the caches, and at load 60 to 90 the
recovery from the loss of all instances took 8 and 10 s at the p99.

## Costs elsewhere

| Namenode CPU per operation, µs, alternately | Before | After |
|---|---|---|
| Cached `stat`, 60,000/s | 22, 19, 27 | 18, 24, 20 |
| `pipeline`, 15,000/s | 99, 92, 94 | 80, 114, 106 |
| 25,000 creates/s in a new directory that outgrows a cache of 16 MiB | 29, 27 | 31, 30 |

In the last row, store reads rose from about 45 to 130 per second, and the store's CPU time by a tenth: growing ranges are scanned again.

A handoff carries at most 4 MiB of filters, because the partition stalls meanwhile. Streaming the rest would need a second protocol, to save scans that take seconds.
A directory that is fully cached has no filter, so its successor scans it.
