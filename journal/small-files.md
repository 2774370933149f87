# Small files

Creating 4 KiB through the mount took three commits (create, publication, end of the writer's registration), two fsyncs by the client and,
three levels deep, eight reads. `tar -x` added a fourth commit for the mtime. CephFS was about three times faster, and makes neither the create nor the close durable.

Unless a paragraph says otherwise, times come from a shared 32-core virtual machine at load averages of 20 to 240. Trust the counts more than the times.
Commits were counted in the audit log, for 200 files.

| Per file, through the mount | Commits before | Commits now | Client's fsyncs, before and now |
|---|--:|--:|---|
| Create, write 4 KiB, close | 3 | 2 | 2, 0 |
| The same with `fsync` | 3 | 2, and one in the background | 2, 0 |
| `tar -x` | 4 | 2 | 2, 0 |
| An empty file | 2 | 1, and one in the background | 0, 0 |

A trace of the mount's system calls shows two requests for a created file, and none for a warm open, read and close. Two commits are the minimum:
the create must be durable before the program has written anything, and the bytes must be durable when `close` returns.

**The create rows still lose.** On an idle machine, in the second pass of the benchmark, a create took 6.8 ms against CephFS's 2.3, or 6.6 against 6.1 with `fsync`,
and `tar -x` 8.5 against 2.5 per file. On the shared machine the two commits were 4.65 ms of 6.8, and the rest was seven FUSE requests. An fsync takes 0.5 to 0.7 ms here,
so matching CephFS needs a commit of about 0.9 ms. Sixteen processes that run tasks are bound by the kernel's lock of their common directory, under which each task made two commits and about
two requests for the directory's times. Waiting for the publications of the user's other processes, the first suspect, was 16% of all waiting.

## Where the bytes go

One run with 10,000 files of 4 KiB. The cluster was restarted before the reads, so its code was not compiled either.

| Option | Cold listing | Cold open and read | Result |
|---|--:|--:|---|
| A blob | 155 ms | 2.0 ms | Kept above 4 KiB, and with `content.inline.max=0` |
| In the entry | 221 ms | 1.2 ms | Chosen up to 256 bytes, about three times the extent of a blob. With 4 KiB, a namenode's 256 MiB would hold 60,000 entries, and each rename, `chmod` and listing would copy the bytes. To try it, set `ExtentTree.MAX_ROOT_DATA_BYTES` to 4096. |
| In an extent page | 115 ms | 3.3 ms | Chosen up to 4 KiB. It costs a reader one more request. |
| In a new kind of row | | | Not built. Pages already have random keys as the permission to read them, pins, garbage records, backup, restore and fsck. |

Three alternating runs of `ContentsBenchmark`, in ms, with blobs already at one fsync:

| | Inline | Blob |
|---|---|---|
| Create 4 KiB and close | 6.4, 4.2, 3.8 | 5.2, 4.8, 5.8 |
| Upload 4 KiB | 2.2, 1.7, 1.6 | 7.5, 7.2, 7.4 |
| Open and read, ten times per file | 0.40, 0.22, 0.22 | 0.33, 0.13, 0.11 |

I expected a larger gain for the create. The content directory here is a local disk with a fast fsync, which is the best case for blobs; NFS was not measured.

Being inline is a property of an extent and not of a file, because an appender without read permission cannot move the old bytes. The namenode refuses an inline extent if the file
would exceed 4 KiB, which concurrent appenders cannot know, and the client then writes a blob. That bounds the store: if 30% of 2 billion files were inline with 1 KiB each, three replicas
would hold 1.8 TB more. An import therefore stores nothing inline.

## The commit after the close

The kernel sends FLUSH at every `close`, and only later RELEASE for the last one.

| Option | Result |
|---|---|
| A writer without a row until its first blob | Not built. The row makes an append take effect once after any outage, and follows renames without a time limit. |
| Batch the releases | Not built. A rename just after the close would then have to forward a writer. |
| Predict the last close, and register again with a signed handle if that was wrong | Chosen |

The prediction is a descriptor's first FLUSH, or an explicit mtime, by the thread that opened it. A shell's redirection closes a copy before the first write, so it is not predicted. Nor is an `fsync`, after which a log
keeps writing. After a wrong prediction, the next write or a timer registers again. The first timer also caught descriptors whose RELEASE was about to arrive, 5 of 200, so it now waits 500 ms.

## Large files

One file of 256 MiB through the mount, one run each.

| Change | Before | After |
|---|--:|--:|
| Reads of a published blob hold no lock: four readers | 2.4 s | 1.0 s |
| Direct I/O for write-only descriptors, which saves a GETXATTR per write: 4 KiB; 128 KiB | 52 to 102 µs; 480 to 540 µs | 46 µs; 245 µs |
| Prefetching on other threads: a read of 4 KiB; 128 KiB; 1 MiB | 61; 211; 1,488 µs | 46; 112; 674 µs |

Prefetching raised the CPU time per mebibyte from 1.6 to 2.5 ms. Idle readers keep their windows, so eight of them turn it off for the others.
