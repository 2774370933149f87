# Open files on the mount

## When writes are published

Version 0.1 published at `close`, so a running job's log was empty elsewhere and lost with its mount. A timer now publishes every
500 ms. That alone lets a marker file overtake the data, so a change also waits for its user's unpublished writes. Limiting that
to the calling process would miss `touch done` in a shell that holds the log open. Extending it to all users would make one
user's creates wait for the fsyncs of another's stream.

An open reader must also see other clients' changes. The kernel's automatic invalidation would cost a round trip per `read` and
would not reach mappings, so the mount polls each file that is open for reading once a second, and drops its pages if it changed.

## Appends

Six processes on two mounts left 695 of 900 records intact. The kernel sends a `write` that crosses a page boundary
as two requests, and another process's `close` published between them. No request says that it is the last.

| Attempt | Result |
|---|---|
| `direct_io` for appends | Not built. By the kernel's rules it splits an unaligned 1 MiB buffer and a `writev` of over 256 segments, and it misses a later `F_SETFL`. |
| Wait after a request that ends at a page boundary | 900 of 900. But with a freshly mapped source buffer 543 of 600: a page fault ends a request at any offset. |
| Read `syscw` in `/proc/TID/io` with each request; the call has ended when it changes | 600 of 600 with plain, vectored and mapped buffers. Chosen. |

The page rule remains for a thread whose count cannot be read. A publication waits at most a second for the next request of a call.
Appends later moved to direct I/O, for the sake of their readers: see [mount-page-cache.md](mount-page-cache.md).

## Killed callers

The kernel waits without interruption for a request that the mount has read. libfuse's interrupt callback fires for any signal and
only once, and `EINTR` after a harmless signal would break programs. So the mount looks in `/proc` at the callers of
requests older than 100 ms, and answers only those that were killed.

## Directory offsets

An offset was an index, so `seekdir` skipped as many names as had been deleted. A hash of the name cannot be turned back into a
position in an ordered listing. An offset now refers to the returned name, and past 1 MiB those names spill to a temporary file.

## Cost

With extended attributes, the kernel asks for `security.capability` before every `write`. A 4 KiB write took 0.23 to 0.40 ms
against 0.13 to 0.15 ms before (three alternating runs, load average 30). The kernel flag that avoids this cannot be set through libfuse 3.14.
