# A store node's memory during a long burst

**Problem.** After ten minutes of load, a store node's resident memory still rose by 8 MiB a minute.

`bench/long-burst.py` ran `pipeline` for an hour with 10% cold entries of 46 million, a fault every 10 s, `store.cache.mib=128` and the table files kept out of the page cache.
The machine was overloaded and lost about 45% of its CPU time, so the cluster finished only 12.9 of the 18.2 million operations that were due, at 3,500 a second. None was wrong. The run shows memory, and not latency.

After 15 minutes `malloc_info` showed the cause: 373 of the 586 MB that glibc held were free. Each read thread allocates blocks in its own arena, and another thread's eviction frees them there. So every arena keeps its own peak.
From minute 18 on, the three nodes had different treatments.

| malloc's resident memory, MiB | Minute 20 | 30 | 38 | 57 | 61 |
|---|---|---|---|---|---|
| Unchanged | 550 | 566 | 582 | 598 | 600 |
| One `malloc_trim`, which took 528 to 358 | 396 | 429 | 452 | 482 | 486 |
| **Restarted with `MALLOC_ARENA_MAX=2`** | 218 | 234 | 240 | 241 | 241 |

Two arenas were chosen: they need 40% of the memory, which then stayed constant for 23 minutes. A periodic trim would hold an arena's lock while it returns pages, and the memory grows back.
The cost of the shared locks at a high rate of reads was not measured.

The rest of the growth, 1.4 MiB a minute, is the first use of the Java heap's committed 448 MiB. A coordinator grew from 147 to 254 MiB, but a full collection left 11 MiB of live objects.
The largest namenode had 140 to 610 MiB, with no trend. The table files of all replicas grew from 3.9 to 4.6 GiB.
