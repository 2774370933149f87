# A read into a shared mapping lost pages

**Found by** the mount's first tester.

**How it showed.** 170 to 241 of 24,576 pages were zero after `read` into a mapping and `msync`, while another process opened the mapped file.

**Cause.** Read-only descriptors were direct. The kernel pins the destination's pages before it sends the READ, and an invalidation orphans them.

**Fix.** A read-only descriptor is cached, unless this mount has a write-only or appending descriptor of the file. Direct reads had been the remedy for [zeros after a truncation](bug-truncated-log-reads-zeros.md), which needed another.

**Second fix.** The reads that are still direct lost pages too, as the tester of the mount's fixes showed. No exclusion can help: the kernel pins the pages before it sends the READ, and `open` and `mmap` drop pages without a request. `MappedReads` finds the destination in [the caller's arguments](mount-call-arguments.md). If that is a shared mapping of a file on this mount, it drops those pages, writes the bytes to the file, and drops the pages again before the reply.

**Cost.** While the mount has an `O_RDWR` descriptor, a direct read also parses the caller's `/proc/PID/maps`. An `O_RDWR | O_APPEND` file, such as Python's `a+`, meets both conditions by itself. On a loaded machine a tester measured 0.57 ms for each read, and 17 ms with 5,000 mappings, against 0.2 to 0.3 ms with 453971e3. The cost is kept, since that table tells whether the destination is a shared mapping.

**Failed attempt.** The fix first took a READ for a stacked file system as the caller's own (`read-of-erofs-image-overwrites-mapping`). It now checks the call's descriptor, without which `test_read_of_erofs_image_changes_only_its_buffer` fails.

774fad76 dropped no pages, and stored the bytes through `/proc/TID/mem`. That ended the losses beside other direct reads, and covered `io_submit`. It was undone: the tester of the mount's fixes showed that it writes into a mapping that another thread has put at that address, even a read-only one (`direct-read-overwrites-replacement-mapping`), [exhausts the heap](bug-direct-read-into-large-mapping-exhausts-heap.md), and adds a way to [hang a stopping mount](bug-stopped-mount-never-exits.md). `test_direct_read_beside_pinned_page` and `test_submitted_read_into_mapping` are expected to fail.

**What remains.** Callers that cannot be traced, and direct reads from another file system, of which the mount gets no request (`known_bugs.py`). The fix is one more cause of their loss, if a traced read fills another part of the same page at the same time: the tester of the mount's fixes counted 99 wrong results in 1,350 such operations, against 1 in 5,671 with 453971e3. That is kept, because sparing partly filled pages would restore the loss for every program that reads unaligned rows from the mount alone.

**Test.** `test_read_into_mapping_survives_invalidation` and `test_direct_read_into_mapping_survives_invalidation` failed before their fixes, the latter in 3 of 3 runs. It needs `MADV_RANDOM`, without which it passed on a lightly loaded machine.

**Runs.** See [the mount's runs](leads-mount.md#runs).
