# Large files

**Problem.** Through a mount, 1 GiB was written with an fsync at 256 MB/s and read on another mount at 599, on a disk that takes 1,300 to 1,600. One thread encrypted, hashed and copied each file, and the disk
was idle until the fsync. Each open file also held a descriptor, so four jobs with 80 files each exhausted a mount's limit of 256. Options without a figure were compared on paper.

## Where the time goes

CPU time of the mount for 1 GiB after the change, from async-profiler on a machine that other work saturated:

| ms | Write | Read |
|---|--:|--:|
| SHA-256 | 770 | 730 |
| AES, of which its 262,144 key schedules and derivations | 500, 220 | 570, 390 |
| The blob's `pwrite` or `pread`, with Java's copy | 420 | 420 |
| The copy from or to the kernel's request | 510 | 320 |
| All | 3,160 | 2,760 |

The format fixes the first two rows, so one core cannot pass about 900 MB/s. They divide into independent segments of 256 KiB.

## Writing

| Option | Verdict |
|---|---|
| Workers encrypt, hash and write | A failure would arrive on another thread, and the state that repeats a write after a full disk would need locks. |
| **Workers encrypt and hash, and the caller writes in order** | Chosen. Its share is under 1 ms for each MiB, about the disk's time. |

The queue holds at most a quarter of what the blob has, so the first MiB is written as before: a small write reports a full disk itself, and many small writers hold little memory.

Java 17 has no `sync_file_range`. Each 16 MiB starts an `fdatasync` on another thread instead. Linux reports a failed writeback once, so the blob keeps that error for its seal.

## Reading

A stream's window is twice what it has read, up to 4 MiB. A segment that fails is dropped and read again for just the requested bytes, so damage still fails only the reads that touch it.

The kernel's requests overtake each other. The first draft therefore let any read of a loaded segment continue its stream. Random reads would have hit leftover segments and kept loading more.
A read now continues a stream if it starts within twice its own length of the stream's end.

## Measurements

`dd` of 512 MiB on four cores with a load average of about 150 on 32, three alternate runs after a warm-up. In MB/s:

| | Before | After | After, with `read_ahead_kb` 1,024 |
|---|---|---|---|
| Write with fsync | 124, 91, 126 | 110, 166, 44 | 258, 91, 140 |
| First read on another mount | 209, 282, 151 | 228, 144, 135 | 142, 232, 172 |
| Second read, from [kept pages](leased-pages.md) | 140, 197, 151 | 1,500, 1,500, 3,700 | 2,800, 1,200, 2,700 |
| Write in blocks of 4 KiB | 11, 21, 13 | 20, 20, 18 | 17, 19, 14 |

Without idle cores the threads gain nothing, so only the third row shows anything. At a load of about 65, warm runs of 1 GiB were written at up to 587 and read at up to 683.
The kernel's readahead stays at 128 KiB: only root can raise it, it also multiplies what each random page fault reads, and no gain has been shown.
A program that reads 1 MiB at a time gets requests of that size anyway: `dd` of 300 MiB sent 300 with either setting, at 188 to 335 MB/s against 209 to 411, in four alternate runs on overloaded cores.

A later profile, on five overloaded cores, found nothing to remove either. A fifth of both mounts' CPU time was the kernel's first touch of new pages, and the blob's `pwrite` was nine tenths of the writing caller's share.
SHA-256 took 16% and AES 9%. `O_DIRECT` for blobs would avoid those pages, and was not tried.

## Small writes

Each `write` is a request, and one that extends the file needs [the caller's arguments](mount-call-arguments.md) to tell `RWF_APPEND`. Reading them took 34 µs of the 72 that a write of 4 KiB spent in its callback.
With `/proc/TID/syscall` kept open, and a few yields before the first timed wait, it takes 8 of 29; the second figure also includes the new request loop. The rest of a write is two wakeups.
The kernel's writeback cache would remove those, but it [misplaces appends](mount-direct-writes.md), and keeps its own size and mtime against other clients'.

## Descriptors

Idle blobs and sources share a quarter of the process's limit, and are opened again at their next use. An unsealed blob is synced before it loses its descriptor, because a later one might not learn of a failed writeback.
It now gets mode 0444 at its seal, so that its writer can open it again. A blob of a deleted file has no name, and keeps its descriptor.
