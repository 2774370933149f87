# A read into a shared mapping lost pages

**Found by** the mount's first tester.

**How it showed.** 170 to 241 of 24,576 pages were zero after `read` into a mapping and `msync`, while another process opened the mapped file.

**Cause.** Read-only descriptors were direct. The kernel pins the destination's pages before it sends the READ, and an invalidation orphans them.

**Fix.** A read-only descriptor is cached, unless this mount has a write-only or appending descriptor of the file. Direct reads had been the remedy for [zeros after a truncation](bug-truncated-log-reads-zeros.md), which needed another.

**What remains.** The reads that are still direct can lose pages: the tester of the mount's fixes showed it in `read-of-open-output-into-mapping-loses-pages`, and `known_bugs.py` does with `O_DIRECT`. A READ does not name its buffer, no reply makes the kernel repeat it, and `open` and `mmap` drop pages without a request.

**Test.** `test_read_into_mapping_survives_invalidation`. It failed with the old mount and passes now.

**Runs.** See [the mount's runs](leads-mount.md#runs).
