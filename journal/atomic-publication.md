# Atomic publications of any size

An edit has at most 1,024 extents, which bounds a request, a commit and the time on the event loop. A larger publication was a
sequence of visible commits, so a writer that died in `close` left 1,024 of its 10,000 writes. Version 0.1 promised all or none.

| Option | Result |
|---|---|
| Copy the bytes between the ranges, as 0.1 did | Not built. It needs read permission, copies up to the whole file, and conflicts with every other writer |
| Store the parts, and apply them in one commit | Not built. An extent can rewrite a page of 3 KB and a commit has 12 MiB, so a fragmented file would take about 4,000 ranges |
| Commit a list of parts as an overlay, and merge it later | Not built. Readers, backup and `fsck` would all have to merge it |
| Apply the parts to a fork of the copy-on-write trees, and swap the roots with the last | Chosen. Readers do not change, and a publication of one part costs nothing more |

The fork is in the entry, so it follows renames. Each part stores two pages that list garbage: what it has stopped using, for a commit, and
the pages that it has created, for an abort. The entry grows by a blob key and two page references for each part, and the last commit reads none of these pages.

Any other change of the trees aborts the fork, and its writer sends the parts again with the same blobs. That alone is atomic, but
a frequent appender would starve the writer. So other publications are refused retryably until the fork has been idle for 5 seconds.

## Repeating a failed publication

Any error but an outage used to end writing, which dropped accepted writes on a disk that was full for a moment. Now no error does.

- A failed write of a blob restores the checksum state. The repeat generates the same bytes, and skips those that were stored.
  Copying to a new blob instead would need twice the space on a disk that has just been full.
- A repeated fsync can succeed although the kernel has dropped the bytes. So after a failed one the pending bytes are copied to a new blob,
  and the copy verifies them against the checksums in memory.
- `close` still refuses after a failed write. Otherwise try-with-resources would publish a truncation without the bytes that were to follow it.
