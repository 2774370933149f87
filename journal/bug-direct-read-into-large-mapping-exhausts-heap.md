# Filling a large mapping exhausts the heap (open for stores)

**Found by** the tester of the mount's fixes.

**How it showed.** Direct reads that filled a shared mapping as large as the mount's heap gave `OutOfMemoryError` and a hung mount. Ordinary stores do too, and did before this was a regression for reads.

**Cause.** Each page of a mappable file has a copy. The eviction is an invalidation, which writes dirty pages back one at a time, and nothing slowed the faults that add copies. Direct reads had dropped their own pages until they were [stored through the mapping](bug-read-into-mapping-loses-pages.md).

**Fix.** That change of direct reads was undone.

**Why it is open for stores.** The READ of a page fault holds the lock of a page for which the invalidation waits, so it cannot wait in turn, and its only error is `SIGBUS`. Delaying it for a bounded time was not tried. The default heap is a quarter of the machine's memory.

**Test.** `test_stores_fill_mapping_as_large_as_heap` is expected to fail.
