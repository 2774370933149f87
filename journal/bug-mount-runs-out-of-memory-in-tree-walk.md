# A walk of a large tree exhausted the mount's heap

**Found by** the tester of overload.

**How it showed.** With a heap of 40 MiB, `find` ended in `OutOfMemoryError` after 20,432 files.

**Cause.** The kernel forgets inodes only when the machine is short of memory.

**Fix.** Above a limit, `InodePruner` asks it to forget the least recently used ones. Before Linux 6.18 it drops the names that `/proc` shows as unused; that path was not run.

**Test.** `test_kernel_forgets_unused_inodes`. It failed with the old mount and passes now.

**Runs.** See [the mount's runs](leads-mount.md#runs).
