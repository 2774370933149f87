# `msync` misses a store beside another thread's page fault (open)

**Found by** the mount's fixer, from the few wrong results that a tester's fuzzer of mapped pages still had.

**How it showed.** Two threads store to one page at almost the same time, and one calls `msync`. Another mount then lacked that thread's store in 168 of 531 rounds. With a mapping for each thread it never did. The next sync published it.

**Cause.** A write fault makes the page table entry writable (`finish_mkwrite_fault`), and only then marks the page dirty (`fault_dirty_shared_page`). `fuse_page_mkwrite` does not mark it earlier, as local file systems do. In between, a second thread stores without a fault, and its `msync` finds no dirty page. The FSYNC arrives without a WRITE, like that of a clean file.

**Failed attempt.** The mount's only way to wait for that page and have it written is an invalidation, which drops it. [An invalidation at each sync](bug-mapped-store-of-cached-value-is-dropped.md) was tried for another bug, and undone: it lost 15% of the pages that other threads filled by direct reads, and caused `SIGBUS`.

**Rejected.** A `sync_file_range` by the mount, through a descriptor of its own. It does not wait for a page that is not yet dirty, so it would only narrow the race, at the cost of several requests for each sync of an `O_RDWR` file.

**What would work.** `folio_mark_dirty` in the kernel's `fuse_page_mkwrite`.

**Test.** `known_bugs.py`: `test_msync_beside_store_of_other_thread`, an expected failure.
