# A read into a shared mapping lost pages

**Found by** the mount's first tester.

**How it showed.** 170 to 241 of 24,576 pages were zero after `read` into a mapping and `msync`, while another process opened the mapped file.

**Cause.** Read-only descriptors were direct. The kernel pins the destination's pages before it sends the READ, and an invalidation orphans them.

**Fix.** A read-only descriptor is cached, unless this mount has a write-only or appending descriptor of the file. Direct reads had been the remedy for [zeros after a truncation](bug-truncated-log-reads-zeros.md), which needed another.

**Second fix.** The reads that are still direct lost pages too, as the tester of the mount's fixes showed. No exclusion can help: the kernel pins the pages before it sends the READ, and `open` and `mmap` drop pages without a request. `MappedReads` finds the destination in [the caller's arguments](mount-call-arguments.md). If that is a shared mapping of a file on this mount, it drops those pages, writes the bytes to the file, and drops the pages again before the reply.

**Cost.** While the mount has an `O_RDWR` descriptor, a direct read also reads the caller's table of mappings.

**What remains.** Callers that cannot be traced, whose pinned page this fix drops too if another read fills a part of it, and direct reads from another file system, of which the mount gets no request.

**Test.** `test_read_into_mapping_survives_invalidation` and `test_direct_read_into_mapping_survives_invalidation` failed before their fixes, the latter in 3 of 3 runs. It needs `MADV_RANDOM`, without which it passed on a lightly loaded machine.

**Runs.** See [the mount's runs](leads-mount.md#runs).
