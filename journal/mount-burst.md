# The mount beside CephFS, and a burst through mounts

## Beside CephFS

Medians of three alternating runs on a quiet 32-core machine, in ms. Each run had a new cluster and new mounts. The second pass repeated the benchmark on them. No answer was stale.

| | Local | CephFS | f8cd52d9 | 0b1de2f0 | 0b1de2f0, second pass |
|---|--:|--:|--:|--:|--:|
| Stat at depth 8 | 0.004 | 1.37 | 0.004 | 0.004 | 0.005 |
| Open, read, close | 0.007 | 0.94 | 0.41 | 0.65 | 0.28 |
| Create 4 KiB | 0.055 | 2.17 | **10.8** | 13.0 | 6.8 |
| The same with fsync | 0.53 | 6.40 | **10.3** | 11.6 | 6.6 |
| `mkdir -p` of 5 levels | 0.16 | 10.9 | **41.9** | 38.8 | 18.1 |
| Rename | 0.018 | 4.32 | 3.27 | 4.03 | 2.57 |
| 10,000 empty files | 260 | 11,147 | **29,915** | 34,872 | 31,092 |
| `ls -l` of them on the other mount; again | 79; 88 | 9,572; 5,817 | 787; 141 | 650; 307 | 502; 159 |
| `tar -x` | 28 | 2,544 | **7,478** | 11,537 | 8,517 |
| `git status` | 4.7 | 530 | 60 | 83 | 56 |
| Python imports | 79 | 2,483 | 325 | 377 | 296 |
| 160 tasks in 16 processes | 52 | 2,294 | **2,491** | 3,514 | 2,531 |
| The other mount sees a create; overwrite; unlink | | 12.6; 6.6; 4.4 | 2.2; 1.8; 1.4 | 4.6; 3.7; 2.6 | 3.0; 3.1; 1.7 |

Spate is 2.7 times faster in the geometric mean of the 16 figures (target: 2), but slower in six (target: none). A cold `ls -l` of 100,000 files took 2.5 to 2.7 s (target: 3).
A create with contents is [two durable commits](small-files.md), and cold code doubles the first rows. A warm `mkdir` still takes 3.6 ms where the native client's commit takes about 1; that gap was not traced.

## Generating the load

| Option | Verdict |
|---|---|
| A process for each worker, with a script of its own | Not built: it would duplicate the workloads and their checks |
| **The existing workers, with each operation as system calls on a thread** | Chosen. The kernel and the mount see separate thread ids, but one process per machine |

We first timed whole operations, and took a write p99 of 200 to 500 ms at a light load for lease timeouts. A recursive delete is one operation of dozens of calls, so calls now have a report of their own, where that p99 is 40 to 75 ms.
With two mounts per machine and each operation on a random one, every worker checks the coherence of the caches: 210,000 operations on 22 machines at da9e83c6 had no wrong answer.

## Results

The machines had four cores, a round trip of 2 to 3 ms, and no shared directory, so the files were empty.

| Commit | Mounts | Saturated `pipeline` operations per second and mount |
|---|---|---|
| 4b4d9e67, without a cache | 22 | 160 to 270, on eight machines that we read |
| da9e83c6 | 22 | About 1,100 |
| 2f8f6b15 | 43 | About 950, or 75,000 calls a second in all (target: 250,000) |

At saturation the median machine uses 1.6 of its 4 cores, and the fleet hardly grows. Renames wait longest. Linux runs one rename between directories per mount at a time, and 5% of the operations
are such renames, so about 20 ms under that lock would give this rate. That is an inference; the lock was not profiled. Removing waits and requests from the rename did not raise the rate, though the two series had different machines.
At da9e83c6 an operation made about nine FUSE requests, and cost the mount 1.3 ms of CPU time.

[The three runs with faults](../docs/scale.md#a-burst-through-mounts) are of 2f8f6b15, at 60% of that rate. Their quietest peak seconds have a p99 near 20 / 80 ms. In the first, nearly all calls stopped for several seconds from second 30, when an instance was due to be killed; **the cause was not found**.
In the second, the machine without a report lost 2.5 of its 4 cores to steal. One machine of the saturating run wrote no report either.

## Stalls

Two mounts and three instances of 2f8f6b15 shared an 8-core machine. These are the longest calls in ms, for four faults of each kind. Without a fault they were 34 to 130.

| | Writes to a private directory | Writes to a directory that both mounts change | Reads |
|---|---|---|---|
| Instance killed | 526 to 572 | 517 to 578 | 16 to 519 |
| Instance frozen | 524 to 631 | 26, 539, 926, 951 | 18 to 509 |

Two of the freezes miss the bound of 600 ms. They look like two client leases in a row, but were not traced.
