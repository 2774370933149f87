# The cost and number of the mount's requests

All figures are single runs on a 32-core virtual machine that other work kept at a load average of 5 to over 100, with two namenodes. Trust the counts more than the times.

## One FUSE request

A request that the mount refuses at once took 105 to 146 µs, and 12 µs with the caller and the mount on one CPU. The guess had been Java's upcalls and reflection; the cost was waking two idle CPUs.

| Loop | A server in C | The mount |
|---|---|---|
| Blocking reads | 90 to 97 µs | 105 to 146 µs |
| Spinning on `poll` | 23 to 26 µs | 40 to 49 µs |

One thread now spins for 150 µs after a reply, and backs off when that fails. The others wait in a one-shot epoll, which is armed only while nobody spins, so a callback may block without any handoff.
The caller's next request often arrived before the reply's write had returned and woke a second thread, so epoll is disarmed before the write. A lookup that the mount's cache answers then takes 13 to 80 µs.
The first version let that thread exit when many were idle, which hung a mount with 500 callers.

libfuse 3.14 is not relied on to send `FUSE_PARALLEL_DIROPS`; the mount adds the flag itself. `security.*` attributes now get `EOPNOTSUPP`, after which `ls -l` asks for two per run instead of one per file.

## A cold JVM

| Option | Open, read and close: first and fifth 1,000, µs | CPU time until mounted |
|---|---|---|
| Default | 771 to 1,012; 253 to 274 | 3 to 4 s |
| C1 only, thresholds × 0.1 | 333 to 346; 230 to 269 | 3 to 4 s |
| Thresholds × 0.25 (chosen) | 347; 192 | 6 s |
| Thresholds × 0.1 | 232 to 341; 149 to 221 | 14 to 17 s |

An AOT cache was not tried, because its training needs `/dev/fuse` and a cluster.

## Listings and walks

With attributes in listings and pages of 10,000, a cold `ls -l` of 100,000 files took 3.5 to 5.1 s. Fetching the next page meanwhile, and hashing inode numbers instead of ids, gave 1.9 to 4.0 s at half the load.
An entry costs the mount about 10 µs, which programs that only list would pay too. The first reply therefore has 4 KiB, and the kernel asks for more entries only if those were used.

A listing lacks directory times, extents and remote inodes. When a program visits its entries in order, the mount fetches up to 32 ahead. `ls -l` of 30,000 directories went from 35.8 to 7.2 s (14.2 s once each directory needed a lookup for its handle),
and `find` in a narrow tree from 1,400 to 2,900 entries a second. `du` of 1,400 hard links went from 2.3 to 2.1 s, and for `tar` the noise hid any gain.

## Whole programs

These include the caches and the concurrent work on small files and sessions. The later runs had a load average of 75 to 300, the earlier ones about 28.

| | Local disk | Before | After |
|---|---|---|---|
| Snakemake example, 1,001 jobs | 9 s | 357 s; 575,365 reads, 21,436 writes | 83 s; 9,054 reads, 21,176 writes |
| `conda create` of Python and NumPy | 7 to 11 s | 613 s; 777,143 reads, 43,425 writes | 177 s; 2,104 reads, 35,311 writes |

What remains is mostly durable commits, one after another. With 10,000 idle open files, a mount sent 2.1 messages a second, nearly all of them lease renewals.

## What limits a mount

Linux holds a directory's lock during a create or unlink, and one lock per mount during a rename between directories. `bench run pipeline --mount` stopped at 1,600 to 2,300 operations a second, with about 1 ms of the mount's CPU time for each,
half of it in the kernel.
