# The mount: which FUSE API, and what the kernel may cache

## jfuse or the low-level API

The plan was jfuse 0.7.3, which binds the path-based API of libfuse. A small pass-through file system on
it, with all timeouts 0 and its backing directory changed as another client would, gave:

| Step | Result | Expected |
|---|---|---|
| Open a 300-byte file; replace it with a 3-byte one; `fstat` | 3 | 300 |
| Open a file; replace it; read the new one; read the old descriptor | the new bytes | the old bytes |
| Rename the path of an open file; `fstat` | `ENOENT` | success |
| `mkdir` of the byte 0xFF | arrives as U+FFFD | an error |
| `st_blocks` | 0, with no setter (nor for `st_ino`) | |

A node there is a path, so both files share one inode and page cache. Publishing by rename is what
pipelines do, so the mount binds the low-level API with `java.lang.foreign`, with the entry id as node
id. The price is struct layouts of our own, for x86-64 only. A wrong guess: `tar -S` was expected to drop
the data of a file with no blocks, and did not for the 3-byte file tried.

Operations still take paths, rebuilt from the inode table. Each carries its parent's id, or an `rm -r`
whose directory another client swapped would delete in the new one.

## Latency

The mount is the slowest interface: a stat at depth 3 costs 4 to 6 times the Java client's. Ratios are
from single runs of `InterfaceBenchmark` on a machine with a load average of 30 to 220.

| Change | Before | After |
|---|---|---|
| A directory's attributes and child change time in one request, and directory entries encoded in Java (measured together) | list of 100: 7.1× | 5.5× and 6.3× |
| Cache directory names, verified by each request | stat 5.8×, rename 2.8× | 3.1×, 2.0× |
| Cache everything for 1 s | repeated stat 5.3× | 0.08× |

Neither cache can be the default. Some calls end in the kernel with no request after the lookup, such as
`unlink` of what it believes is a directory. Answering later lookups of one call from the first reply
fails for a similar reason: nothing says that two requests belong to the same call. So the default
mount's cost per component remains.

The Snakemake example takes 10 to 16 s on a local disk. On the mount it took 187 s without faults, 342 s
with 133 kills and freezes, and 506 s with 176; run beside the last one, with the directory cache, 387 s
with 132. The outputs of all three runs under faults were identical to the local ones. `dd` wrote
368 MB/s in 1 MiB blocks (the disk: 974), 25 MB/s in 4 KiB blocks, and read 549 MB/s.
